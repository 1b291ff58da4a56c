package mirror

import (
	"iter"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/mirror/mirrorapi"
)

// readAheadCount bounds the packages, each of at most maxMemberSize bytes, that wait to be saved.
const readAheadCount = 8

// readPackages iterates over the packages of an upload, up to the first that cannot be read.
//
// Decompression takes as long as hashing and storing, and a round waits for both, so it runs ahead
// on another goroutine (journal/mirror-uploads.md). If the caller stops early, interruptRead must
// make a blocked read of the body fail.
func (b *uploadBody) readPackages(header *mirrorapi.UploadHeader, interruptRead func()) iter.Seq2[*entryPackage, error] {
	return func(yield func(*entryPackage, error) bool) {
		packages := make(chan *entryPackage, readAheadCount)
		var unsaved sync.WaitGroup
		var isStopped atomic.Bool
		var readError error // valid once packages is closed
		go func() {
			defer close(packages)
			for position := range header.Packages() {
				received := &entryPackage{PackageRange: position}
				if readError = b.readPackage(received); readError != nil {
					return
				}
				unsaved.Add(1)
				packages <- received
				// Nothing is read ahead for a client that has proven nothing, or past a large package.
				if position.FirstIndex == header.Start || received.size > maxMemberSize {
					unsaved.Wait()
				}
				if isStopped.Load() {
					return
				}
			}
		}()
		for received := range packages {
			if !isStopped.Load() && !yield(received, nil) {
				isStopped.Store(true)
				interruptRead()
			}
			unsaved.Done()
		}
		if readError != nil && !isStopped.Load() {
			yield(nil, readError)
		}
	}
}
