package statuspage

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/inspect"
	"heliotrope.example/mtca/internal/reader/readerapi"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// query is a serial number, or a pasted certificate and its serial number.
type query struct {
	serial      mtc.Serial
	der         []byte
	certificate *mtc.Certificate // nil for a serial number
}

func parseQuery(text []byte) (parsed *query, err error) {
	parsed = new(query)
	if !bytes.Contains(text, []byte("-----BEGIN")) {
		parsed.serial, err = mtc.ParseSerial(string(bytes.TrimSpace(text)))
		return parsed, err
	}
	certificates, err := verify.DecodeCertificates(text)
	if err != nil {
		return nil, err
	}
	parsed.der = certificates[0]
	if parsed.certificate, err = mtc.ParseCertificate(parsed.der); err != nil {
		return nil, fmt.Errorf("not a Merkle Tree Certificate: %w", err)
	}
	parsed.serial = parsed.certificate.Serial
	return parsed, nil
}

// lookupResult is the document at /api/lookup.
type lookupResult struct {
	verdict
	Serial string         `json:"serial"` // hexadecimal, because JavaScript numbers have only 53 bits
	Log    uint16         `json:"log"`
	Index  uint64         `json:"index"`
	Entry  inspect.Item   `json:"entry,omitzero"`
	Proofs []proofDiagram `json:"proofs"`
}

// verdict is the outcome of a look-up: "valid", "expired", "revoked", "invalid", "null entry", "pruned" or "not found".
type verdict struct {
	State  string `json:"state"`
	Detail string `json:"detail"`
}

// lookUp returns an error only if the readers do not answer, or if their answer does not verify.
func (s *server) lookUp(q *query, now time.Time) (*lookupResult, error) {
	result := &lookupResult{Serial: fmt.Sprintf("%#x", uint64(q.serial)), Log: q.serial.LogNumber(), Index: q.serial.Index()}
	report, err := readerapi.LookUp.Call(s.newReaderCaller(), &readerapi.SerialRequest{Serial: q.serial}, lookupTimeout)
	switch {
	case errors.Is(err, rpc.ErrRejected):
		result.verdict = verdict{"pruned", "the entry has expired, and the readers no longer store it"}
		return result, nil
	case err != nil:
		return nil, fmt.Errorf("no reader answers: %w", err)
	case q.certificate != nil:
		err = s.describeCertificate(result, q, report, now)
	case len(report.Entry) == 0:
		result.verdict = verdict{"not found", "the log has no certified entry at this index"}
	default:
		err = describeEntry(result, report, now)
	}
	if err != nil {
		return nil, fmt.Errorf("the reader's answer for %s does not verify: %w", q.serial.Describe(), err)
	}
	return result, nil
}

// describeEntry verifies and describes the proofs that the log has for an entry.
func describeEntry(result *lookupResult, report *readerapi.EntryReport, now time.Time) (err error) {
	if result.Entry, err = inspect.DescribeEntry(report.Entry); err != nil {
		return err
	}
	addProof := func(proof mtc.Proof, expected mtc.Hash, landmarkNumber uint64) error {
		diagram, err := newProofDiagram(result.Index, report.Entry, &proof)
		if err != nil {
			return err
		}
		if actual := diagram.Path[0].Hash; actual != expected {
			return fmt.Errorf("the proof gives hash %v for subtree %v, expected %v", actual, proof.Subtree, expected)
		}
		diagram.Landmark = landmarkNumber
		result.Proofs = append(result.Proofs, diagram)
		return nil
	}
	if batch := report.Batch; batch != nil {
		proof := mtc.Proof{Subtree: batch.Subtree, InclusionProof: report.BatchProof, Cosignatures: batch.Cosignatures}
		err = addProof(proof, batch.Hash, 0)
	}
	if landmark := report.Landmark; landmark.Ready && err == nil {
		err = addProof(mtc.Proof{Subtree: landmark.Subtree, InclusionProof: landmark.Proof}, landmark.SubtreeHash, landmark.Landmark)
	}
	result.verdict = classifyEntry(report, now)
	return err
}

// describeCertificate verifies a pasted certificate as a relying party that holds its landmark would, and compares it
// with the log. It describes the log's entry if both succeed, and otherwise what the certificate claims.
func (s *server) describeCertificate(result *lookupResult, q *query, report *readerapi.EntryReport, now time.Time) error {
	snapshot, landmark := new(verify.Snapshot), report.Landmark
	if landmark.Ready {
		snapshot.Subtrees = append(snapshot.Subtrees, verify.TrustedSubtree{
			LogNumber: q.serial.LogNumber(), Landmark: landmark.Landmark,
			Start: landmark.Subtree.Start, End: landmark.Subtree.End, Hash: landmark.SubtreeHash,
		})
	}
	verifier, err := s.Policy.NewVerifier(snapshot)
	if err != nil {
		return err
	}
	_, verifyErr := verifier.Verify(q.der, verify.Options{Time: now})
	switch {
	case verifyErr != nil && !errors.Is(verifyErr, verify.ErrValidity):
		result.verdict = verdict{"invalid", verifyErr.Error()}
	case len(report.Entry) == 0:
		result.verdict = verdict{"not found", "the certificate verifies, but the reader has no entry at its index"}
	case !bytes.Equal(report.Entry, q.certificate.Entry):
		result.verdict = verdict{"invalid", "the certificate verifies, but the log has another entry at its index"}
	default:
		return describeEntry(result, report, now)
	}
	// A certificate too malformed to be described or drawn already has the verdict of Verify.
	result.Entry, _ = inspect.DescribeEntry(q.certificate.Entry)
	if diagram, err := newProofDiagram(q.serial.Index(), q.certificate.Entry, &q.certificate.Proof); err == nil {
		if len(diagram.Cosigners) == 0 && diagram.Path[0].Hash == landmark.SubtreeHash {
			diagram.Landmark = landmark.Landmark
		}
		result.Proofs = append(result.Proofs, diagram)
	}
	return nil
}

// classifyEntry returns the verdict for an entry that is in the log.
func classifyEntry(report *readerapi.EntryReport, now time.Time) verdict {
	entry, err := mtc.ParseEntry(report.Entry)
	switch {
	case errors.Is(err, mtc.ErrNullEntry):
		return verdict{"null entry", "this index holds no certificate"}
	case err != nil:
		return verdict{"invalid", err.Error()}
	case report.Status.Revoked:
		revokedAt := time.Unix(report.Status.RevokedAt, 0).UTC().Format(time.RFC3339)
		return verdict{"revoked", fmt.Sprintf("in the log, and revoked at %s with reason code %d", revokedAt, report.Status.Reason)}
	case now.Unix() > entry.NotAfter.Unix(): // The period includes all of its last second.
		return verdict{"expired", "in the log, and past its validity period"}
	case now.Before(entry.NotBefore):
		return verdict{"invalid", "in the log, but its validity period has not begun"}
	default:
		return verdict{"valid", "in the log, within its validity period, and not revoked"}
	}
}
