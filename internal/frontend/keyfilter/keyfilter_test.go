package keyfilter

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/shard/shardapi"
)

func TestFilterMatchesEveryKeyUntilItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const first, second, later, other = 1, 2, 3, 4
		mux, replies := rpc.NewMux(), make(chan func(*shardapi.KeyHashesReply, error), 1)
		var latest shardapi.KeyHashesRequest
		shardapi.ListKeyHashes.Handle(mux, func(request *shardapi.KeyHashesRequest, reply func(*shardapi.KeyHashesReply, error)) {
			latest = *request
			replies <- reply
		})
		filter := New(1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go filter.Follow(ctx, func() rpc.Caller { return rpc.LocalCaller{Mux: mux, Role: rpc.RoleFrontend} }, slog.New(slog.DiscardHandler))
		for index, step := range []struct {
			page         *shardapi.KeyHashesReply
			err          error
			matchesOther bool
			expectedNext shardapi.KeyHashesRequest
		}{
			{&shardapi.KeyHashesReply{Hashes: []shardapi.KeyHash{first}, Epoch: 7, Next: 1}, nil, true, shardapi.KeyHashesRequest{Epoch: 7, Start: 1}},
			{nil, rpc.ErrUnavailable, true, shardapi.KeyHashesRequest{Epoch: 7, Start: 1}},
			{&shardapi.KeyHashesReply{Hashes: []shardapi.KeyHash{second}, Next: 2, Complete: true}, nil, false, shardapi.KeyHashesRequest{Start: 2, Wait: true}},
			{&shardapi.KeyHashesReply{Hashes: []shardapi.KeyHash{later}, Next: 3, Complete: true}, nil, false, shardapi.KeyHashesRequest{Start: 3, Wait: true}},
		} {
			(<-replies)(step.page, step.err)
			time.Sleep(pollInterval)
			synctest.Wait()
			if filter.Matches(other) != step.matchesOther || latest != step.expectedNext {
				t.Errorf("step %d: another key matches: %v; next request %+v", index, filter.Matches(other), latest)
			}
		}
		if !filter.Matches(first) || !filter.Matches(second) || !filter.Matches(later) {
			t.Error("a listed key does not match")
		}
	})
}

// BenchmarkMatches also reports the share of other keys that match a filter of 40 million.
func BenchmarkMatches(b *testing.B) {
	filter, random := New(0), rand.New(rand.NewPCG(1, 2))
	for range 40_000_000 {
		filter.Add(shardapi.KeyHash(random.Uint64()))
	}
	matchCount := 0
	for b.Loop() {
		if filter.Matches(shardapi.KeyHash(random.Uint64())) {
			matchCount++
		}
	}
	b.ReportMetric(100*float64(matchCount)/float64(b.N), "%matches")
}
