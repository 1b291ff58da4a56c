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
				return func() error { return node.post(owner, url, struct{}{}, nil) }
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
