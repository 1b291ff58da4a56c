package mtctls

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// DeriveLandmarkCredentials returns the landmark-relative forms that credentials is missing, in one pass over the tiles of the
// log at client. It skips the certificates of other logs, and those that no active landmark covers. If it cannot derive some
// forms, it returns the others together with an error.
func DeriveLandmarkCredentials(ctx context.Context, client *logclient.Client, policy *verify.Policy, credentials []Credential) ([]Credential, error) {
	checkpoint, err := client.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	standalone, newest := listUnderivedCredentials(credentials, checkpoint.Origin)
	if len(standalone) == 0 {
		return nil, nil
	}
	landmarks, err := client.FetchCoveringLandmarks(ctx, policy.SelectByOrigin(checkpoint.Origin), newest, time.Now())
	if err != nil {
		return nil, err
	}
	ders := make([][]byte, len(standalone))
	for i, credential := range standalone {
		ders[i] = credential.Certificate.Leaf.Raw
	}
	forms, err := client.BuildLandmarkCertificates(ctx, policy, ders, landmarks)
	if err != nil {
		return nil, err
	}
	var derived []Credential
	var failures []error
	for i, form := range forms {
		certificate := standalone[i].Certificate
		if form.Err == nil {
			certificate.Certificate = [][]byte{form.DER}
			certificate.Leaf, form.Err = x509.ParseCertificate(form.DER)
		}
		if form.Err == nil {
			derived = append(derived, Credential{Certificate: certificate, Properties: form.Properties})
		} else if !errors.Is(form.Err, logclient.ErrNoLandmark) {
			failures = append(failures, form.Err)
		}
	}
	if len(failures) > 0 {
		return derived, fmt.Errorf("%d of %d certificates have no landmark-relative form; the first: %w", len(failures), len(forms), failures[0])
	}
	return derived, nil
}

// listUnderivedCredentials returns the unexpired standalone credentials of the log origin that have no other form in
// credentials, and the highest serial number among them.
func listUnderivedCredentials(credentials []Credential, origin string) (standalone []*Credential, newest mtc.Serial) {
	isDerived, now := make(map[string]bool), time.Now()
	for _, credential := range credentials {
		if !credential.Standalone {
			isDerived[string(credential.Certificate.Leaf.RawTBSCertificate)] = true
		}
	}
	for i := range credentials {
		leaf := credentials[i].Certificate.Leaf
		serial := mtc.Serial(leaf.SerialNumber.Uint64())
		caID, err := mtc.ParseIssuerName(leaf.RawIssuer)
		if err == nil && mtc.LogOrigin(caID, serial.LogNumber()) == origin && !isDerived[string(leaf.RawTBSCertificate)] && now.Before(leaf.NotAfter) {
			standalone, newest = append(standalone, &credentials[i]), max(newest, serial)
		}
	}
	return standalone, newest
}
