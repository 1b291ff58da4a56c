package config

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// MirrorSettings is the part of a node file that only a mirror has. A mirror reads no cluster file, so that another
// operator can run it.
type MirrorSettings struct {
	ID        ID           `toml:"id" comment:"Cosigner ID of this mirror."`
	PublicKey PublicKey    `toml:"public_key" comment:"The public key that CAs and clients know. The mirror does not start with another signing key."`
	Frozen    bool         `toml:"frozen,omitempty" comment:"Serve the copies of all logs as they are, and store and sign nothing more."`
	CAs       []MirroredCA `toml:"cas" comment:"The CAs whose logs this mirror accepts."`
}

// MirroredCA is one CA whose logs a mirror copies.
type MirroredCA struct {
	CertificateFile     string            `toml:"certificate_file" comment:"The CA certificate, which gives the CA's ID and key."`
	URLs                []string          `toml:"urls" comment:"Base URLs of the CA's readers, which serve log number N at URL/N. A restarted mirror asks them for the sealed size."`
	PeerURLs            []string          `toml:"peer_urls" comment:"Base URLs of the CA's other mirrors, whose checkpoints a restarted mirror compares with its own."`
	LogNumbers          []uint16          `toml:"log_numbers" comment:"The log numbers to accept, at most 16. Empty means the first 16 that the CA certificate allows."`
	MinimumIndexes      map[string]uint64 `toml:"minimum_indexes,omitempty,inline" comment:"By log number, the index at which the mirror joins a pruned log. It neither stores nor vouches for earlier entries."`
	FloorFromCheckpoint bool              `toml:"floor_from_checkpoint" comment:"Set for a CA that does not run mtca: a restarted mirror then asks urls for /checkpoint instead of /sealed-size."`
	Frozen              bool              `toml:"frozen,omitempty" comment:"As mirror.frozen, for this CA."`
}

// maxMirroredLogs bounds the logs of one CA. A restarted mirror asks for the size of each.
const maxMirroredLogs = 16

// ListLogNumbers returns the log numbers that the mirror accepts from ca.
func (m *MirroredCA) ListLogNumbers(ca *mtc.CA) []uint16 {
	if len(m.LogNumbers) > 0 {
		return m.LogNumbers
	}
	var numbers []uint16
	first := int(max(1, ca.MinSerial.LogNumber()))
	for number := first; number <= int(ca.MaxSerial.LogNumber()) && len(numbers) < maxMirroredLogs; number++ {
		numbers = append(numbers, uint16(number))
	}
	return numbers
}

// AcceptedCA is a CA whose logs a mirror copies. Its LogNumbers is not empty, and its Frozen includes that of the mirror.
type AcceptedCA struct {
	MirroredCA
	Verifier *mtc.Verifier
}

// LoadAcceptedCAs returns the CAs of a mirror: those of mirror.cas, and then the others of the list of cosigners.
func (n *Node) LoadAcceptedCAs() (cas []AcceptedCA, _ error) {
	listed := cmp.Or(n.CosignerList, new(CosignerList))
	isFrozen := n.Mirror.Frozen || slices.Contains(listed.InactiveMirrorIDs, n.Mirror.ID.TrustAnchorID)
	var peerURLs []string
	for _, mirror := range listed.Mirrors {
		if mirror.Verifier.ID() != n.Mirror.ID.TrustAnchorID && mirror.State != CosignerFrozen {
			peerURLs = append(peerURLs, mirror.URL)
		}
	}
	for index, settings := range n.Mirror.CAs {
		accepted := AcceptedCA{MirroredCA: settings}
		ca, err := inputfile.Load(settings.CertificateFile, verify.DecodeCACertificate)
		if err == nil {
			accepted.Verifier, err = mtc.NewVerifier(ca.ID, ca.PublicKey)
		}
		if err != nil {
			return nil, fmt.Errorf("mirror.cas[%d].certificate_file: %w", index+1, err)
		}
		accepted.LogNumbers, accepted.Frozen = settings.ListLogNumbers(ca), isFrozen || settings.Frozen
		cas = append(cas, accepted)
	}
	for _, issuer := range listed.Issuers {
		if slices.ContainsFunc(cas, func(ca AcceptedCA) bool { return ca.Verifier.ID() == issuer.Verifier.ID() }) {
			continue
		}
		// The list does not say which software a CA runs.
		accepted := AcceptedCA{MirroredCA{URLs: []string{issuer.URL}, PeerURLs: peerURLs, FloorFromCheckpoint: true, Frozen: isFrozen}, issuer.Verifier}
		for number := min(max(issuer.MinLogNumber, 1), TrustedLogCount); number <= TrustedLogCount; number++ {
			accepted.LogNumbers = append(accepted.LogNumbers, number)
		}
		cas = append(cas, accepted)
	}
	return cas, nil
}

// KeepListedKeys gives each listed CA of cas the key that it has in previous, so that one changed key blocks no other change
// of the list. It returns a warning for each key that differed.
func KeepListedKeys(cas, previous []AcceptedCA) (warnings []string) {
	for index, ca := range cas {
		for _, earlier := range previous {
			if ca.CertificateFile == "" && earlier.Verifier.ID() == ca.Verifier.ID() && earlier.Verifier.FormatVerifierKey() != ca.Verifier.FormatVerifierKey() {
				cas[index].Verifier = earlier.Verifier
				warnings = append(warnings, fmt.Sprintf("cosigners.file: CA %v has another key than before; the earlier one applies until a restart", ca.Verifier.ID()))
			}
		}
	}
	return warnings
}

func (m *MirrorSettings) check(problems *checker, hasCosignerList bool) {
	checkCosigner(problems, "mirror", m.ID, m.PublicKey)
	problems.require(m.PublicKey != "", "mirror.public_key", "", "a base64 SubjectPublicKeyInfo")
	if len(m.CAs) > 0 || !hasCosignerList {
		requireRange(problems, "number of mirror.cas", len(m.CAs), 1, maxListLength)
	}
	for index, ca := range m.CAs {
		key := fmt.Sprintf("mirror.cas[%d]", index+1)
		problems.require(ca.CertificateFile != "", key+".certificate_file", "", "a path")
		problems.require(len(ca.URLs) > 0, key+".urls", ca.URLs, "at least one URL")
		distinct := slices.Compact(slices.Sorted(slices.Values(ca.LogNumbers)))
		problems.require(len(distinct) == len(ca.LogNumbers) && len(distinct) <= maxMirroredLogs && !slices.Contains(distinct, 0),
			key+".log_numbers", ca.LogNumbers, fmt.Sprintf("at most %d different numbers from 1", maxMirroredLogs))
		for _, text := range slices.Sorted(maps.Keys(ca.MinimumIndexes)) {
			number, err := mtc.ParseDecimal(text)
			problems.require(err == nil && 1 <= number && number <= math.MaxUint16, key+".minimum_indexes", text, "log numbers as keys")
		}
		for _, url := range ca.URLs {
			problems.requireURL(key+".urls", url, "http", "https")
		}
		for _, url := range ca.PeerURLs {
			problems.requireURL(key+".peer_urls", url, "http", "https")
		}
	}
}
