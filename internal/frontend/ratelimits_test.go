package frontend

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/frontend/quota"
	"heliotrope.example/mtca/internal/shard/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/validation"
)

func TestConcurrentRequestsDoNotPassALimit(t *testing.T) {
	const requestCount, limitCount = 6, 2
	// prepare returns a request that counts against the limit.
	type prepare func(node *testNode, owner *acmeclient.Account, index int) func() error
	finalizeNames := func(formatName func(int) string) prepare {
		return func(node *testNode, owner *acmeclient.Account, index int) func() error {
			order := node.prepareOrder(owner, formatName(index))
			return func() error { return node.finalize(owner, order, generateKey()) }
		}
	}
	for kind, test := range map[quota.Kind]struct {
		selectLimit func(*quota.Limits) *quota.Limit
		prepare     prepare
	}{
		quota.AccountsPerAddress: {
			func(l *quota.Limits) *quota.Limit { return &l.AccountsPerAddress },
			func(node *testNode, _ *acmeclient.Account, _ int) func() error {
				return func() error {
					return node.post(testutil.Must(acmeclient.NewAccount(generateKey())), testBaseURL+pathNewAccount, struct{}{}, nil)
				}
			},
		},
		quota.OrdersPerAccount: {
			func(l *quota.Limits) *quota.Limit { return &l.OrdersPerAccount },
			func(node *testNode, owner *acmeclient.Account, _ int) func() error {
				return func() error { return node.postOrder(owner, newOrderRequest("a.test")) }
			},
		},
		quota.CertificatesPerDomain: {
			func(l *quota.Limits) *quota.Limit { return &l.CertificatesPerDomain },
			finalizeNames(func(index int) string { return fmt.Sprint("a", index, ".site.test") }),
		},
		quota.CertificatesPerNameSet: {
			func(l *quota.Limits) *quota.Limit { return &l.CertificatesPerNameSet },
			finalizeNames(func(int) string { return "a.test" }),
		},
		quota.FailedValidations: {
			func(l *quota.Limits) *quota.Limit { return &l.FailedValidations },
			func(node *testNode, owner *acmeclient.Account, _ int) func() error {
				node.config.Validator = scriptedValidator{validate: func(validation.Request) *acme.Problem {
					time.Sleep(100 * time.Millisecond)
					return acme.NewProblem(acme.Unauthorized, "wrong key authorization")
				}}
				url := node.findChallenge(owner, node.createOrder(owner, newOrderRequest("a.test")).Authorizations[0], acme.ChallengeHTTP01).URL
				return func() error {
					var challenge acme.Challenge
					if err := node.post(owner, url, struct{}{}, &challenge); err != nil || challenge.Status == acme.StatusInvalid {
						return err
					}
					return fmt.Errorf("the challenge is %s, so it was not tried", challenge.Status)
				}
			},
		},
	} {
		t.Run(string(kind), func(t *testing.T) {
			first, second := startNodes(t, 1)
			nodes, owner := []*testNode{first, second}, first.registerAccount(generateKey())
			var requests []func() error
			for index := range requestCount {
				requests = append(requests, test.prepare(nodes[index%2], owner, index))
			}
			for _, node := range nodes {
				node.changeSettings(func(settings *Settings) {
					*test.selectLimit(&settings.Limits) = quota.Limit{Count: limitCount, PeriodHours: 24}
				})
			}
			var acceptedCount atomic.Int32
			var running sync.WaitGroup
			for _, request := range requests {
				running.Go(func() {
					if request() == nil {
						acceptedCount.Add(1)
					}
				})
			}
			running.Wait()
			if count := acceptedCount.Load(); count != limitCount {
				t.Errorf("%d of %d requests were accepted, expected %d", count, requestCount, limitCount)
			}
		})
	}
}

func TestChallengeIsProcessingWhileOthersHoldItsAllowance(t *testing.T) {
	node := startLoneNode(t, 1, func(limits *quota.Limits) { limits.FailedValidations = quota.Limit{Count: 1, PeriodHours: 1} })
	owner := node.registerAccount(generateKey())
	order := node.createOrder(owner, newOrderRequest("a.test"))
	url := node.findChallenge(owner, order.Authorizations[0], acme.ChallengeHTTP01).URL
	other, _ := node.limiter.Reserve([]quota.Demand{{Kind: quota.FailedValidations, Subject: quota.FormatValidation(owner.URL, order.Identifiers[0])}}, responseTimeout)
	var challenge acme.Challenge
	if err := node.post(owner, url, struct{}{}, &challenge); err != nil || challenge.Status != acme.StatusProcessing {
		t.Fatalf("the challenge is %q with the error %v, expected processing", challenge.Status, err)
	}
	other.Settle(false)
	testutil.WaitUntil(t, time.Minute, func() error {
		if err := node.post(owner, url, nil, &challenge); err != nil || challenge.Status == acme.StatusValid {
			return err
		}
		return fmt.Errorf("the challenge is %s", challenge.Status)
	})
}

func TestRetryOfTheLastPermittedRegistrationFindsItsAccount(t *testing.T) {
	first, second := startNodes(t, 1, func(settings *Settings) { settings.Limits.AccountsPerAddress = quota.Limit{Count: 1, PeriodHours: 3} })
	owner := testutil.Must(acmeclient.NewAccount(generateKey()))
	first.shards[0].interceptOnce(shardapi.GetKeyClaim.ID(), func(forward func() ([]byte, error)) ([]byte, error) {
		reply, err := forward()
		if _, err := second.client.Register(t.Context(), new(*owner), acme.AccountRequest{}); err != nil {
			t.Error(err)
		}
		return reply, err
	})
	if isCreated, err := first.client.Register(t.Context(), owner, acme.AccountRequest{}); err != nil || isCreated {
		t.Errorf("created: %t, error %v; expected the existing account", isCreated, err)
	}
	_, err := first.client.Register(t.Context(), testutil.Must(acmeclient.NewAccount(generateKey())), acme.AccountRequest{})
	checkProblem(t, err, acme.RateLimited)
}
