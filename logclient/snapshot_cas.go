package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"heliotrope.example/mtca/verify"
)

// reserveProbeTimeout bounds the wait for a reserve CA, whose URL may lead nowhere.
const reserveProbeTimeout = 5 * time.Second

// UpdateSnapshot returns a snapshot with the active landmarks and all revocations of every CA of
// policy. previous may be nil, and is not modified. The client must read from the first
// CA, because mirrors serve no landmarks. Each further CA is read at the prefix URL in its certificate.
//
// A landmark is accepted only if the revocation list has it, its subtrees belong to a checkpoint that the CA
// and a quorum of mirrors signed, and that checkpoint extends previous. If the
// client's URL ends in its log number, the CA's other logs are updated too. The
// CA must have signed the revocation list, which must be current and not older than that of previous.
//
// A reserve CA is left out until it serves a checkpoint. If only some CAs fail, the result is both an error and a snapshot,
// which keeps their previous parts, so that one CA's outage withholds no revocation of another.
func (c *Client) UpdateSnapshot(ctx context.Context, policy *verify.Policy, previous *verify.Snapshot, options SnapshotOptions) (*verify.Snapshot, error) {
	previousParts, err := previous.SplitByCA(policy)
	if err != nil {
		return nil, fmt.Errorf("the previous %w", err)
	}
	cas := policy.ListCAs()
	if len(cas) == 1 {
		return c.updateCA(ctx, policy, previousParts[0], options)
	}
	var parts []*verify.Snapshot
	var failures error
	hasUpdate := false
	for i, ca := range cas {
		var part *verify.Snapshot
		if i == 0 {
			part, err = c.updateCA(ctx, ca, previousParts[i], options)
		} else {
			part, err = c.updateFurtherCA(ctx, ca, previousParts[i], options)
		}
		hasUpdate = hasUpdate || part != nil
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("CA %v: %w", ca.CA().ID, err))
		}
		if part = cmp.Or(part, previousParts[i]); part.CAID != "" {
			parts = append(parts, part)
		}
	}
	if !hasUpdate {
		return nil, failures
	}
	joined := *parts[0]
	joined.FurtherCAs = parts[1:]
	return &joined, failures
}

// updateFurtherCA returns neither a snapshot nor an error for a reserve CA that is not in use.
func (c *Client) updateFurtherCA(ctx context.Context, policy *verify.Policy, previous *verify.Snapshot, options SnapshotOptions) (*verify.Snapshot, error) {
	ca, logNumber := policy.CA(), policy.CA().MinSerial.LogNumber()
	if len(ca.PrefixURLs) == 0 {
		return nil, errors.New("the CA certificate has no prefix URL")
	}
	if len(previous.Logs) > 0 {
		logNumber = previous.Logs[len(previous.Logs)-1].LogNumber
	}
	client, err := New(fmt.Sprintf("%s/%d", ca.PrefixURLs[0], logNumber), c.httpClient)
	if err != nil {
		return nil, err
	}
	client.HasReplicas = true
	if policy.IsReserve() && previous.CAID == "" {
		probeContext, cancel := context.WithTimeout(ctx, reserveProbeTimeout)
		defer cancel()
		if _, err := client.FetchCheckpoint(probeContext); err != nil {
			if options.OnUnusedReserve != nil {
				options.OnUnusedReserve(ca.ID, err)
			}
			return nil, ctx.Err()
		}
	}
	return client.updateCA(ctx, policy, previous, options)
}
