package sequencer

import (
	"slices"

	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/sequencer/sequencerapi"
)

// Version 1 of the log protocol knows neither batch records with a single subtree nor overlapping rounds, so the leader uses
// neither while a replica or reader reports it. A node that has not answered this leader does not count. If it returns
// with version 1, it stops at the first command or record that it does not know, and continues there after its upgrade.

// nodeVersion is what a leader knows of the version of a replica or reader.
type nodeVersion int

const (
	versionPending nodeVersion = iota // The first query is in progress.
	versionUnknown                    // The node has not answered.
	versionOutdated
	versionCurrent
)

// startVersionCheck queries every replica and reader until it reports the current version.
func (l *leader) startVersionCheck() {
	nodes := slices.Concat(l.replica.ListPeers(), l.config.ListReaders())
	l.versions = make([]nodeVersion, len(nodes))
	for i, node := range nodes {
		l.queryVersion(node, &l.versions[i])
	}
}

func (l *leader) queryVersion(node rpc.Caller, version *nodeVersion) {
	sequencerapi.GetLogVersion.Go(node, &rpc.Empty{}, confirmTimeout, func(reply *sequencerapi.LogVersionReply, err error) {
		l.post(func() {
			switch {
			case err == nil && reply.Version >= sequencerapi.LogVersion:
				*version = versionCurrent
				return
			case err == nil || rpc.IsUnknownMethod(err):
				*version = versionOutdated
			case *version == versionPending:
				*version = versionUnknown
			}
			l.after(lateQueryInterval, func() { l.queryVersion(node, version) })
		})
	})
}

func (l *leader) hasOutdatedNode() bool {
	return slices.Contains(l.versions, versionPending) || slices.Contains(l.versions, versionOutdated)
}
