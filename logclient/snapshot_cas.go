package logclient

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"heliotrope.example/mtca/verify"
)

// reserveProbeTimeout bounds the wait for a reserve or retired CA, whose URL may lead nowhere.
const reserveProbeTimeout = 5 * time.Second

// UpdateSnapshot returns a snapshot with the active landmarks and all revocations of every CA of
// policy. previous may be nil, and is not modified. The client must read from the first
// CA, because mirrors serve no landmarks. Each further CA is read at the prefix URL in its certificate. If previous shows that
// the client's URL belongs to another CA, as after the retirement of the first, it is used only for that CA.
//
// A landmark is accepted only if the revocation list has it, its subtrees belong to a checkpoint that the CA
// and a quorum of mirrors signed, and that checkpoint extends previous. If the
// client's URL ends in its log number, the CA's other logs are updated too. The
// CA must have signed the revocation list, which must be current and not older than that of previous.
//
// The CAs are updated concurrently, and a reserve is left out until it serves a revocation list. If only some CAs fail, the result
// is both an error and a snapshot, which keeps their previous parts, so that one CA's outage withholds no revocation of another.
// With a snapshot that has no part for a CA, a verifier accepts only the certificates that this CA issues later.
func (c *Client) UpdateSnapshot(ctx context.Context, policy *verify.Policy, previous *verify.Snapshot, options SnapshotOptions) (*verify.Snapshot, error) {
	retained := previous
	if previous != nil && previous.CAID != "" && len(previous.FurtherCAs) == 0 && policy.FindCA(previous.CAID) == nil {
		retained = nil // SplitByCA would reject one of version 1, which has no time.
	}
	previousParts, err := retained.SplitByCA(policy)
	if err != nil {
		return nil, fmt.Errorf("the previous %w", err)
	}
	cas, startTime := policy.ListCAs(), cmp.Or(options.Time, time.Now()).UTC()
	binding := c.bindURL(ctx, policy, previous)
	parts, failures := make([]*verify.Snapshot, len(cas)), make([]error, len(cas))
	var callbackMutex sync.Mutex
	var updates sync.WaitGroup
	for i, ca := range cas {
		updates.Go(func() {
			if ca.CA().ID == binding.CAID {
				parts[i], failures[i] = c.updateCA(ctx, ca, previousParts[i], options, &callbackMutex)
			} else {
				parts[i], failures[i] = c.updateFurtherCA(ctx, ca, previousParts[i], options, &callbackMutex)
			}
			if failures[i] != nil && len(cas) > 1 {
				failures[i] = fmt.Errorf("CA %v: %w", ca.CA().ID, failures[i])
			}
		})
	}
	updates.Wait()
	if cmp.Or(parts...) == nil {
		return nil, errors.Join(failures...)
	}
	for i := range parts {
		parts[i] = cmp.Or(parts[i], previousParts[i])
	}
	parts = slices.DeleteFunc(parts, func(part *verify.Snapshot) bool { return part.CAID == "" })
	joined := *parts[0]
	joined.FurtherCAs = append(joined.FurtherCAs, parts[1:]...)
	if len(parts) < len(cas) {
		joined.OmissionTime = startTime
	}
	if len(cas) > 1 || binding.CAID != policy.CA().ID {
		joined.ClientURL = binding
	}
	if previous != nil && options.OnRemovedCA != nil {
		for _, part := range append([]*verify.Snapshot{previous}, previous.FurtherCAs...) {
			if part.CAID != "" && policy.FindCA(part.CAID) == nil {
				options.OnRemovedCA(part.CAID)
			}
		}
	}
	return &joined, errors.Join(failures...)
}

// bindURL selects the CA that the client reads from: the one that previous records for its URL, or else the first.
// If previous records none and is of a CA that has retired, the URL may be that of either, and the server decides.
func (c *Client) bindURL(ctx context.Context, policy *verify.Policy, previous *verify.Snapshot) verify.URLBinding {
	hash := sha256.Sum256([]byte(strings.TrimSuffix(c.url, fmt.Sprint("/", c.LogNumber()))))
	if previous != nil && previous.ClientURL.Hash == hash {
		return previous.ClientURL
	}
	if previous != nil && previous.ClientURL.CAID == "" && previous.CAID != "" && policy.FindCA(previous.CAID) == nil &&
		len(policy.CA().PrefixURLs) > 0 && c.probeCA(ctx, policy) != nil {
		return verify.URLBinding{Hash: hash, CAID: previous.CAID}
	}
	return verify.URLBinding{Hash: hash, CAID: policy.CA().ID}
}

// probeCA returns nil if the server has a revocation list of policy's first CA.
func (c *Client) probeCA(ctx context.Context, policy *verify.Policy) error {
	ctx, cancel := context.WithTimeout(ctx, reserveProbeTimeout)
	defer cancel()
	_, err := c.FetchSignedLandmarks(ctx, policy, policy.CA().MinSerial.LogNumber(), time.Time{})
	return err
}

// updateFurtherCA is updateCA at the prefix URL of the CA certificate. It returns neither a snapshot nor an error for a reserve
// that is not in use.
func (c *Client) updateFurtherCA(ctx context.Context, policy *verify.Policy, previous *verify.Snapshot, options SnapshotOptions, callbackMutex *sync.Mutex) (*verify.Snapshot, error) {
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
		if err := client.probeCA(ctx, policy); err != nil {
			if options.OnUnusedReserve != nil {
				callbackMutex.Lock()
				defer callbackMutex.Unlock()
				options.OnUnusedReserve(ca.ID, err)
			}
			return nil, ctx.Err()
		}
	}
	return client.updateCA(ctx, policy, previous, options, callbackMutex)
}
