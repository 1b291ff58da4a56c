package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	acmefrontend "heliotrope.example/mtca/internal/frontend"
	"heliotrope.example/mtca/mtc"
)

// maxSelectionAttempts bounds the search of one sample for a valid order.
const maxSelectionAttempts = 64

// endpointSample is a valid order. For one of an earlier load, the standalone download sets serial and the URL of the other form.
type endpointSample struct {
	account *acmeclient.Account
	urls    acmefrontend.ResourceURLs
	serial  mtc.Serial
	// These are PEM, and nil before their download.
	standalone, landmarkRelative []byte
}

// prepareSamples fetches the directory and, without a population, finds the orders of an earlier load.
func (t *endpointTimer) prepareSamples(ctx context.Context) error {
	err := t.prepareTasks(ctx, 1, func(ctx context.Context, s *subscriber, _ int) error {
		err := s.FetchDirectory(ctx, t.accounts.config.Directory)
		t.subscribers.directory = s.Directory
		return err
	})
	if err != nil || t.aged != nil {
		return err
	}
	t.listedSamples = make([]*endpointSample, t.workload.Samples)
	var selectedURLs sync.Map // of orders, because a certificate can be revoked only once
	return t.prepareTasks(ctx, len(t.listedSamples), func(ctx context.Context, s *subscriber, index int) (err error) {
		t.listedSamples[index], err = t.findListedSample(ctx, s, &selectedURLs)
		return err
	})
}

// takeSamples returns the samples of one endpoint. Those of a population are sites that no request has named, and for which
// accept, unless it is nil, returns true.
func (t *endpointTimer) takeSamples(accept func(*AgedSite) bool) ([]*endpointSample, error) {
	samples := t.listedSamples
	for len(samples) < t.workload.Samples {
		aged, found := t.aged.takeSite()
		if !found {
			return nil, fmt.Errorf("--population has only %d certificates, which is too few for --samples %d", t.aged.Size, t.workload.Samples)
		}
		if accept != nil && !accept(&aged) {
			continue
		}
		account, err := t.aged.DeriveAccount(t.accounts.keys, aged.Account)
		if err != nil {
			return nil, err
		}
		urls := acmefrontend.FormatResourceURLs(t.accounts.config.Directory, account.ID, t.aged.DeriveOrderID(&aged, account.ID, aged.ListIdentifiers()[0]))
		account.URL = urls.Account
		samples = append(samples, &endpointSample{account: account.Account, urls: urls, serial: aged.Serial})
	}
	return samples, nil
}

// findListedSample returns a random valid order that is not in selectedURLs. Most accounts have few orders, made at any time of the load.
func (t *endpointTimer) findListedSample(ctx context.Context, s *subscriber, selectedURLs *sync.Map) (*endpointSample, error) {
	number := rand.Uint32N(uint32(t.workload.Accounts))
	for range maxSelectionAttempts {
		sample, urls, err := t.listOrders(ctx, s, number)
		if err != nil {
			return nil, err
		}
		rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
		if index := slices.IndexFunc(urls, func(url string) bool {
			_, wasSelected := selectedURLs.LoadOrStore(url, true)
			return !wasSelected
		}); index >= 0 {
			var order acme.Order
			_, err := s.Post(ctx, sample.account, urls[index], nil, &order)
			if sample.urls.Order, sample.urls.Certificate = urls[index], order.Certificate; err != nil || order.Status == acme.StatusValid {
				return sample, err
			}
		}
		number /= 2 // A lower number has more orders.
	}
	return nil, errors.New("the accounts have no more valid orders; expected --population, or the account flags of an earlier load")
}

// listOrders returns a sample without an order, and the first page of its account's orders. That is empty if the account does not exist.
func (t *endpointTimer) listOrders(ctx context.Context, s *subscriber, number uint32) (*endpointSample, []string, error) {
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
	_, err = s.Post(ctx, account, object.Orders, nil, &list)
	return &endpointSample{account: account, urls: acmefrontend.ResourceURLs{OrderList: object.Orders}}, list.Orders, err
}

func hasNextPage(response *acmeclient.Response) bool {
	return slices.ContainsFunc(response.Links, func(link string) bool { return strings.Contains(link, `rel="next"`) })
}

func hasProblemType(err error, problemType acme.ProblemType) bool {
	problem, isProblem := errors.AsType[*acme.Problem](err)
	return isProblem && problem.Type == problemType
}
