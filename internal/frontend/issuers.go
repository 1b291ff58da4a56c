package frontend

import (
	"encoding/pem"

	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/mtc"
)

// issuer is one of the cluster's CAs.
type issuer struct {
	*sequencerapi.CA
	certificatePEM []byte
	// standaloneProperties is the PEM block that may precede every standalone certificate.
	standaloneProperties []byte
}

func newIssuers(cas sequencerapi.CAList) (issuers []*issuer) {
	for _, ca := range cas {
		certificate := pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: ca.Certificate})
		issuers = append(issuers, &issuer{ca, certificate, mtc.NewStandaloneProperties(ca.ID()).MarshalPEM()})
	}
	return issuers
}

func (f *Frontend) findIssuer(logNumber uint16) (*issuer, error) {
	ca, err := f.config.CAs.FindByLog(logNumber)
	if err != nil {
		f.config.Logger.Error("this frontend lacks a CA", "error", err)
		return nil, newUnavailable("this frontend does not know the current CA")
	}
	return f.issuers[ca.Index], nil
}

// selectPolicy returns the CA that the entry of an order should name, and its policy. A wrong choice costs only time: the
// log gets a null entry, and the shard returns the order with the number of that log.
func (f *Frontend) selectPolicy(settings *activeSettings, finalization *shardapi.Finalization) (sequencerapi.CAIndex, *profile.Policy, error) {
	logNumber := finalization.RefusingLog
	if logNumber == 0 {
		logNumber = uint16(f.currentLog.Load())
	} else {
		f.currentLog.Store(uint32(logNumber))
	}
	ca, err := f.findIssuer(logNumber)
	if err != nil {
		return 0, nil, err
	} else if ca.Index == 0 {
		return 0, settings.Policy, nil
	}
	return ca.Index, settings.SuccessorPolicies[ca.Index-1], nil
}

// findClusterSerial returns 0 if none of the CAs can have issued certificate.
func (f *Frontend) findClusterSerial(certificate *mtc.Certificate) mtc.Serial {
	entry, err := mtc.ParseEntry(certificate.Entry)
	if err != nil {
		return 0
	}
	id, err := mtc.ParseIssuerName(entry.Issuer)
	if ca := f.config.CAs.FindByID(id); err == nil && ca != nil {
		return ca.Index.ToClusterSerial(certificate.Serial)
	}
	return 0
}
