package frontend

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/internal/frontend/routing"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

const isolationCheckInterval, isolationProbeTimeout = 250 * time.Millisecond, time.Second

// IsReady reports whether the frontend has reached a reader and loaded the blocked keys.
func (f *Frontend) IsReady() bool { return f.blockedKeys.GetConfirmationTime() != nil }

// CheckBlockedKeys returns an error unless the frontend's copy of the blocked keys is at most blockedkeys.MaxAge old.
func (f *Frontend) CheckBlockedKeys() error { return f.blockedKeys.CheckAge() }

// IsSuspended reports whether Suspend is in effect.
func (f *Frontend) IsSuspended() bool { return f.view.Load().IsSuspended }

// CheckShares returns an error if a part of the names has no active CA on this frontend.
func (f *Frontend) CheckShares() error {
	missingShare := cluster.TotalShare
	for _, ca := range f.view.Load().ListIssuingCAs() {
		missingShare -= ca.Share
	}
	if missingShare > 0 {
		return fmt.Errorf(`%d%% of the names belong to a CA that is not active on this frontend; reload it, or run "mtca admin set-shares"`, missingShare)
	}
	return nil
}

// CheckAccountShards returns an error if every shard that stores accounts is down for this frontend.
func (f *Frontend) CheckAccountShards() error {
	settings := f.view.Load()
	if slices.ContainsFunc(settings.Routes[:settings.AccountShardCount], func(route *routing.Route) bool { return !route.IsDown() }) {
		return nil
	}
	return errors.New("no shard that stores accounts responds")
}

// ListIssuingCAs returns the active CAs that have a share.
func (f *Frontend) ListIssuingCAs() (ids []mtc.TrustAnchorID) {
	for _, ca := range f.view.Load().ListIssuingCAs() {
		ids = append(ids, ca.ID)
	}
	return ids
}

// InspectShards returns a warning for each shard in use that this frontend does not reach itself, and for other relayed calls. isIsolated means that it
// reaches none of them, and none of the other frontends.
func (f *Frontend) InspectShards() (warnings []string, isIsolated bool) {
	for number, route := range f.view.Load().Routes {
		switch {
		case f.view.IsUnusedStandby(uint16(number)):
		case route.IsDown():
			warnings = append(warnings, fmt.Sprint("no answer from shard-", number+1))
		case route.IsRelayed():
			warnings = append(warnings, fmt.Sprint("another frontend relays the calls to shard-", number+1))
		}
	}
	for index, ca := range f.view.Load().Issuers {
		var suffix string
		if index > 0 {
			suffix = " of CA " + ca.ID.String()
		}
		if ca.IsActive() && ca.Routes.Readers.IsRelayed() {
			warnings = append(warnings, "another frontend relays the calls to the readers"+suffix)
		}
		if ca.IsActive() && ca.Routes.Sequencer.IsRelayed() {
			warnings = append(warnings, "another frontend relays the calls to the sequencer"+suffix)
		}
	}
	return warnings, f.isIsolated.Load()
}

// monitorIsolation maintains f.isIsolated until Close. It calls other frontends only while all shards are down.
func (f *Frontend) monitorIsolation() {
	for timeutil.Sleep(f.ctx, isolationCheckInterval) == nil {
		settings := f.view.Load()
		hasShard := slices.ContainsFunc(settings.Routes, func(route *routing.Route) bool { return !route.IsDown() })
		f.isIsolated.Store(!hasShard && len(settings.Frontends) > 1 && !f.canReachOtherFrontend(settings))
	}
}

func (f *Frontend) canReachOtherFrontend(settings *cluster.Snapshot) bool {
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
