package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/sim/testkey"
)

// plannedOrder is one arrival and, once it runs, its progress.
type plannedOrder struct {
	scheduled time.Time
	subscription
	keyType       testkey.Type
	clientType    ClientType
	usesDNS01     bool
	flood         bool
	fetchLandmark bool
	willBeRenewed bool
	isSetup       bool // no latency is promised, because the setup saturates the server
	isUnprepared  bool // the stock was missing its account or the certificate to renew

	names         []string
	account       *acmeclient.Account
	state         *acmeclient.Order // nil until the server acknowledges the order
	reused        bool              // the order was ready when created
	paused        time.Duration     // what the client slept whatever the server said
	phases        phaseTimes
	resetTime     time.Time // as in subscriber
	publicKeyInfo []byte
	issued        issuedCertificate
	alternateURL  string
	record        history.Order // complete only if a history is being written
}

// planOrder samples an order for a new site.
func (g *Generator) planOrder(random *rand.Rand, account uint32, defect siteDefect) *plannedOrder {
	nameCount, _ := strconv.Atoi(g.config.NameCounts.Choose(random)) // Workload.Check parsed it.
	return &plannedOrder{
		subscription: subscription{site: newSite(account, g.config.HTTP01Listen.Addr(), defect), nameCount: nameCount, lastFrontend: noFrontend},
		keyType:      g.config.CertificateKeys.Choose(random),
		clientType:   g.config.Clients.Choose(random),
	}
}

// runOrder performs a scheduled order and counts its result.
func (g *Generator) runOrder(ctx context.Context, order *plannedOrder) {
	err := g.performOrder(ctx, order, g.config.Retry, func(err error) {
		g.recordResult(order, classifyError(err, order.site.mustFail()), err)
	})
	if err == nil && order.fetchLandmark {
		g.startLandmarkFetch(order)
	}
}

// performOrder obtains a certificate within the order timeout, and passes the result to the history and to count. The
// requests that a client sends once it has its certificate follow.
func (g *Generator) performOrder(ctx context.Context, order *plannedOrder, retry bool, count func(error)) error {
	timeout := g.config.OrderTimeout
	if order.site.defect == defectHang {
		timeout += hangResultTime
	}
	orderCtx, cancel := context.WithDeadline(ctx, order.scheduled.Add(timeout))
	defer cancel()
	s := g.subscribers.acquireSubscriberAvoiding(order.clientType, retry, order.lastFrontend)
	defer g.subscribers.releaseSubscriber(s)
	err := g.obtainCertificate(orderCtx, s, order)
	order.resetTime = s.resetTime
	count(err)
	if err == nil && (s.profile.checksNewCertificate || order.willBeRenewed) {
		ctx, cancel := context.WithTimeout(ctx, g.config.OrderTimeout)
		defer cancel()
		if s.profile.checksNewCertificate {
			g.checkRenewalInfo(ctx, s, order.issued)
		}
		if order.willBeRenewed {
			start := time.Now()
			g.statistics.recordRequest(&g.statistics.report.Retentions, start, g.retainForRenewal(ctx, s, order))
		}
	}
	return err
}

// obtainCertificate writes its result to the history.
func (g *Generator) obtainCertificate(ctx context.Context, s *subscriber, order *plannedOrder) (err error) {
	if g.config.History != nil {
		defer func() { g.recordOrder(order, err) }()
	}
	if order.site.account >= firstOwnAccount {
		defer g.accounts.inUse.Delete(order.site.account)
	}
	if err := g.prepareOrder(ctx, s, order); err != nil {
		return err
	}
	if order.site.mustFail() {
		return fmt.Errorf("%w: order %s is authorized despite a wrong challenge response", errWrongResponse, order.state.URL)
	}
	order.startPhase(phaseFinalize)
	var csr []byte
	if strings.HasPrefix(string(order.keyType), "mldsa") {
		g.largeStacks.Run(func() { csr, err = g.createCSR(order) })
	} else {
		csr, err = g.createCSR(order)
	}
	if err != nil {
		return err
	}
	order.record.Step, order.record.FinalizeSent = history.StepFinalize, order.measureElapsed()
	if err := s.finalizeOrder(ctx, order, csr); err != nil {
		return err
	}
	order.record.Step = history.StepDownload
	order.startPhase(phaseDownload)
	download, err := s.DownloadCertificate(ctx, order.account, order.state.Certificate, acme.MediaTypeChain)
	if err != nil {
		return err
	}
	order.record.Step, order.alternateURL = history.StepVerify, download.OptionalAlternateURL
	g.largeStacks.Run(func() { err = g.acceptCertificate(order, download.PEM) })
	return err
}

