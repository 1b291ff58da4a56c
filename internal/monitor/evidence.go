package monitor

import (
	"crypto/sha256"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"fmt"
	"path/filepath"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
)

const evidenceVersion = 1

// Evidence proves to anyone with the CA's public key that the CA forked a log.
type Evidence struct {
	Version int `json:"version"`
	// Smaller and Larger are signed checkpoints of one log. Their sizes may be equal.
	Smaller string `json:"smaller_checkpoint"`
	Larger  string `json:"larger_checkpoint"`
	// Proof shows that the larger tree has root PrefixRoot at the smaller one's size.
	// The smaller checkpoint states another root.
	PrefixRoot mtc.Hash   `json:"prefix_root"`
	Proof      []mtc.Hash `json:"consistency_proof"`
}

// ParseEvidence decodes an evidence file.
func ParseEvidence(data []byte) (*Evidence, error) {
	text, err := inputfile.DecodeText(data)
	if err != nil {
		return nil, err
	}
	var evidence Evidence
	if err := json.Unmarshal(text, &evidence); err != nil {
		return nil, fmt.Errorf("fork evidence: %w", err)
	}
	if evidence.Version != evidenceVersion || evidence.Smaller == "" {
		return nil, fmt.Errorf("input is not fork evidence of version %d", evidenceVersion)
	}
	return &evidence, nil
}

// ParseCheckpoints decodes Smaller and Larger.
func (e *Evidence) ParseCheckpoints() (smaller, larger *mtc.SignedCheckpoint, err error) {
	smaller, smallerErr := mtc.ParseSignedCheckpoint([]byte(e.Smaller))
	larger, largerErr := mtc.ParseSignedCheckpoint([]byte(e.Larger))
	return smaller, larger, errors.Join(smallerErr, largerErr)
}

// Verify returns nil if the evidence proves that the cosigner signed two
// inconsistent checkpoints. The cosigner is the CA or a mirror.
func (e *Evidence) Verify(cosigner *mtc.Verifier) error {
	smaller, larger, err := e.ParseCheckpoints()
	if err != nil {
		return err
	}
	if smaller.Origin != larger.Origin {
		return fmt.Errorf("the checkpoints belong to different logs, %q and %q", smaller.Origin, larger.Origin)
	}
	for _, checkpoint := range []*mtc.SignedCheckpoint{smaller, larger} {
		if _, err := cosigner.VerifyCheckpoint(checkpoint); err != nil {
			return err
		}
	}
	if e.PrefixRoot == smaller.Root {
		return fmt.Errorf("the checkpoints agree on root %v at size %d", smaller.Root, smaller.Size)
	}
	if smaller.Size == larger.Size && e.PrefixRoot == larger.Root {
		return nil
	}
	return mtc.VerifyConsistencyProof(mtc.Subtree{End: smaller.Size}, e.PrefixRoot, larger.Size, larger.Root, e.Proof)
}

// save writes the evidence into directory, under a name derived from its contents, and returns the path.
func (e *Evidence) save(directory string) (string, error) {
	data, err := json.Marshal(e, jsontext.WithIndent(" "))
	if err != nil {
		return "", err
	}
	hash := sha256.Sum256(data)
	path := filepath.Join(directory, fmt.Sprintf("fork-%x.json", hash[:8]))
	// The fork is reported only after this write. After a crash the monitor finds it again, if it is still served.
	return path, durablefile.Write(path, append(data, '\n'), 0o644)
}
