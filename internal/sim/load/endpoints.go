package load

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/testkey"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const (
	sampleTimeout        = time.Minute
	sampleRequestTimeout = 8 * time.Second
	// maxSelectionAttempts bounds the search of one sample for a valid order.
	maxSelectionAttempts = 64
)

// EndpointWorkload describes the samples of TimeEndpoints. The struct tags define command-line flags.
type EndpointWorkload struct {
	Samples int     `default:"200" help:"Number of requests to each endpoint."`
	Rate    float64 `default:"20" help:"Samples per second."`

	Seed        uint64            `default:"1" help:"As in the earlier load."`
	Instance    uint32            `default:"0" help:"As in the earlier load."`
	Accounts    int               `default:"1000" help:"As in the earlier load."`
	AccountKeys Mix[testkey.Type] `default:"p256" help:"As in the earlier load."`
}

// EvidenceFetcher looks up and checks the evidence of one certificate.
type EvidenceFetcher func(ctx context.Context, serial mtc.Serial) error

type endpointTimer struct {
	subscribers   *subscriberPool
	accounts      *accountSet
	checker       *certificateChecker
	fetchEvidence EvidenceFetcher // may be nil
	report        *EndpointReport

	mutex        sync.Mutex
	selectedURLs map[string]bool // of orders, because a certificate can be revoked only once
}

// TimeEndpoints measures the endpoints that issuance does not use, on the accounts and certificates of an earlier
// load. It revokes one certificate per sample. fetchEvidence may be nil.
func TimeEndpoints(ctx context.Context, target Target, workload EndpointWorkload, fetchEvidence EvidenceFetcher) (*EndpointReport, error) {
	if target.Trust == "" || target.LogURL == "" || workload.Samples < 1 || workload.Accounts < 1 || !(workload.Rate > 0) {
		return nil, errors.New("expected --trust, --log-url, and positive values of --samples, --accounts and --rate")
	}
	config := &Config{Target: target, Workload: Workload{
		Seed: workload.Seed, Instance: workload.Instance, Accounts: workload.Accounts, AccountKeys: workload.AccountKeys,
		LandmarkFraction: 1, RequestTimeout: sampleRequestTimeout, MaxInFlight: workload.Samples,
	}}
	timer := &endpointTimer{accounts: &accountSet{config: config, keys: testkey.NewFactory()}, fetchEvidence: fetchEvidence, selectedURLs: map[string]bool{}}
	var err error
	if timer.checker, err = newCertificateChecker(config); err != nil {
		return nil, err
	}
	checkpoint, err := timer.checker.landmarks.log.FetchCheckpoint(ctx)
	if err != nil {
		return nil, fmt.Errorf("--log-url: %w", err)
	}
	if timer.subscribers, err = newSubscriberPool(config); err != nil {
		return nil, err
	}
	defer timer.subscribers.Close()
	timer.report = &EndpointReport{logSize: checkpoint.Size, latencies: map[string][]time.Duration{}}

	var samples sync.WaitGroup
	for range workload.Samples {
		samples.Go(func() { timer.report.addFailure(timer.runSample(ctx)) })
		if timeutil.Sleep(ctx, time.Duration(float64(time.Second)/workload.Rate)) != nil {
			break
		}
	}
	samples.Wait()
	return timer.report, nil
}

func (t *endpointTimer) runSample(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	s := t.subscribers.acquireSubscriber(ClientHTTP1, false)
	defer t.subscribers.releaseSubscriber(s)
	if err := s.FetchDirectory(ctx, t.accounts.config.Directory); err != nil {
		return err
	}
	account, order, err := t.selectOrder(ctx, s)
	if err != nil {
		return err
	}
	certificate, err := t.timeCertificateEndpoints(ctx, s, account, order)
	if err != nil {
		return err
	}
	return errors.Join(t.timeAccountEndpoints(ctx, s), t.timeSerialEndpoints(ctx, s, certificate))
}

// selectOrder returns a random valid order. Most accounts have few orders, made at any time of the load.
func (t *endpointTimer) selectOrder(ctx context.Context, s *subscriber) (*acmeclient.Account, *acme.Order, error) {
	number := rand.Uint32N(uint32(t.accounts.config.Accounts))
	for range maxSelectionAttempts {
		account, urls, err := t.listOrders(ctx, s, number)
		if err != nil {
			return nil, nil, err
		}
		if url := t.claimOrder(urls); url != "" {
			var order acme.Order
			if _, err := s.Post(ctx, account, url, nil, &order); err != nil || order.Status == acme.StatusValid {
				return account, &order, err
			}
		}
		number /= 2 // A lower number has more orders.
	}
	return nil, nil, errors.New("the accounts have no more valid orders; expected the account flags of an earlier load")
}

