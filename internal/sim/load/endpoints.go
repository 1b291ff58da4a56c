package load

import (
	"cmp"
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
	// maxConcurrentSamples bounds the connections. Later requests wait, and their latency includes that.
	maxConcurrentSamples = 512
	// idleDuration is the time for which the CPU usage of the idle nodes is measured.
	idleDuration = 2 * time.Second
)

// EndpointWorkload describes the samples of TimeEndpoints. The struct tags define command-line flags.
type EndpointWorkload struct {
	Samples            int     `default:"200" help:"Number of requests to each endpoint."`
	Rate               float64 `default:"100" help:"Requests per second."`
	RenewalInfoSamples int     `placeholder:"N" help:"Replaces --samples for renewal information."`
	RenewalInfoRate    float64 `placeholder:"N" help:"Replaces --rate for renewal information."`

	Population string `placeholder:"DIR" help:"Use the certificates of this output of \"mtca-sim populate\" instead of those of an earlier load."`

	Seed        uint64            `default:"1" help:"As in the earlier load."`
	Instance    uint32            `default:"0" help:"As in the earlier load."`
	Accounts    int               `default:"1000" help:"As in the earlier load."`
	AccountKeys Mix[testkey.Type] `default:"p256" help:"As in the earlier load."`
}

// Check returns all errors in w, each naming its flag.
func (w *EndpointWorkload) Check() error {
	var errs flagErrors
	errs.require(w.Samples > 0, "samples", w.Samples, "at least 1")
	errs.require(w.Rate > 0, "rate", w.Rate, "more than 0")
	errs.require(w.RenewalInfoSamples >= 0, "renewal-info-samples", w.RenewalInfoSamples, "at least 0")
	errs.require(w.RenewalInfoRate >= 0, "renewal-info-rate", w.RenewalInfoRate, "at least 0")
	errs.require(w.Accounts > 0, "accounts", w.Accounts, "at least 1")
	return errors.Join(errs...)
}

// EvidenceFetcher looks up and checks the evidence of one certificate.
type EvidenceFetcher func(ctx context.Context, serial mtc.Serial) error

type endpointTimer struct {
	workload    EndpointWorkload
	subscribers *subscriberPool
	accounts    *accountSet
	checker     *certificateChecker
	meter       nodeMeter
	report      *EndpointReport

	aged *populationCursor // nil without EndpointWorkload.Population
	// listedSamples are the orders of an earlier load, which all endpoints share.
	listedSamples []*endpointSample
}

// TimeEndpoints measures the endpoints that issuance does not use, one after another. It revokes one certificate per
// sample. fetchEvidence may be nil.
func TimeEndpoints(ctx context.Context, target Target, workload EndpointWorkload, fetchEvidence EvidenceFetcher) (*EndpointReport, error) {
	t, err := newEndpointTimer(ctx, target, workload)
	if err != nil {
		return nil, err
	}
	defer t.subscribers.Close()
	defer t.meter.Close()
	if err := t.prepareSamples(ctx); err != nil {
		return nil, err
	}
	if t.report.idleCores, err = t.meter.measureCores(func() { _ = timeutil.Sleep(ctx, idleDuration) }); err != nil {
		return nil, err
	}
	certificate, err := t.timeDownloads(ctx)
	if err == nil {
		err = errors.Join(t.timeSerialEndpoints(ctx, certificate, fetchEvidence), t.timeOrderLists(ctx), t.timeRevocations(ctx), t.timeAccountEndpoints(ctx))
	}
	return t.report, err
}

