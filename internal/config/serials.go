package config

import (
	"fmt"
	"slices"
	"strings"

	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// QualifiedSerial is a serial number as an operator enters it.
type QualifiedSerial struct {
	mtc.Serial
	// Issuer is empty unless the operator has named it.
	Issuer mtc.TrustAnchorID
}

// ParseQualifiedSerial extends parseSerial with the form ID/LOG/INDEX.
func ParseQualifiedSerial(text string, parseSerial func(string) (mtc.Serial, error)) (given QualifiedSerial, err error) {
	if id, rest, _ := strings.Cut(text, "/"); strings.Count(text, "/") == 2 {
		if given.Issuer, err = mtc.ParseTrustAnchorID(strings.TrimSpace(id)); err != nil {
			return given, err
		}
		text = rest
	}
	given.Serial, err = parseSerial(text)
	return given, err
}

// IsAmbiguous reports whether several of cas may have issued the serial number.
func (s QualifiedSerial) IsAmbiguous(cas []ListedCA) bool {
	return s.Issuer == "" && s.LogNumber() <= sequencerapi.LogsPerCA &&
		slices.ContainsFunc(cas, func(ca ListedCA) bool { return ca.Index > 0 && ca.State != CAReserve })
}

// ToClusterSerial converts a serial number that is not ambiguous. It accepts one of the cluster too, which is how the
// commands print those of successors.
func (s QualifiedSerial) ToClusterSerial(cas []ListedCA) (mtc.Serial, error) {
	switch index := slices.IndexFunc(cas, func(ca ListedCA) bool { return ca.ID.TrustAnchorID == s.Issuer }); {
	case s.Issuer == "":
	case index < 0:
		return 0, fmt.Errorf("%v is not a CA in the cluster file", s.Issuer)
	case s.LogNumber() <= sequencerapi.LogsPerCA:
		return cas[index].Index.ToClusterSerial(s.Serial), nil
	case !cas[index].Index.GetSerials().Contains(s.Serial):
		return 0, fmt.Errorf("%s is not a serial number of CA %v", s.Format(), s.Issuer)
	}
	return s.Serial, nil
}
