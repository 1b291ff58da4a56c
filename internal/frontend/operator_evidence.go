package frontend

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/internal/admin"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/validation"
	"heliotrope.example/mtca/mtc"
)

// LookUpEvidence is the operator's query for the reasons why a certificate was issued.
const LookUpEvidence admin.Operation[EvidenceRequest, EvidenceReport] = "evidence"

// EvidenceRequest names a certificate.
type EvidenceRequest struct {
	Serial mtc.Serial `json:"serial"`
	// CAID is required once several CAs have been active.
	CAID mtc.TrustAnchorID `json:"ca_id,omitzero"`
}

// EvidenceReport is the issuance record of a certificate.
type EvidenceReport struct {
	Serial      string                 `json:"serial"` // LOG/INDEX, which --serial accepts
	LeafHash    mtc.Hash               `json:"leaf_hash"`
	Account     string                 `json:"account"`
	Order       string                 `json:"order"`
	NotBefore   time.Time              `json:"not_before"`
	NotAfter    time.Time              `json:"not_after"`
	Validations []*validation.Evidence `json:"validations"`
	CAA         *validation.Evidence   `json:"caa"`
	// IsUnverified means that the entry is pruned, and may have been a null entry, for which no certificate exists.
	IsUnverified bool `json:"unverified,omitzero"`
}

// FetchEvidence serves LookUpEvidence.
func (o *operator) fetchEvidence(request *EvidenceRequest) (*EvidenceReport, error) {
	settings := o.view.Load()
	serial := request.Serial
	ca := settings.FindIssuer(cmp.Or(request.CAID, settings.CAs[0].ID))
	if request.CAID == "" && settings.HasSeveralIssuers() {
		return nil, errors.New("each CA of this cluster has its own serial numbers; name the issuer with --ca")
	} else if ca == nil || !ca.IsActive() && !ca.IsRetired {
		return nil, fmt.Errorf("CA %v is neither active nor retired in this frontend's cluster file", request.CAID)
	}
	if request.CAID == "" {
		if err := o.view.ConfirmIssuers(settings); err != nil {
			return nil, err
		}
	}
	record, err := o.records.FetchIssuance(ca, serial, call.ResponseTimeout)
	if err != nil {
		return nil, err
	}
	if record == nil || record.Issuance == nil {
		return nil, fmt.Errorf("no issuance record exists for %s", serial.Describe())
	}
	issuance := record.Issuance
	report := &EvidenceReport{
		Serial: serial.Format(), LeafHash: issuance.LeafHash, NotBefore: record.Entry.NotBefore, NotAfter: record.Entry.NotAfter,
		Account: o.urls.formatAccount(pathAccount, issuance.Account), Order: o.urls.formatOrder(pathOrder, issuance.Order),
		Validations: make([]*validation.Evidence, len(issuance.Validations)), IsUnverified: record.IsUnverified,
	}
	for i, stored := range issuance.Validations {
		if report.Validations[i], err = validation.DecodeEvidence(stored.Detail); err != nil {
			return nil, err
		}
	}
	report.CAA, err = validation.DecodeEvidence(issuance.CAAEvidence)
	return report, err
}
