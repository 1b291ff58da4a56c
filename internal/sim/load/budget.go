package load

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
)

// errConnectionLimit means that the generator did not send a request.
var errConnectionLimit = errors.New("the generator has reached --max-connections")

// isGeneratorFailure reports whether err is a shortage on the generator's machine.
func isGeneratorFailure(err error) bool {
	return errors.Is(err, errConnectionLimit) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
}

// connectionBudget keeps the subscribers from taking the file descriptors that the responder needs. Without those, validations
// fail slowly, and their orders keep all descriptors in use after the server has recovered. It is safe for concurrent use.
type connectionBudget struct {
	limit int64
	// closeIdle closes one idle connection, and reports whether there was one.
	closeIdle func() bool
	openCount atomic.Int64
}

// acquireConnection never waits, so that the load stays open-loop. Unless it fails, the caller calls releaseConnection.
func (b *connectionBudget) acquireConnection() error {
	if b.openCount.Add(1) > b.limit && !b.closeIdle() {
		b.releaseConnection()
		return fmt.Errorf("%w, which is %d", errConnectionLimit, b.limit)
	}
	return nil
}

func (b *connectionBudget) releaseConnection() { b.openCount.Add(-1) }
