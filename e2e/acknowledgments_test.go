package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testcluster"
	"heliotrope.example/mtca/internal/testutil"
)

const (
	recordingClientCount = 6
	// evidenceSampleCount bounds the certificates whose evidence is read, because each takes a process.
	evidenceSampleCount = 8
)

// accountRecord is what the CA has acknowledged for one account.
type accountRecord struct {
	// replaced is the account with its first key.
	account, replaced *acmeclient.Account
	certificate       *testcluster.Certificate
	landmarkURL       string
	landmarkPEM       []byte
	readyOrder        *acmeclient.Order
	isRevoked         bool
	isDeactivated     bool
}

// recordingLoad sends every kind of write without a pause, and keeps the acknowledgments. Its clients repeat
// each request until it has a final response.
type recordingLoad struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	verifiers  []*testcluster.Subscriber
	isStopping atomic.Bool
	clients    sync.WaitGroup

	mutex    sync.Mutex
	records  []*accountRecord
	failures []error
}

func startRecordingLoad(t *testing.T, cluster *testcluster.Cluster) *recordingLoad {
	l := &recordingLoad{t: t, cluster: cluster}
	t.Cleanup(l.clients.Wait)
	cluster.RetryRequests = true
	for range recordingClientCount {
		subscriber := cluster.NewSubscriber(t)
		l.verifiers = append(l.verifiers, cluster.NewSubscriber(t))
		l.clients.Go(func() {
			for round := 0; !l.isStopping.Load() && t.Context().Err() == nil; round++ {
				record, err := l.exerciseAccount(subscriber, round)
				l.mutex.Lock()
				if err != nil {
					l.failures = append(l.failures, err)
				} else {
					l.records = append(l.records, record)
				}
				l.mutex.Unlock()
			}
		})
	}
	l.waitForProgress()
	return l
}

// exerciseAccount registers an account, and makes the changes that round selects.
func (l *recordingLoad) exerciseAccount(subscriber *testcluster.Subscriber, round int) (_ *accountRecord, err error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), testcluster.Timeout)
	defer cancel()
	client, name := subscriber.Client, strings.ToLower(rand.Text())+".test"
	record := &accountRecord{
		replaced: testutil.Must(acmeclient.NewAccount(generateKey(l.t))), account: testutil.Must(acmeclient.NewAccount(generateKey(l.t))),
		isRevoked: round%2 == 0, isDeactivated: round%3 == 2,
	}
	if _, err := client.Register(ctx, record.replaced, acme.AccountRequest{TermsOfServiceAgreed: true}); err != nil {
		return nil, fmt.Errorf("registering: %w", err)
	}
	subscriber.Account = record.replaced
	if record.certificate, err = subscriber.ObtainCertificate(ctx, name); err != nil {
		return nil, fmt.Errorf("ordering %s: %w", name, err)
	}
	if record.readyOrder, err = subscriber.PrepareOrder(ctx, "ready."+name); err != nil {
		return nil, fmt.Errorf("validating ready.%s: %w", name, err)
	}
	if err := client.ChangeKey(ctx, record.replaced, record.account); err != nil {
		return nil, fmt.Errorf("changing the key of %s: %w", record.replaced.URL, err)
	}
	if record.isRevoked {
		_, err := client.Post(ctx, record.account, client.Directory.RevokeCert, newRevocationRequest(record.certificate, reasonSuperseded), nil)
		if err != nil && !isProblem(err, acme.AlreadyRevoked) { // of a repeated request
			return nil, fmt.Errorf("revoking %s: %w", name, err)
		}
	}
	if record.isDeactivated {
		_, err := client.Post(ctx, record.account, record.account.URL, acme.AccountRequest{Status: acme.StatusDeactivated}, nil)
		if err != nil && !isProblem(err, acme.Unauthorized) { // of a repeated request
			return nil, fmt.Errorf("deactivating %s: %w", record.account.URL, err)
		}
	}
	return record, nil
}

func isProblem(err error, expected acme.ProblemType) bool {
	problem, isProblem := errors.AsType[*acme.Problem](err)
	return isProblem && problem.Type == expected
}

func (l *recordingLoad) listRecords() []*accountRecord {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.records)
}

// waitForProgress waits for accounts that are registered after the call.
func (l *recordingLoad) waitForProgress() {
	l.t.Helper()
	expected := len(l.listRecords()) + 2*recordingClientCount
	testutil.WaitUntil(l.t, testcluster.Timeout, func() error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if len(l.records) < expected {
			return fmt.Errorf("%d accounts are complete, expected %d; the failures are %v", len(l.records), expected, l.failures)
		}
		return nil
	})
}

