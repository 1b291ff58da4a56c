package clients

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// population is the immutable state from which every client starts.
type population struct {
	policy *verify.Policy
	// options fixes the landmarks that clients accept, although the log grows during the run.
	options logclient.SnapshotOptions
	// current is the snapshot that every refresh must arrive at.
	current *verify.Snapshot
	stale   []staleClient
	sites   []site
}

// staleClient is a client before its refresh.
type staleClient struct {
	snapshot *verify.Snapshot
	verifier *verify.Verifier
}

// site is what a TLS server stores.
type site struct {
	standalone []byte
	// landmarkRelative is nil, and properties matches nothing, if no landmark covers the certificate.
	landmarkRelative []byte
	properties       mtc.Properties
}

// selectCertificate returns the form that a server sends to a client.
func (s *site) selectCertificate(verifier *verify.Verifier) []byte {
	if slices.ContainsFunc(verifier.TrustAnchorIDs(), s.properties.Matches) {
		return s.landmarkRelative
	}
	return s.standalone
}

// newPopulation takes the log's newest landmarks as the active ones, one per hour.
func newPopulation(ctx context.Context, config *Config, client *logclient.Client) (*population, error) {
	p := &population{policy: config.Policy, options: logclient.SnapshotOptions{Time: time.Now()}}
	landmarks, err := client.FetchLandmarks(ctx, p.options.Time)
	if err != nil {
		return nil, err
	}
	if excess := len(landmarks) - 1 - config.ActiveLandmarks; excess > 0 {
		p.options.Time = time.Unix(int64(landmarks[excess].Expiry)+1, 0)
		p.options.MaxRevocationAge = time.Until(p.options.Time).Abs() + logclient.DefaultMaxRevocationAge
	}
	for len(landmarks) > 1 && !landmarks[1].IsActive(p.options.Time) {
		landmarks = landmarks[1:]
	}
	if p.options.MaxLandmarks = len(landmarks) - 1; p.options.MaxLandmarks == 0 {
		return nil, errors.New("the log has no active landmark")
	}
	if p.current, err = client.UpdateSnapshot(ctx, p.policy, nil, p.options); err != nil {
		return nil, err
	}
	if err := p.addStaleClients(ctx, config, client, landmarks); err != nil {
		return nil, err
	}
	for _, standalone := range config.Certificates {
		landmarkRelative, properties, err := client.BuildLandmarkCertificate(ctx, p.policy, standalone, landmarks)
		if err != nil && !errors.Is(err, logclient.ErrNoLandmark) {
			return nil, err
		}
		p.sites = append(p.sites, site{standalone, landmarkRelative, properties})
	}
	return p, nil
}

// addStaleClients makes snapshots whose ages are spread evenly from 0 to MaxAge.
func (p *population) addStaleClients(ctx context.Context, config *Config, client *logclient.Client, landmarks []mtc.Landmark) error {
	prefixes := make([]mtc.Subtree, config.DistinctSnapshots)
	for i := range prefixes {
		ageHours := int(config.MaxAge.Hours() * float64(i) / float64(len(prefixes)))
		prefixes[i].End = chooseTreeSize(landmarks, ageHours, config.EntriesPerHour)
	}
	tree, err := client.FetchTree(ctx, p.policy)
	if err != nil {
		return err
	}
	roots, err := tree.HashSubtrees(ctx, prefixes...)
	if err != nil {
		return fmt.Errorf("compute the roots of old snapshots: %w", err)
	}
	logNumber, err := mtc.ParseLogNumber(p.policy.CA().ID, tree.Checkpoint().Origin)
	if err != nil {
		return err
	}
	for i, prefix := range prefixes {
		snapshot := p.rewindSnapshot(landmarks, verify.LogState{LogNumber: logNumber, Size: prefix.End, Root: roots[i]})
		verifier, err := p.policy.NewVerifier(snapshot)
		if err != nil {
			return err
		}
		p.stale = append(p.stale, staleClient{snapshot, verifier})
	}
	return nil
}

// chooseTreeSize returns a size that the log had ageHours landmarks ago. Before the
// oldest landmark it assumes a constant rate.
func chooseTreeSize(landmarks []mtc.Landmark, ageHours int, entriesPerHour uint64) uint64 {
	i := len(landmarks) - 1 - ageHours
	switch {
	case ageHours == 0:
		return landmarks[i].Size
	case i >= 0:
		return landmarks[i].Size + rand.Uint64N(landmarks[i+1].Size-landmarks[i].Size)
	}
	entryCount := uint64(-i)*entriesPerHour - rand.Uint64N(entriesPerHour)
	return landmarks[0].Size - min(entryCount, landmarks[0].Size)
}

// rewindSnapshot returns the snapshot of a client whose last update saw state. It
// omits the landmarks that have expired since, which a refresh only deletes.
func (p *population) rewindSnapshot(landmarks []mtc.Landmark, state verify.LogState) *verify.Snapshot {
	var latest mtc.Landmark
	for _, landmark := range landmarks {
		if landmark.Size <= state.Size {
			latest = landmark
		}
	}
	subtrees := slices.DeleteFunc(slices.Clone(p.current.Subtrees), func(s verify.TrustedSubtree) bool {
		return s.LogNumber != state.LogNumber || s.Landmark > latest.Number
	})
	state.Expiry, state.Checksum = latest.Expiry, verify.ChecksumSubtrees(subtrees)
	return &verify.Snapshot{Version: verify.SnapshotVersion, CAID: p.current.CAID, Logs: []verify.LogState{state}, Subtrees: subtrees}
}
