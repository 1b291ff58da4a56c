package statuspage

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/inspect"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// lookupResult is the document at /api/lookup.
type lookupResult struct {
	resultSummary
	CAID   mtc.TrustAnchorID `json:"ca_id,omitzero"` // zero unless the issuer is an active CA
	Time   int64             `json:"time"`
	Serial string            `json:"serial"` // hexadecimal, because JavaScript numbers have only 53 bits
	Log    uint16            `json:"log"`
	Index  uint64            `json:"index"`
	Entry  inspect.Item      `json:"entry,omitzero"`
	Proofs []proofDiagram    `json:"proofs"`
}

// resultSummary is the result of a look-up: "valid", "expired", "revoked", "invalid", "null entry", "pruned", "not found"
// or, if the readers' data does not decide, "unknown".
type resultSummary struct {
	State  string `json:"state"`
	Detail string `json:"detail"`
}

const staleReaderDetail = "no reader could confirm with the sequencer that its data is current"

func newLookupResult(q *query, now time.Time) *lookupResult {
	return &lookupResult{Time: now.Unix(), Serial: fmt.Sprintf("%#x", uint64(q.serial)), Log: q.serial.LogNumber(), Index: q.serial.Index()}
}

// describeForeignCertificate returns only what the certificate claims. Its CA may be foreign, retired, or missing from an outdated cluster file.
func describeForeignCertificate(q *query, now time.Time) *lookupResult {
	result := newLookupResult(q, now)
	result.resultSummary = resultSummary{"unknown", "the certificate was not verified: its issuer is not an active CA in this node's cluster file"}
	result.Entry, _ = inspect.DescribeEntry(q.certificate.Entry) // The page omits the fields that are malformed.
	return result
}

// lookUp returns an error only if the readers do not respond, or if their response does not verify.
func (ca *CA) lookUp(q *query, now time.Time) (*lookupResult, error) {
	result := newLookupResult(q, now)
	result.CAID = ca.Policy.CA().ID
	report, err := ca.fetchReport(q.serial)
	switch {
	case err != nil:
		return nil, fmt.Errorf("no reader answers: %w", err)
	case q.certificate != nil:
		err = ca.describeCertificate(result, q, report, now)
	case report.isPruned:
		result.resultSummary = resultSummary{"pruned", "the readers no longer store the entry at this index"}
	case len(report.Entry) > 0:
		err = ca.describeEntry(result, report, now)
	case report.IsCurrent:
		result.resultSummary = resultSummary{"not found", "the log has no certified entry at this index"}
	default:
		result.resultSummary = resultSummary{"unknown", "the readers have no entry at this index, but " + staleReaderDetail}
	}
	if err != nil {
		return nil, fmt.Errorf("the reader's response for %s does not verify: %w", q.serial.Describe(), err)
	}
	if q.certificate == nil && ca.HasOtherCAs {
		result.Detail += fmt.Sprintf("; this is the serial number of CA %v, and each CA has its own", result.CAID)
	}
	return result, nil
}

// entryReport is the response of a reader. It is otherwise empty if isPruned is set.
type entryReport struct {
	readerapi.EntryReport
	isPruned bool
}

// getRank orders reports by how much they establish.
func (r *entryReport) getRank() int {
	switch {
	case r.Status.Revoked:
		return 3
	case len(r.Entry) > 0:
		return 2
	case r.isPruned:
		return 1
	}
	return 0
}

// fetchReport asks all readers, and returns the first current report, or else the best one.
func (ca *CA) fetchReport(serial mtc.Serial) (best *entryReport, err error) {
	type response struct {
		report *readerapi.EntryReport
		err    error
	}
	readers := ca.Readers
	responses := make(chan response, len(readers))
	for _, reader := range readers {
		readerapi.LookUp.Go(reader, &readerapi.SerialRequest{Serial: serial}, lookupTimeout,
			func(report *readerapi.EntryReport, err error) { responses <- response{report, err} })
	}
	for range readers {
		received := <-responses
		report := &entryReport{isPruned: errors.Is(received.err, rpc.ErrRejected)}
		if received.err == nil {
			report.EntryReport = *received.report
		} else if !report.isPruned {
			err = received.err
			continue
		}
		if report.IsCurrent {
			return report, nil
		}
		if best == nil || report.getRank() > best.getRank() {
			best = report
		}
	}
	if best == nil {
		return nil, err
	}
	return best, nil
}

// describeEntry verifies and describes the proofs that the log has for an entry.
func (ca *CA) describeEntry(result *lookupResult, report *entryReport, now time.Time) (err error) {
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
		diagram.verifyCosignatures(ca.Policy, result.Log, &proof)
		if landmarkNumber == 0 && len(diagram.Cosigners) == 0 {
			return fmt.Errorf("subtree %v has no valid cosignature", proof.Subtree)
		}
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
	result.resultSummary = classifyEntry(report, now)
	return err
}

