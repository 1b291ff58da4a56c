package monitor

import (
	"context"
	"fmt"
	"os"

	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// mergeCheckpoint checks that a CA-signed checkpoint is consistent with the log's
// latest one, and makes it the latest if it is larger.
func (f *follower) mergeCheckpoint(ctx context.Context, signed *mtc.SignedCheckpoint) error {
	for f.merged != signed.Checkpoint {
		latest := f.getLatest()
		if latest != nil {
			if err := f.checkConsistency(ctx, signed, latest); err != nil {
				return err
			}
		}
		if (latest != nil && signed.Size <= latest.Size) || f.replaceLatest(latest, signed) {
			f.merged = signed.Checkpoint
		}
	}
	return nil
}

// replaceLatest is a compare-and-swap, because other sources advance the log while tiles are fetched.
func (f *follower) replaceLatest(expected, replacement *mtc.SignedCheckpoint) bool {
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	if f.log.Latest.SignedCheckpoint != expected {
		return false
	}
	f.log.Latest.SignedCheckpoint = replacement
	return true
}

func (f *follower) checkConsistency(ctx context.Context, signed, latest *mtc.SignedCheckpoint) error {
	smaller, larger := signed, latest
	if smaller.Size > larger.Size {
		smaller, larger = larger, smaller
	}
	evidence := &Evidence{Version: evidenceVersion, PrefixRoot: larger.Root}
	if smaller.Size < larger.Size {
		var err error
		if evidence, err = retryRequest(ctx, func() (*Evidence, error) { return f.provePrefixAtAnySource(ctx, larger.Checkpoint, smaller.Size) }); err != nil {
			if f.isPruned(ctx, smaller.Size, err) {
				return f.reportGap(smaller)
			}
			return f.classifyReadError(fmt.Errorf("no source proves size %d consistent with size %d: %w", smaller.Size, larger.Size, err))
		}
	}
	if evidence.PrefixRoot == smaller.Root {
		return nil
	}
	evidence.Smaller, evidence.Larger = string(smaller.Marshal()), string(larger.Marshal())
	path, err := f.saveEvidence(evidence)
	if err != nil {
		return fmt.Errorf("save the evidence of a fork: %w", err)
	}
	return &problem{KindFork, fmt.Errorf("the CA signed root %v for size %d, and a tree of size %d that has root %v at that size; evidence: %s",
		smaller.Root, smaller.Size, larger.Size, evidence.PrefixRoot, path), path}
}

// provePrefixAtAnySource tries this source, and then all others at once, so that
// an unresponsive one delays nothing. The checkpoint authenticates the tiles,
// whichever source has them. If all fail, it returns this source's error.
func (f *follower) provePrefixAtAnySource(ctx context.Context, tree mtc.Checkpoint, prefixSize uint64) (*Evidence, error) {
	prefix := mtc.Subtree{End: prefixSize}
	evidence, err := provePrefix(ctx, f.client.NewTree(tree), prefix)
	if err == nil {
		return evidence, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan *Evidence, len(f.monitor.sources))
	for _, followers := range f.monitor.sources {
		if other := followers[f.logNumber-f.monitor.firstLogNumber]; other != f {
			go func() {
				evidence, _ := provePrefix(ctx, other.client.NewTree(tree), prefix)
				results <- evidence
			}()
		}
	}
	for range len(f.monitor.sources) - 1 {
		if evidence := <-results; evidence != nil {
			return evidence, nil
		}
	}
	return nil, err
}

// provePrefix returns evidence without checkpoints.
func provePrefix(ctx context.Context, tree *logclient.Tree, prefix mtc.Subtree) (*Evidence, error) {
	roots, err := tree.HashSubtrees(ctx, prefix)
	if err != nil {
		return nil, err
	}
	proof, err := tree.ProveConsistency(ctx, prefix)
	if err != nil {
		return nil, err
	}
	return &Evidence{Version: evidenceVersion, PrefixRoot: roots[0], Proof: proof}, nil
}

// saveEvidence saves the first evidence of the source's ongoing fork, and returns its path.
func (f *follower) saveEvidence(evidence *Evidence) (string, error) {
	if _, err := os.Stat(f.state.EvidenceFile); err == nil {
		return f.state.EvidenceFile, nil
	}
	path, err := evidence.save(f.monitor.config.StateDirectory)
	if err != nil {
		return "", err
	}
	f.monitor.mutex.Lock()
	defer f.monitor.mutex.Unlock()
	f.state.EvidenceFile = path
	return path, nil
}
