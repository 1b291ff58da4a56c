package storetest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"sync"
)

// ErrUnavailable is the error of an Archive during an outage.
var ErrUnavailable = errors.New("simulated outage")

// Archive is a tilestore.Archive in memory. The zero value is empty and available.
type Archive struct {
	mutex          sync.Mutex
	objects        map[string][]byte
	outageEnd      chan struct{} // nil unless there is an outage
	isUnresponsive bool
	requestCount   int
}

// StartOutage makes requests fail until the result is called. If isUnresponsive, they also block until then.
func (a *Archive) StartOutage(isUnresponsive bool) (end func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.outageEnd, a.isUnresponsive = make(chan struct{}), isUnresponsive
	return sync.OnceFunc(func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		close(a.outageEnd)
		a.outageEnd = nil
	})
}

// CountRequests returns the number of requests so far, failed and blocked ones included.
func (a *Archive) CountRequests() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.requestCount
}

func (a *Archive) serveRequest(serve func() error) error {
	a.mutex.Lock()
	a.requestCount++
	outageEnd, isUnresponsive := a.outageEnd, a.isUnresponsive
	if outageEnd == nil {
		defer a.mutex.Unlock()
		return serve()
	}
	a.mutex.Unlock()
	if isUnresponsive {
		<-outageEnd
	}
	return ErrUnavailable
}

// Put implements tilestore.Archive.
func (a *Archive) Put(_ context.Context, name string, source *io.SectionReader) error {
	data, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	return a.serveRequest(func() error {
		if a.objects == nil {
			a.objects = map[string][]byte{}
		}
		a.objects[name] = data
		return nil
	})
}

// ReadAt implements tilestore.Archive.
func (a *Archive) ReadAt(name string, buffer []byte, offset int64) error {
	return a.serveRequest(func() error {
		if a.objects[name] == nil {
			return fs.ErrNotExist
		}
		_, err := bytes.NewReader(a.objects[name]).ReadAt(buffer, offset)
		return err
	})
}

// Probe implements tilestore.Archive.
func (a *Archive) Probe(_ context.Context, name string) error {
	return a.ReadAt(name, make([]byte, 1), 0)
}

// RemoveBefore implements tilestore.Archive.
func (a *Archive) RemoveBefore(_ context.Context, name string) error {
	return a.serveRequest(func() error {
		maps.DeleteFunc(a.objects, func(key string, _ []byte) bool { return key < name })
		return nil
	})
}