// describeCertificate verifies a pasted certificate, and compares it with the log. It describes the log's entry if
// both succeed, and otherwise what the certificate claims.
func (ca *CA) describeCertificate(result *lookupResult, q *query, report *entryReport, now time.Time) error {
	// A landmark with the subtree of a standalone certificate would keep Verify from checking the cosignatures.
	snapshot, landmark := new(verify.Snapshot), report.Landmark
	if _, isStandalone := q.certificate.Proof.FindSignature(ca.Policy.CA().ID); landmark.Ready && !isStandalone {
		snapshot.Subtrees = append(snapshot.Subtrees, verify.TrustedSubtree{
			LogNumber: q.certificate.Serial.LogNumber(), Landmark: landmark.Landmark,
			Start: landmark.Subtree.Start, End: landmark.Subtree.End, Hash: landmark.SubtreeHash,
		})
	}
	verifier, err := ca.Policy.NewVerifier(snapshot)
	if err != nil {
		return err
	}
	_, verifyErr := verifier.Verify(q.der, verify.Options{Time: now})
	isMissingLandmark := errors.Is(verifyErr, verify.ErrUnknownLandmark) && !landmark.Ready
	switch {
	case isMissingLandmark && report.isPruned:
		result.resultSummary = resultSummary{"unknown", "the certificate was not verified: it needs a landmark, and the readers no longer store its index"}
	case isMissingLandmark && !report.IsCurrent:
		result.resultSummary = resultSummary{"unknown", "the certificate was not verified: the readers do not have its landmark, and " + staleReaderDetail}
	case verifyErr != nil && !errors.Is(verifyErr, verify.ErrValidity): // Verify checks the proof before the time.
		result.resultSummary = resultSummary{"invalid", verifyErr.Error()}
	case report.isPruned && verifyErr != nil:
		result.resultSummary = resultSummary{"pruned", "the cosignatures verify, but the readers no longer store the entry, and the certificate is " + verifyErr.Error()}
	case report.isPruned:
		result.resultSummary = resultSummary{"unknown", "the certificate verifies, but it may be revoked: the readers no longer store its index"}
	case len(report.Entry) == 0 && !report.IsCurrent:
		result.resultSummary = resultSummary{"unknown", "the certificate verifies, but the readers do not have its entry, and " + staleReaderDetail}
	case len(report.Entry) == 0:
		result.resultSummary = resultSummary{"not found", "the certificate verifies, but the log has no certified entry at its index"}
	case !bytes.Equal(report.Entry, q.certificate.Entry):
		result.resultSummary = resultSummary{"invalid", "the certificate verifies, but the log has another entry at its index"}
	default:
		err = ca.describeEntry(result, report, now)
		if result.State == "valid" && verifyErr != nil { // The CA certificate is outside its validity period.
			result.resultSummary = resultSummary{"invalid", verifyErr.Error()}
		}
		return err
	}
	// A certificate too malformed to be described or rendered already has the result of Verify.
	result.Entry, _ = inspect.DescribeEntry(q.certificate.Entry)
	if diagram, err := newProofDiagram(q.serial.Index(), q.certificate.Entry, &q.certificate.Proof); err == nil {
		diagram.verifyCosignatures(ca.Policy, result.Log, &q.certificate.Proof)
		if len(q.certificate.Proof.Cosignatures) == 0 && diagram.Path[0].treeNode == (treeNode{landmark.Subtree, landmark.SubtreeHash}) {
			diagram.Landmark = landmark.Landmark
		}
		result.Proofs = append(result.Proofs, diagram)
	}
	return nil
}

// classifyEntry returns the summary for an entry that is in the log.
func classifyEntry(report *entryReport, now time.Time) resultSummary {
	entry, err := mtc.ParseEntry(report.Entry)
	switch {
	case errors.Is(err, mtc.ErrNullEntry):
		return resultSummary{"null entry", "this index holds no certificate"}
	case err != nil:
		return resultSummary{"invalid", err.Error()}
	case report.Status.Revoked:
		revokedAt := time.Unix(report.Status.RevokedAt, 0).UTC().Format(time.RFC3339)
		return resultSummary{"revoked", fmt.Sprintf("in the log, and revoked at %s with the reason %s", revokedAt, sequencerapi.FormatRevocationReason(report.Status.Reason))}
	case now.Unix() > entry.NotAfter.Unix(): // The period includes all of its last second.
		return resultSummary{"expired", "in the log, and past its validity period"}
	case now.Before(entry.NotBefore):
		return resultSummary{"invalid", "in the log, but its validity period has not begun"}
	case !report.IsCurrent:
		return resultSummary{"unknown", "in the log and within its validity period, but it may be revoked: " + staleReaderDetail}
	default:
		return resultSummary{"valid", "in the log, within its validity period, and not revoked"}
	}
}