func newEndpointTimer(ctx context.Context, target Target, workload EndpointWorkload) (_ *endpointTimer, err error) {
	if target.Trust == "" || target.LogURL == "" {
		return nil, errors.New("expected --trust and --log-url, or a flag that supplies them")
	}
	config := &Config{Target: target, Workload: Workload{
		Seed: workload.Seed, Instance: workload.Instance, Accounts: workload.Accounts, AccountKeys: workload.AccountKeys,
		LandmarkFraction: 1, RequestTimeout: sampleRequestTimeout, MaxInFlight: maxConcurrentSamples,
	}}
	t := &endpointTimer{workload: workload, accounts: &accountSet{config: config, keys: testkey.NewFactory()}, meter: newNodeMeter(&target)}
	if workload.Population != "" {
		t.aged = &populationCursor{generatorCount: 1}
		if t.aged.Population, err = ReadPopulation(workload.Population, time.Now()); err != nil {
			return nil, err
		}
	}
	if t.checker, err = newCertificateChecker(config); err != nil {
		return nil, err
	}
	checkpoint, err := t.checker.landmarks.log.FetchCheckpoint(ctx)
	if err != nil {
		return nil, fmt.Errorf("--log-url: %w", err)
	}
	t.report = &EndpointReport{logSize: checkpoint.Size}
	t.subscribers, err = newSubscriberPool(config)
	return t, err
}

// sampleTask is one sample's part of a step. It may send a request through s.
type sampleTask func(ctx context.Context, s *subscriber, index int) error

// runTasks starts task for each index below count, at rate, on pooled connections. It returns the latencies from the scheduled
// starts, or the first error.
func (t *endpointTimer) runTasks(ctx context.Context, count int, rate float64, task sampleTask) ([]time.Duration, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	latencies, start := make([]time.Duration, count), time.Now()
	getSchedule := func(index int) time.Time {
		return start.Add(time.Duration(float64(index) / rate * float64(time.Second)))
	}
	due := make(chan int)
	var workers sync.WaitGroup
	for range min(count, maxConcurrentSamples) {
		workers.Go(func() {
			for index := range due {
				taskCtx, cancelTask := context.WithTimeout(ctx, sampleTimeout)
				s := t.subscribers.acquireSubscriber(ClientHTTP1, false)
				if err := task(taskCtx, s, index); err != nil {
					cancel(err)
				}
				latencies[index] = time.Since(getSchedule(index))
				t.subscribers.releaseSubscriber(s)
				cancelTask()
			}
		})
	}
	for index := 0; index < count && ctx.Err() == nil; index++ {
		if wait := time.Until(getSchedule(index)); wait > 0 {
			_ = timeutil.Sleep(ctx, wait) // The loop ends with ctx.
		}
		due <- index
	}
	close(due)
	workers.Wait()
	return latencies, context.Cause(ctx)
}

// prepareTasks runs a step that is not measured.
func (t *endpointTimer) prepareTasks(ctx context.Context, count int, task sampleTask) error {
	_, err := t.runTasks(ctx, count, t.workload.Rate, task)
	return err
}

// timeEndpoint adds a row to the report. task sends one request.
func (t *endpointTimer) timeEndpoint(ctx context.Context, endpoint string, count int, rate float64, task sampleTask) error {
	row := endpointRow{endpoint: endpoint}
	var taskErr, meterErr error
	row.cores, meterErr = t.meter.measureCores(func() {
		start := time.Now()
		row.latencies, taskErr = t.runTasks(ctx, count, rate, task)
		row.duration = time.Since(start)
	})
	if err := cmp.Or(taskErr, meterErr); err != nil {
		return fmt.Errorf("%s: %w", endpoint, err)
	}
	if count > 0 {
		t.report.rows = append(t.report.rows, row)
	}
	return nil
}

// timeSamples times request for samples that accept returns true for.
func (t *endpointTimer) timeSamples(ctx context.Context, endpoint string, accept func(*AgedSite) bool, request func(context.Context, *subscriber, *endpointSample) error) ([]*endpointSample, error) {
	samples, err := t.takeSamples(accept)
	if err != nil {
		return nil, err
	}
	return samples, t.timeEndpoint(ctx, endpoint, len(samples), t.workload.Rate, func(ctx context.Context, s *subscriber, index int) error {
		return request(ctx, s, samples[index])
	})
}

// downloadStandalone sets sample.standalone. A call of verifyStandalone completes it.
func (s *subscriber) downloadStandalone(ctx context.Context, sample *endpointSample) error {
	download, err := s.DownloadCertificate(ctx, sample.account, sample.urls.Certificate, acme.MediaTypeChain)
	sample.standalone, sample.urls.LandmarkCertificate = slices.Clone(download.PEM), download.OptionalAlternateURL
	return err
}

