package logclient

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// DefaultMaxRevocationAge is how long an old revocation list can be replayed to a client that has
// seen no newer one. The CA signs a list every 5 minutes; the rest allows for outages and wrong clocks.
const DefaultMaxRevocationAge = 2 * time.Hour

const (
	listAttemptCount = 3
	maxListSize      = verify.MaxRevocationHeaderSize + verify.MaxRevokedSerialsSize
	// listCacheLifetime is the max-age of a revocation list.
	listCacheLifetime = time.Second
)

// ErrStale reports a revocation list whose time is too far from the client's.
var ErrStale = errors.New("the revocation list is not current")

// FetchSignedLandmarks is FetchLandmarks for the landmarks of any of the CA's logs, which it takes from the signed
// header of the revocation list. Landmarks never change, so it accepts a list of any age.
func (c *Client) FetchSignedLandmarks(ctx context.Context, policy *verify.Policy, logNumber uint16, now time.Time) ([]mtc.Landmark, error) {
	return fetchDocument(ctx, c, "/revocations/header", verify.MaxRevocationHeaderSize, func(header []byte) ([]mtc.Landmark, error) {
		list, _, err := verify.ParseRevocationHeader(policy.CAVerifier(), header)
		if err != nil {
			return nil, err
		}
		return selectLandmarks(list, logNumber, now)
	})
}

func selectLandmarks(list *verify.RevocationList, logNumber uint16, now time.Time) ([]mtc.Landmark, error) {
	landmarks := list.Landmarks.SelectActive(logNumber, now)
	if landmarks == nil {
		return nil, fmt.Errorf("log %d: %w among the %d logs of revocation list %d", logNumber, ErrNotFound, len(list.Landmarks), list.Number)
	}
	return landmarks, nil
}

// fetchRevocations returns the CA's current list, to which it adds the serial numbers of previous.
// While those are unchanged it downloads only the header.
func (u *snapshotUpdate) fetchRevocations(ctx context.Context, client *Client, previous *verify.Revocations) (*verify.RevocationList, error) {
	if previous.Serials == nil {
		return u.fetchWholeList(ctx, client, previous)
	}
	header, err := fetchDocument(ctx, client, "/revocations/header", verify.MaxRevocationHeaderSize, func(header []byte) (*verify.RevocationList, error) {
		list, _, err := u.parseRevocationHeader(header, previous)
		return list, err
	})
	if err != nil {
		return nil, err
	}
	if header.Serials = previous.Serials; header.SerialsHash == previous.SerialsHash {
		return header, nil
	}
	// The whole list may come from a cache or another reader, and must not be older than the header.
	for attempt := 1; ; attempt++ {
		list, err := u.fetchWholeList(ctx, client, &header.Revocations)
		if !errors.Is(err, ErrBehind) || attempt == listAttemptCount || timeutil.Sleep(ctx, listCacheLifetime) != nil {
			return list, err
		}
	}
}

func (u *snapshotUpdate) fetchWholeList(ctx context.Context, client *Client, previous *verify.Revocations) (*verify.RevocationList, error) {
	return fetchDocument(ctx, client, "/revocations", maxListSize, func(document []byte) (*verify.RevocationList, error) {
		list, serials, err := u.parseRevocationHeader(document, previous)
		if err != nil {
			return nil, err
		}
		return list, list.DecodeSerials(serials, previous.Serials)
	})
}

// parseRevocationHeader is verify.ParseRevocationHeader for a list that is current and not older than previous.
func (u *snapshotUpdate) parseRevocationHeader(document []byte, previous *verify.Revocations) (*verify.RevocationList, []byte, error) {
	list, rest, err := verify.ParseRevocationHeader(u.policy.CAVerifier(), document)
	switch {
	case err != nil:
		return nil, nil, err
	case list.Number < previous.Number:
		return nil, nil, fmt.Errorf("%w: its revocation list has number %d, but the client has seen number %d", ErrBehind, list.Number, previous.Number)
	case u.Time.Sub(list.Time).Abs() > u.MaxRevocationAge:
		return nil, nil, fmt.Errorf("%w: it is dated %s, more than %v from the local time %s",
			ErrStale, list.Time.Format(time.RFC3339), u.MaxRevocationAge, u.Time.UTC().Format(time.RFC3339))
	}
	return list, rest, nil
}

// FetchRevocationList returns the CA's encoded revocation list, or only its header. The caller verifies it with
// verify.ParseRevocationHeader.
func (c *Client) FetchRevocationList(ctx context.Context, isHeaderOnly bool) ([]byte, error) {
	if isHeaderOnly {
		return c.fetch(ctx, "/revocations/header", verify.MaxRevocationHeaderSize, nil)
	}
	return c.fetch(ctx, "/revocations", maxListSize, nil)
}

// FetchCRL returns the unverified DER CRL of a partition, which may have up to sizeLimit bytes. LogNumber must not be 0.
func (c *Client) FetchCRL(ctx context.Context, partition int, sizeLimit int64) ([]byte, error) {
	prefix := c.WithLogNumber(1)
	prefix.url = strings.TrimSuffix(prefix.url, "/1")
	return prefix.fetch(ctx, fmt.Sprintf("/crl/%d.crl", partition), sizeLimit, nil)
}
