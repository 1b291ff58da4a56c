package frontend

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/raftgroup"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard"
	"heliotrope.example/mtca/internal/testutil"
)

// startShard starts a shard of one replica in memory.
func startShard(t *testing.T, number uint16, sequencer rpc.Caller) rpc.Caller {
	loop, mux, started := eventloop.New(), rpc.NewMux(), make(chan error)
	var replica *shard.Shard
	loop.Post(func() {
		var err error
		replica, err = shard.Start(shard.Config{
			Raft:   raftgroup.Config{Loop: loop, FS: vfs.NewMem(), Directory: "raft", Group: "shard", ID: 1, Mux: mux, Logger: slog.New(slog.DiscardHandler)},
			Number: number, Sequencers: []shard.Sequencer{{Caller: sequencer}}, IssuanceRetention: shardapi.OrderRetention,
		})
		started <- err
	})
	testutil.RequireNoError(t, <-started)
	t.Cleanup(func() {
		stopped := make(chan struct{})
		loop.Post(func() {
			replica.Replica().Stop()
			close(stopped)
		})
		<-stopped
		loop.Stop()
	})
	caller := rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend}
	testutil.WaitUntil(t, time.Minute, func() error {
		_, err := shardapi.GetAccount.Call(caller, &shardapi.AccountRequest{}, time.Second)
		return err
	})
	return caller
}

// interceptor is a connection whose next call of a method a test can replace.
type interceptor struct {
	rpc.Caller
	hooks sync.Map // method ID -> callHook
}

// A callHook returns the result of a call. forward sends the request, and may be called repeatedly.
type callHook func(forward func() ([]byte, error)) ([]byte, error)

func (i *interceptor) interceptOnce(method uint16, hook callHook) { i.hooks.Store(method, hook) }

func (i *interceptor) Send(method uint16, request []byte, timeout time.Duration, done func([]byte, error)) {
	hook, found := i.hooks.LoadAndDelete(method)
	if !found {
		i.Caller.Send(method, request, timeout, done)
		return
	}
	go func() {
		done(hook.(callHook)(func() (reply []byte, err error) {
			finished := make(chan struct{})
			i.Caller.Send(method, append([]byte(nil), request...), timeout, func(result []byte, callError error) {
				reply, err = result, callError
				close(finished)
			})
			<-finished
			return reply, err
		}))
	}()
}

// testNode is a frontend with a client, and with its own connections to the shards.
type testNode struct {
	*Frontend
	t      *testing.T
	client *acmeclient.Client
	shards []*interceptor
}

// startNodes starts two frontends that share shardCount shards, and applies changes to their settings.
func startNodes(t *testing.T, shardCount int, changes ...func(*Settings)) (first, second *testNode) {
	return startConfiguredNodes(t, shardCount, func(*Config, []rpc.Caller) {}, changes...)
}

// startConfiguredNodes is startNodes, and calls configure with the configuration of each frontend and the shards.
func startConfiguredNodes(t *testing.T, shardCount int, configure func(*Config, []rpc.Caller), changes ...func(*Settings)) (first, second *testNode) {
	t.Parallel()
	return startConnectedNodes(t, shardCount, configure, changes...)
}

// runInVirtualTime runs test in a synctest bubble with the nodes of startNodes, so that no deadline depends on the machine's load.
func runInVirtualTime(t *testing.T, shardCount int, test func(t *testing.T, first, second *testNode), changes ...func(*Settings)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // The jobs and timers end.
		first, second := startConnectedNodes(t, shardCount, func(*Config, []rpc.Caller) {}, changes...)
		test(t, first, second)
	})
}

func startConnectedNodes(t *testing.T, shardCount int, configure func(*Config, []rpc.Caller), changes ...func(*Settings)) (first, second *testNode) {
	sequencer := newFakeSequencer()
	nodes, shards, frontends := make([]*testNode, 2), make([]rpc.Caller, shardCount), make([]rpc.Caller, 2)
	for number := range shards {
		shards[number] = startShard(t, uint16(number), rpc.LocalCaller{Mux: sequencer, Role: rpc.RoleShard})
	}
	for number := range nodes {
		frontend := newNumberedFrontend(t, shards[0], uint16(number), func(config *Config) { configure(config, shards) })
		nodes[number] = &testNode{Frontend: frontend, t: t, client: &acmeclient.Client{Transport: directTransport{frontend}}}
		frontends[number] = rpc.LocalCaller{Mux: frontend.config.Mux, Role: rpc.RoleFrontend}
	}
	for _, node := range nodes {
		node.changeSettings(func(settings *Settings) {
			settings.Shards, settings.AccountShardCount, settings.OrderShardCount, settings.Frontends = nil, shardCount, shardCount, frontends
			settings.CAs[0].Sequencer = rpc.LocalCaller{Mux: sequencer, Role: rpc.RoleFrontend}
			settings.CAs[0].Readers = settings.CAs[0].Sequencer
			for _, caller := range shards {
				connection := &interceptor{Caller: caller}
				node.shards, settings.Shards = append(node.shards, connection), append(settings.Shards, connection)
			}
			for _, change := range changes {
				change(settings)
			}
		})
		testutil.RequireNoError(t, node.client.FetchDirectory(t.Context(), testBaseURL+pathDirectory))
	}
	return nodes[0], nodes[1]
}

func (n *testNode) changeSettings(change func(*Settings)) {
	settings := n.view.Load().Settings
	settings.CAs = slices.Clone(settings.CAs)
	change(&settings)
	testutil.RequireNoError(n.t, n.Reload(settings))
}

func (f *Frontend) getFirstIssuer() *cluster.Issuer { return &f.view.Load().Issuers[0] }

func generateKey() *ecdsa.PrivateKey {
	return testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
}

func (n *testNode) registerAccount(key *ecdsa.PrivateKey) *acmeclient.Account {
	n.t.Helper()
	owner := testutil.Must(acmeclient.NewAccount(key))
	_, err := n.client.Register(n.t.Context(), owner, acme.AccountRequest{})
	testutil.RequireNoError(n.t, err)
	return owner
}

// post may be called from any goroutine.
func (n *testNode) post(owner *acmeclient.Account, url string, payload, result any) error {
	client := acmeclient.Client{Transport: n.client.Transport, Directory: n.client.Directory}
	_, err := client.Post(context.Background(), owner, url, payload, result)
	return err
}

func checkProblem(t *testing.T, err error, expected acme.ProblemType) {
	t.Helper()
	if problem, ok := errors.AsType[*acme.Problem](err); !ok || problem.Type != expected {
		t.Fatalf("error is %v, expected a problem of type %s", err, expected)
	}
}
