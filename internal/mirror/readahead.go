package mirror

import (
	"iter"
	"sync"
	"sync/atomic"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/workerpool"
)

// Up to readAheadCount packages wait to be saved. Only the last can exceed maxReadAheadSize bytes.
const (
	readAheadCount   = 8
	maxReadAheadSize = 1 << 20
)

// readPackages iterates over the packages of an upload, up to the first that cannot be read. Each is valid during
// its iteration.
//
// A round waits for decompression, hashing and storing, so the first two run ahead on other goroutines
// (journal/mirror-uploads.md). If the caller stops early, interruptRead must make a blocked read of
// the body fail.
func (b *uploadBody) readPackages(header *mirrorapi.UploadHeader, interruptRead func()) iter.Seq2[*entryPackage, error] {
	return func(yield func(*entryPackage, error) bool) {
		packages := make(chan chan *entryPackage, readAheadCount) // each delivers one package once it is hashed
		var unsaved sync.WaitGroup
		var isStopped atomic.Bool
		var readError error // valid once packages is closed
		go func() {
			defer close(packages)
			for position := range header.Packages() {
				received := &entryPackage{PackageRange: position, share: b.share}
				readError = workerpool.CatchPanic(func() error { return b.readPackage(received) })
				if readError != nil {
					received.release()
					return
				}
				isLarge := received.size > maxReadAheadSize
				unsaved.Add(1)
				hashed := make(chan *entryPackage, 1)
				go func() {
					received.hashEntries()
					hashed <- received
				}()
				packages <- hashed
				// Nothing is read ahead for a client that has proven nothing, or past a large package.
				if position.FirstIndex == header.Start || isLarge {
					unsaved.Wait()
				}
				if isStopped.Load() {
					return
				}
			}
		}()
		for hashed := range packages {
			received := <-hashed
			if !isStopped.Load() && !yield(received, nil) {
				isStopped.Store(true)
				interruptRead()
			}
			received.release()
			unsaved.Done()
		}
		if readError != nil && !isStopped.Load() {
			yield(nil, readError)
		}
	}
}
