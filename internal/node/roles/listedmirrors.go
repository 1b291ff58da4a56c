package roles

import (
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/mirrorclient"
	"heliotrope.example/mtca/internal/config"
	"heliotrope.example/mtca/internal/sequencer"
	"heliotrope.example/mtca/verify"
)

// listedMirrors gives a sequencer replica the mirrors of cosigners.file, which a reload replaces.
type listedMirrors struct {
	list     atomic.Pointer[sequencer.MirrorList]
	warnings atomic.Pointer[[]string]
	// transports are kept by URL, so that a reload leaves no idle connections behind.
	transports map[string]mirrorclient.Transport
}

// load takes settings whose Cluster.Mirrors are those with which the replica has started.
func (l *listedMirrors) load(settings *config.Node, trust *verify.Trust) {
	if settings.CosignerList == nil {
		l.list.Store(nil)
		l.warnings.Store(new([]string))
		return
	}
	listed := settings.ClassifyListedMirrors(trust, time.Now())
	list, transports := &sequencer.MirrorList{Required: listed.Usable}, make(map[string]mirrorclient.Transport)
	for _, mirror := range listed.Further {
		transport := l.transports[mirror.SubmissionURL]
		if transport == nil {
			transport = mirrorclient.NewHTTPTransport(mirror.SubmissionURL)
		}
		transports[mirror.SubmissionURL] = transport
		list.Further = append(list.Further, sequencer.FurtherMirror{Verifier: mirror.Verifier, Transport: transport})
	}
	l.transports = transports
	l.list.Store(list)
	l.warnings.Store(&listed.Warnings)
}