// verifyStandalone also sets sample.serial, unless the population has determined it.
func (t *endpointTimer) verifyStandalone(sample *endpointSample) (*verify.Result, error) {
	result, err := verifyCertificate(t.checker.standalone, sample.standalone)
	if err == nil {
		if sample.serial = cmp.Or(sample.serial, result.Serial); sample.serial == result.Serial {
			return result, nil
		}
		err = fmt.Errorf("the serial number is %s, expected %s", result.Serial.Describe(), sample.serial.Describe())
	}
	return nil, fmt.Errorf("%w: %s: %w", errWrongResponse, sample.urls.Certificate, err)
}

// timeDownloads verifies the certificates after each measurement, and returns one of them.
func (t *endpointTimer) timeDownloads(ctx context.Context) (certificate *verify.Result, err error) {
	samples, err := t.timeSamples(ctx, "standalone download", nil, func(ctx context.Context, s *subscriber, sample *endpointSample) error {
		return s.downloadStandalone(ctx, sample)
	})
	for index := 0; index < len(samples) && err == nil; index++ {
		certificate, err = t.verifyStandalone(samples[index])
		t.report.indexes = append(t.report.indexes, samples[index].serial.Index())
	}
	if err != nil {
		return nil, err
	}
	samples, err = t.timeSamples(ctx, "landmark download", nil, func(ctx context.Context, s *subscriber, sample *endpointSample) error {
		download, err := s.DownloadCertificate(ctx, sample.account, sample.urls.LandmarkCertificate, acme.MediaTypeChain)
		sample.landmarkRelative = slices.Clone(download.PEM)
		return err
	})
	for _, sample := range samples {
		if err != nil || sample.landmarkRelative == nil {
			continue
		}
		var relative *verify.Result
		t.report.landmarkCount++
		if relative, err = t.checker.landmarks.verifyCertificate(ctx, sample.landmarkRelative); err == nil && (relative.Serial != sample.serial || !relative.LandmarkRelative) {
			err = fmt.Errorf("%w: %s is not the landmark-relative form of %s", errWrongResponse, sample.urls.LandmarkCertificate, sample.serial.Describe())
		}
	}
	return certificate, err
}

// timeSerialEndpoints asks for random entries in the log of certificate.
func (t *endpointTimer) timeSerialEndpoints(ctx context.Context, certificate *verify.Result, fetchEvidence EvidenceFetcher) error {
	sampleSerial := func() mtc.Serial {
		return mtc.NewSerial(certificate.Serial.LogNumber(), rand.Uint64N(t.report.logSize))
	}
	fetchRenewalInfo := func(ctx context.Context, s *subscriber, _ int) error {
		_, err := s.fetchRenewalWindow(ctx, acmeclient.FormatCertificateID(certificate.Certificate.AuthorityKeyId, new(big.Int).SetUint64(uint64(sampleSerial()))))
		return err
	}
	count, rate := cmp.Or(t.workload.RenewalInfoSamples, t.workload.Samples), cmp.Or(t.workload.RenewalInfoRate, t.workload.Rate)
	// A tenth as many requests open the connections that this rate needs.
	if _, err := t.runTasks(ctx, count/10, rate, fetchRenewalInfo); err != nil {
		return fmt.Errorf("renewal information: %w", err)
	}
	if err := t.timeEndpoint(ctx, "renewal information", count, rate, fetchRenewalInfo); err != nil || fetchEvidence == nil {
		return err
	}
	return t.timeEndpoint(ctx, "evidence", t.workload.Samples, t.workload.Rate, func(ctx context.Context, _ *subscriber, _ int) error {
		return fetchEvidence(ctx, sampleSerial())
	})
}