// prepareOrder takes order to the status ready.
func (g *Generator) prepareOrder(ctx context.Context, s *subscriber, order *plannedOrder) (err error) {
	order.names = order.site.listNames(order.nameCount)
	order.record.Step = history.StepRegister
	order.startPhase(phaseAccount)
	if !s.profile.isPooled {
		if err := s.FetchDirectory(ctx, g.config.Directory); err != nil {
			return err
		}
	}
	if order.site.account >= firstOwnAccount {
		order.account, err = g.accounts.openOwnAccount(ctx, s, order.site.account, order.accountURL)
	} else if order.account == nil {
		order.account, err = g.accounts.ensureAccount(ctx, s, order.site.account)
	}
	if err != nil {
		return err
	}
	order.record.Step = history.StepCreate
	order.startPhase(phaseNewOrder)
	if order.replaced.id == "" {
		order.state, err = s.CreateOrder(ctx, order.account, makeOrderRequest(order.names))
	} else {
		err = g.createRenewalOrder(ctx, s, order)
	}
	if err != nil {
		return err
	}
	order.record.Step, order.record.Acknowledged = history.StepAuthorize, order.measureElapsed()
	order.startPhase(phaseAuthorize)
	order.reused = order.state.Status == acme.StatusReady
	if order.state.Status != acme.StatusPending {
		return nil
	}
	return g.authorizeOrder(ctx, s, order)
}

func makeOrderRequest(names []string) acme.OrderRequest {
	identifiers := make([]acme.Identifier, len(names))
	for index, name := range names {
		identifiers[index] = acme.Identifier{Type: acme.IdentifierDNS, Value: name}
	}
	return acme.OrderRequest{Identifiers: identifiers}
}

// createCSR makes a new certificate key for order.
func (g *Generator) createCSR(order *plannedOrder) (csr []byte, err error) {
	key, err := g.accounts.keys.GenerateKey(order.keyType)
	if err != nil {
		return nil, err
	}
	csr, order.publicKeyInfo, err = testkey.CreateCSR(key, order.names)
	return csr, err
}

func (o *plannedOrder) measureElapsed() history.Microseconds {
	return history.Microseconds(time.Since(o.scheduled).Microseconds())
}

// recordOrder writes a finished order to the history.
func (g *Generator) recordOrder(order *plannedOrder, err error) {
	record := &order.record
	record.Account, record.MustFail, record.Flood = uint64(order.site.account), order.site.mustFail(), order.flood || order.isSetup
	record.Scheduled, record.Finished = g.config.History.ConvertTime(order.scheduled), order.measureElapsed()
	record.Names = history.ComputeDigest(strings.Join(order.names, ","))
	record.Status, record.Problem = describeError(err)
	_, record.Invalid = errors.AsType[*acmeclient.InvalidError](err)
	if order.publicKeyInfo != nil {
		record.Key = history.ComputeDigest(order.publicKeyInfo)
	}
	if order.state != nil {
		record.URL = history.ComputeDigest(order.state.URL)
	}
	g.config.History.Write(history.Record{Order: record})
	if order.state != nil {
		g.acknowledged.addOrder(acknowledgedOrder{accountNumber: order.site.account, account: order.account, url: order.state.URL})
	}
}

// describeError returns the Status and Problem of a history.Call that ended with err.
func describeError(err error) (status int, problemType string) {
	problem, isProblem := errors.AsType[*acme.Problem](err)
	if invalid, isInvalid := errors.AsType[*acmeclient.InvalidError](err); isInvalid {
		status, problem = http.StatusOK, invalid.Problem
	} else if isProblem {
		status = problem.Status
	} else if err == nil || errors.Is(err, errWrongResponse) {
		status = http.StatusOK
	}
	if problem != nil {
		problemType = string(problem.Type[strings.LastIndexByte(string(problem.Type), ':')+1:])
	}
	return status, problemType
}

// describeCall returns a call that ends now.
func describeCall(writer *history.Writer, start history.Time, err error) history.Call {
	call := history.Call{Start: start, End: writer.Now()}
	call.Status, call.Problem = describeError(err)
	return call
}
