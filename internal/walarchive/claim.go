package walarchive

import (
	"context"
	"fmt"
)

// ClaimHead decides between writers that are about to replace head by a new generation, whose first objects have different names.
// It succeeds at most once for each head and attempt, and returns ErrExists afterwards.
//
// A claim is a blob of sequence number 0, which no manifest names. So the next snapshot prunes it.
func (a *Archive) ClaimHead(ctx context.Context, head Head, attempt uint32) error {
	name := fmt.Sprintf("%s%016x-%016x-%08x", a.names.formatBlobPrefix(0), head.Generation, head.FirstIndex, attempt)
	return a.createObject(ctx, head.Incarnation, name, a.cipher.encrypt(name, nil))
}