// listOrders returns the first page of an account's orders, or none if the account does not exist.
func (t *endpointTimer) listOrders(ctx context.Context, s *subscriber, number uint32) (*acmeclient.Account, []string, error) {
	account, err := t.accounts.deriveAccount(number)
	if err != nil {
		return nil, nil, err
	}
	var object acme.Account
	response, err := s.Post(ctx, account, s.Directory.NewAccount, acme.AccountRequest{OnlyReturnExisting: true}, &object)
	if hasProblemType(err, acme.AccountDoesNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	account.URL = response.Location
	var list acme.OrderList
	err = t.report.timeCall("orders list", func() error {
		_, err := s.Post(ctx, account, object.Orders, nil, &list)
		return err
	})
	return account, list.Orders, err
}

func hasProblemType(err error, problemType acme.ProblemType) bool {
	problem, isProblem := errors.AsType[*acme.Problem](err)
	return isProblem && problem.Type == problemType
}

// claimOrder returns a random one of urls that no sample has used, or "".
func (t *endpointTimer) claimOrder(urls []string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if urls = slices.DeleteFunc(urls, func(url string) bool { return t.selectedURLs[url] }); len(urls) == 0 {
		return ""
	}
	url := urls[rand.IntN(len(urls))]
	t.selectedURLs[url] = true
	return url
}

func (t *endpointTimer) timeCertificateEndpoints(ctx context.Context, s *subscriber, account *acmeclient.Account, order *acme.Order) (*verify.Result, error) {
	var download acmeclient.Download
	timeDownload := func(name, url string) error {
		return t.report.timeCall(name, func() (err error) {
			download, err = s.DownloadCertificate(ctx, account, url, acme.MediaTypeChain)
			return err
		})
	}
	if err := timeDownload("standalone download", order.Certificate); err != nil {
		return nil, err
	}
	standalone, err := verifyCertificate(t.checker.standalone, download.PEM)
	if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errWrongAnswer, order.Certificate, err)
	}
	if err := timeDownload("landmark download", download.OptionalAlternateURL); err != nil {
		return nil, err
	}
	t.report.addCertificate(standalone.Serial.Index(), download.PEM != nil)
	if download.PEM != nil {
		if relative, err := t.checker.landmarks.verifyCertificate(ctx, download.PEM); err != nil {
			return nil, err
		} else if relative.Serial != standalone.Serial {
			return nil, fmt.Errorf("%w: the two forms of %s have different serial numbers", errWrongAnswer, order.Certificate)
		}
	}
	request := acme.RevocationRequest{Certificate: base64.RawURLEncoding.EncodeToString(standalone.Certificate.Raw)}
	err = t.report.timeCall("revocation", func() error {
		_, err := s.Post(ctx, account, s.Directory.RevokeCert, request, nil)
		return err
	})
	if hasProblemType(err, acme.AlreadyRevoked) { // by an earlier run
		err = nil
	}
	return standalone, err
}

// timeAccountEndpoints changes a new account, so that those of the load stay usable.
func (t *endpointTimer) timeAccountEndpoints(ctx context.Context, s *subscriber) error {
	source := &accountSet{keys: t.accounts.keys, config: &Config{Workload: Workload{Seed: rand.Uint64(), AccountKeys: t.accounts.config.AccountKeys}}}
	account, err := source.registerAccount(ctx, s, 0)
	if err != nil {
		return err
	}
	next, err := source.deriveAccount(1)
	if err != nil {
		return err
	}
	if err := t.report.timeCall("key change", func() error { return s.ChangeKey(ctx, account, next) }); err != nil {
		return err
	}
	return t.report.timeCall("account update", func() error {
		request, updated := acme.AccountRequest{Contact: []string{"mailto:operator@example.test"}}, acme.Account{}
		if _, err := s.Post(ctx, next, next.URL, request, &updated); err != nil || slices.Equal(updated.Contact, request.Contact) {
			return err
		}
		return fmt.Errorf("%w: contact is %q, expected %q", errWrongAnswer, updated.Contact, request.Contact)
	})
}

// timeSerialEndpoints asks for random entries in the log of certificate.
func (t *endpointTimer) timeSerialEndpoints(ctx context.Context, s *subscriber, certificate *verify.Result) error {
	drawSerial := func() mtc.Serial {
		return mtc.NewSerial(certificate.Serial.LogNumber(), rand.Uint64N(t.report.logSize))
	}
	id := acmeclient.FormatCertificateID(certificate.Certificate.AuthorityKeyId, new(big.Int).SetUint64(uint64(drawSerial())))
	err := t.report.timeCall("renewal information", func() error {
		_, err := s.fetchRenewalWindow(ctx, id)
		return err
	})
	if err != nil || t.fetchEvidence == nil {
		return err
	}
	return t.report.timeCall("evidence", func() error { return t.fetchEvidence(ctx, drawSerial()) })
}
