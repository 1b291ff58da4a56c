package walarchive

import (
	"context"
	"fmt"
	"strconv"
	"strings"
)

// ClaimHead decides between writers that are about to replace head by a new generation, whose first objects have different names.
// It succeeds at most once for each head and attempt, and returns ErrExists afterwards.
//
// A claim is a blob of sequence number 0, which no manifest names. So the next snapshot prunes it.
func (a *Archive) ClaimHead(ctx context.Context, head Head, attempt uint32) error {
	name := fmt.Sprintf("%s%08x", a.formatClaimPrefix(head), attempt)
	return a.createObject(ctx, head.Incarnation, name, a.cipher.encrypt(name, nil))
}

func (a *Archive) formatClaimPrefix(head Head) string {
	return fmt.Sprintf("%s%016x-%016x-", a.names.formatBlobPrefix(0), head.Generation, head.FirstIndex)
}

// FindLastClaim returns the highest attempt among the claims of head that one listing shows, or 0.
func (a *Archive) FindLastClaim(ctx context.Context, head Head) (lastAttempt uint32) {
	prefix := a.formatClaimPrefix(head)
	names, _, _ := a.store.List(ctx, a.names.blobPrefix, prefix, MaxListLimit) // A failure finds none.
	for _, name := range names {
		if attempt, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 16, 32); err == nil {
			lastAttempt = max(lastAttempt, uint32(attempt))
		}
	}
	return lastAttempt
}
