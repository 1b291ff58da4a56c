package frontend

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/timeutil"
)

const isolationCheckInterval, isolationProbeTimeout = 250 * time.Millisecond, time.Second

// monitorIsolation maintains f.isIsolated until Close. It calls other frontends only while all shards are down.
func (f *Frontend) monitorIsolation() {
	for timeutil.Sleep(f.ctx, isolationCheckInterval) == nil {
		settings := f.settings.Load()
		hasShard := slices.ContainsFunc(settings.routes, func(route *routing.Route) bool { return !route.IsDown() })
		f.isIsolated.Store(!hasShard && len(settings.Frontends) > 1 && !f.canReachOtherFrontend(settings))
	}
}

func (f *Frontend) canReachOtherFrontend(settings *activeSettings) bool {
	number := int(f.config.Number)
	others := slices.Concat(settings.Frontends[:number], settings.Frontends[number+1:])
	results := make(chan error, len(others))
	for _, other := range others { // The zero nonce is never valid, so the call has no effect.
		redeemNonce.Go(other, new(redeemRequest), isolationProbeTimeout, func(_ *redeemReply, err error) { results <- err })
	}
	for range others {
		if <-results == nil {
			return true
		}
	}
	return false
}