// timeOrderLists reads an order, and the first page of the list of its account.
func (t *endpointTimer) timeOrderLists(ctx context.Context) error {
	_, err := t.timeSamples(ctx, "order", nil, func(ctx context.Context, s *subscriber, sample *endpointSample) error {
		var order acme.Order
		if _, err := s.Post(ctx, sample.account, sample.urls.Order, nil, &order); err != nil || order.Status == acme.StatusValid && order.Certificate == sample.urls.Certificate {
			return err
		}
		return fmt.Errorf("%w: order %s is %s with the certificate %q", errWrongResponse, sample.urls.Order, order.Status, order.Certificate)
	})
	fetchList := func(ctx context.Context, s *subscriber, sample *endpointSample) error {
		var list acme.OrderList
		response, err := s.Post(ctx, sample.account, sample.urls.OrderList, nil, &list)
		if err == nil && !slices.Contains(list.Orders, sample.urls.Order) && !hasNextPage(response) {
			err = fmt.Errorf("%w: %s has %d orders and no further page, and lacks %s", errWrongResponse, sample.urls.OrderList, len(list.Orders), sample.urls.Order)
		}
		return err
	}
	if t.aged == nil {
		_, listErr := t.timeSamples(ctx, "orders list", nil, fetchList)
		return errors.Join(err, listErr)
	}
	_, ownErr := t.timeSamples(ctx, "orders list of one site", func(aged *AgedSite) bool { return aged.Account >= firstOwnAccount }, fetchList)
	_, sharedErr := t.timeSamples(ctx, "orders list of a provider", func(aged *AgedSite) bool { return aged.Account < firstOwnAccount }, fetchList)
	return errors.Join(err, ownErr, sharedErr)
}

// timeRevocations has to download the certificates first, which leaves their records in the server's caches.
func (t *endpointTimer) timeRevocations(ctx context.Context) error {
	samples, err := t.takeSamples(nil)
	if err != nil {
		return err
	}
	requests := make([]acme.RevocationRequest, len(samples))
	if err := t.prepareTasks(ctx, len(samples), func(ctx context.Context, s *subscriber, index int) error {
		if err := s.downloadStandalone(ctx, samples[index]); err != nil {
			return err
		}
		result, err := t.verifyStandalone(samples[index])
		if err == nil {
			requests[index].Certificate = base64.RawURLEncoding.EncodeToString(result.Certificate.Raw)
		}
		return err
	}); err != nil {
		return err
	}
	return t.timeEndpoint(ctx, "revocation", len(samples), t.workload.Rate, func(ctx context.Context, s *subscriber, index int) error {
		_, err := s.Post(ctx, samples[index].account, s.Directory.RevokeCert, requests[index], nil)
		if hasProblemType(err, acme.AlreadyRevoked) { // by an earlier run
			return nil
		}
		return err
	})
}

// timeAccountEndpoints changes new accounts, so that those with certificates stay usable.
func (t *endpointTimer) timeAccountEndpoints(ctx context.Context) error {
	source := &accountSet{keys: t.accounts.keys, config: &Config{Workload: Workload{Seed: rand.Uint64(), AccountKeys: t.workload.AccountKeys}}}
	count, rate := t.workload.Samples, t.workload.Rate
	accounts := make([]*acmeclient.Account, count)
	err := t.timeEndpoint(ctx, "new account", count, rate, func(ctx context.Context, s *subscriber, index int) (err error) {
		accounts[index], err = source.registerAccount(ctx, s, uint32(index))
		return err
	})
	if err == nil {
		err = t.timeEndpoint(ctx, "account update", count, rate, func(ctx context.Context, s *subscriber, index int) error {
			request, updated := acme.AccountRequest{Contact: []string{"mailto:operator@example.test"}}, acme.Account{}
			if _, err := s.Post(ctx, accounts[index], accounts[index].URL, request, &updated); err != nil || slices.Equal(updated.Contact, request.Contact) {
				return err
			}
			return fmt.Errorf("%w: contact is %q, expected %q", errWrongResponse, updated.Contact, request.Contact)
		})
	}
	if err != nil {
		return err
	}
	return t.timeEndpoint(ctx, "key change", count, rate, func(ctx context.Context, s *subscriber, index int) error {
		next, err := source.deriveAccount(uint32(count + index))
		if err != nil {
			return err
		}
		return s.ChangeKey(ctx, accounts[index], next)
	})
}