// recordLandmark waits for the landmark-relative form of a recent certificate.
func (l *recordingLoad) recordLandmark() {
	l.t.Helper()
	records, client := l.listRecords(), l.verifiers[0].Client
	slices.Reverse(records)
	record := records[slices.IndexFunc(records, func(record *accountRecord) bool { return !record.isDeactivated && !record.isRevoked })]
	download, err := client.DownloadCertificate(l.t.Context(), record.account, record.certificate.Order.Certificate, acme.MediaTypeChainWithProperties)
	testutil.RequireNoError(l.t, err)
	record.landmarkURL = download.OptionalAlternateURL
	waitForCondition(l.t, "a landmark covers the certificate", func() bool {
		download, err := client.DownloadCertificate(l.t.Context(), record.account, record.landmarkURL, acme.MediaTypeChainWithProperties)
		testutil.RequireNoError(l.t, err)
		record.landmarkPEM = slices.Clone(download.PEM)
		return len(download.PEM) > 0
	})
}

// stop lets the clients finish, and returns their failures.
func (l *recordingLoad) stop() error {
	l.isStopping.Store(true)
	l.clients.Wait()
	return errors.Join(l.failures...)
}

// requireNoLoss stops the load, and requires that no request has failed and that the CA has all that it has acknowledged.
func (l *recordingLoad) requireNoLoss() {
	l.t.Helper()
	if err := l.stop(); err != nil {
		l.t.Errorf("requests failed: %v", err)
	}
	var group errgroup.Group
	for offset, verifier := range l.verifiers {
		group.Go(func() error {
			for index := offset; index < len(l.records); index += len(l.verifiers) {
				if err := l.records[index].checkAccount(l.t.Context(), verifier.Client); err != nil {
					return fmt.Errorf("account %d of %d, %s: %w", index, len(l.records), l.records[index].account.URL, err)
				}
			}
			return nil
		})
	}
	testutil.RequireNoError(l.t, group.Wait())
	for index := 0; index < len(l.records); index += 1 + len(l.records)/evidenceSampleCount {
		certificate := l.records[index].certificate
		evidence := l.cluster.RunCommand("admin", "evidence", "--config", l.cluster.GetNode("frontend-1").ConfigFile, "--serial", formatSerial(certificate))
		if !strings.Contains(evidence, certificate.LeafHash.String()) || !strings.Contains(evidence, "_acme-challenge."+certificate.Certificate.DNSNames[0]) {
			l.t.Errorf("the evidence of %s lacks its entry or its challenge:\n%s", formatSerial(certificate), evidence)
		}
	}
	l.requireRevocations(l.records)
	l.t.Logf("%d accounts were checked", len(l.records))
}

func (r *accountRecord) checkAccount(ctx context.Context, client *acmeclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, testcluster.Timeout)
	defer cancel()
	if _, err := client.Post(ctx, r.replaced, r.account.URL, nil, nil); !isProblem(err, acme.Malformed) && !isProblem(err, acme.Unauthorized) {
		return fmt.Errorf("the replaced key gives the error %w, expected a refusal", err)
	}
	var order acme.Order
	_, err := client.Post(ctx, r.account, r.readyOrder.URL, nil, &order)
	switch {
	case r.isDeactivated && isProblem(err, acme.Unauthorized):
		return nil
	case err != nil:
		return err
	case r.isDeactivated || order.Status != acme.StatusReady:
		return fmt.Errorf("the unfinished order is %s, and isDeactivated is %t", order.Status, r.isDeactivated)
	}
	download, err := client.DownloadCertificate(ctx, r.account, r.certificate.Order.Certificate, acme.MediaTypeChain)
	if err != nil || !bytes.Equal(download.PEM, r.certificate.PEM) {
		return errors.Join(errors.New("the download is not the delivered certificate"), err)
	}
	if r.landmarkURL != "" {
		download, err := client.DownloadCertificate(ctx, r.account, r.landmarkURL, acme.MediaTypeChainWithProperties)
		if err != nil || !bytes.Equal(download.PEM, r.landmarkPEM) {
			return errors.Join(errors.New("the download is not the delivered landmark-relative certificate"), err)
		}
	}
	return nil
}

// requireRevocations waits until the CRLs list exactly those certificates of records that are revoked.
func (l *recordingLoad) requireRevocations(records []*accountRecord) {
	l.t.Helper()
	testutil.WaitUntil(l.t, testcluster.Timeout, func() error {
		isFetched, isListed := map[string]bool{}, map[string]bool{}
		for _, record := range records {
			leaf := record.certificate.Certificate
			if url := leaf.CRLDistributionPoints[0]; !isFetched[url] {
				crl, err := x509.ParseRevocationList(fetchBody(l.t, http.DefaultClient, url))
				if isFetched[url] = true; err != nil {
					return fmt.Errorf("%s: %w", url, err)
				}
				for _, entry := range crl.RevokedCertificateEntries {
					isListed[entry.SerialNumber.String()] = true
				}
			}
			if isListed[leaf.SerialNumber.String()] != record.isRevoked {
				return fmt.Errorf("the CRL contradicts that isRevoked of %s is %t", formatSerial(record.certificate), record.isRevoked)
			}
		}
		return nil
	})
}

func (l *recordingLoad) listCertificates() (certificates []*testcluster.Certificate) {
	for _, record := range l.listRecords() {
		certificates = append(certificates, record.certificate)
	}
	return certificates
}
