package sequencerapi

import (
	"fmt"

	"heliotrope.example/mtca/mtc"
)

// LogsPerCA is the number of logs that a CA may use.
//
// A new key is a new CA, whose logs are numbered from 1 again (draft-ietf-plants-merkle-tree-certs-09, Sections 5 and 5.2).
// Inside a cluster, the logs of all its CAs have one sequence of numbers: 1 to 5 belong to the first CA, 6 to 10 to the
// second, and so on. Messages and stored records hold these cluster numbers, and so serial numbers are unique there.
// Certificates, URLs, origins and CRLs hold public numbers.
const LogsPerCA = mtc.DefaultMaxLogNumber

// CAIndex is the position of a CA among those of a cluster.
type CAIndex uint8

// FindCAIndex returns the CA of a cluster log number. That of 0 is the first.
func FindCAIndex(logNumber uint16) CAIndex {
	return CAIndex(min((max(logNumber, 1)-1)/LogsPerCA, 255))
}

// GetFirstLog returns the cluster number of the CA's log 1.
func (i CAIndex) GetFirstLog() uint16 { return uint16(i)*LogsPerCA + 1 }

// GetSerials returns the cluster serial numbers of the CA.
func (i CAIndex) GetSerials() mtc.SerialRange {
	return mtc.SerialRange{Start: mtc.NewSerial(i.GetFirstLog(), 0), End: mtc.NewSerial(i.GetFirstLog()+LogsPerCA, 0)}
}

func (i CAIndex) getOffset() mtc.Serial { return mtc.NewSerial(i.GetFirstLog()-1, 0) }

// ToClusterSerial converts the serial number of one of the CA's certificates. It returns 0 if the CA has no such log.
func (i CAIndex) ToClusterSerial(public mtc.Serial) mtc.Serial {
	if number := public.LogNumber(); number == 0 || number > LogsPerCA {
		return 0
	}
	return public + i.getOffset()
}

// ToPublicRanges returns the parts of ranges that belong to the CA, in public numbers.
func (i CAIndex) ToPublicRanges(ranges []mtc.SerialRange) (public []mtc.SerialRange) {
	own := i.GetSerials()
	for _, serials := range ranges {
		if start, end := max(serials.Start, own.Start), min(serials.End, own.End); start < end {
			public = append(public, mtc.SerialRange{Start: start - i.getOffset(), End: end - i.getOffset()})
		}
	}
	return public
}

// ToPublicSerial converts a cluster serial number.
func ToPublicSerial(serial mtc.Serial) mtc.Serial {
	return serial - FindCAIndex(serial.LogNumber()).getOffset()
}

// ToPublicLog converts a cluster log number.
func ToPublicLog(logNumber uint16) uint16 {
	return ToPublicSerial(mtc.NewSerial(logNumber, 0)).LogNumber()
}

// SuccessorPathPrefix and the ID of a CA other than the first form the path of its prefix URL.
const SuccessorPathPrefix = "/ca/"

// FormatPrefixURL returns the prefix URL of the CA with id, below the readers' base URL.
func (i CAIndex) FormatPrefixURL(baseURL string, id mtc.TrustAnchorID) string {
	if i == 0 {
		return baseURL
	}
	return baseURL + SuccessorPathPrefix + id.String()
}

// CA is one of the CAs of a cluster.
//
//msgp:ignore CA CAList
type CA struct {
	*mtc.Verifier
	Index       CAIndex
	Certificate []byte // DER
	// IsOnline is false for a reserve or retired CA, whose key the sequencer does not have.
	IsOnline bool
}

// FormatOrigin returns the origin of one of the CA's logs, given its cluster number.
func (c *CA) FormatOrigin(logNumber uint16) string {
	return mtc.LogOrigin(c.ID(), ToPublicLog(logNumber))
}

// CAList is indexed by CAIndex.
type CAList []*CA

// ParseCAList returns the online CAs with the DER certificates.
func ParseCAList(certificates ...[]byte) (list CAList, _ error) {
	for i, certificate := range certificates {
		parsed, err := mtc.ParseCACertificate(certificate)
		if err != nil {
			return nil, fmt.Errorf("CA certificate %d: %w", i+1, err)
		}
		verifier, err := mtc.NewVerifier(parsed.ID, parsed.PublicKey)
		if err != nil {
			return nil, err
		}
		list = append(list, &CA{verifier, CAIndex(i), certificate, true})
	}
	return list, nil
}

// FindByLog returns the CA of a cluster log number.
func (l CAList) FindByLog(logNumber uint16) (*CA, error) {
	index := int(FindCAIndex(logNumber))
	if index >= len(l) {
		return nil, fmt.Errorf("log %d belongs to ca.successors[%d], which the cluster file lacked when this node started", logNumber, index)
	}
	return l[index], nil
}

// FindByID returns the CA with id, or nil.
func (l CAList) FindByID(id mtc.TrustAnchorID) *CA {
	for _, ca := range l {
		if ca.ID() == id {
			return ca
		}
	}
	return nil
}
