package monitor

import (
	"crypto/sha256"
	"encoding/json/v2"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// storedState is the unverified state of one CA, which need not be trusted any more. It is empty if it is missing or corrupt.
type storedState struct {
	state
	directory string
}

// storedStates contains the state in the state directory itself, and then those in its subdirectories.
type storedStates []*storedState

func readStoredStates(root string) (states storedStates, _ error) {
	entries, err := os.ReadDir(root)
	if err != nil {
		return nil, err
	}
	directories := []string{root}
	for _, entry := range entries {
		if _, err := mtc.ParseTrustAnchorID(entry.Name()); err == nil {
			directories = append(directories, filepath.Join(root, entry.Name()))
		}
	}
	for _, directory := range directories {
		stored := &storedState{directory: directory}
		data, err := inputfile.Read(filepath.Join(directory, stateFileName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if json.Unmarshal(data, &stored.state) != nil { // loadState reports that, if the CA is trusted.
			stored.state = state{}
		}
		states = append(states, stored)
	}
	return states, nil
}

// findOrigin returns the origin of any log of the state's CA, or "" if the state does not show its CA.
func (s *state) findOrigin() string {
	if s.CAID != "" {
		return mtc.LogOrigin(s.CAID, 1)
	}
	for _, log := range s.Logs {
		if log != nil && log.Latest.SignedCheckpoint != nil {
			return log.Latest.Origin
		}
	}
	return ""
}

// hasStartIndex reports whether the CA was audited with the positive index. A state without a CAID has it only as a SkippedSize.
func (s *state) hasStartIndex(index uint64) bool {
	for _, log := range s.Logs {
		if s.CAID == "" && log != nil && log.SkippedSize == index {
			return true
		}
	}
	return s.StartIndex == index
}

// hashURL keeps a password in url out of the state.
func hashURL(url string) mtc.Hash { return sha256.Sum256([]byte(url)) }

// selectDirectory returns the directory of a CA's state: the state directory itself for the CA that was the first
// when the monitor first ran, and otherwise a subdirectory that is named by the ID.
func (s storedStates) selectDirectory(id mtc.TrustAnchorID, isFirst bool) string {
	root, origin := s[0].directory, s[0].findOrigin()
	subdirectory := filepath.Join(root, id.String())
	hasSubdirectory := slices.ContainsFunc(s, func(stored *storedState) bool { return stored.directory == subdirectory })
	if _, err := mtc.ParseLogNumber(id, origin); !hasSubdirectory && (err == nil || origin == "" && isFirst) {
		return root
	}
	return subdirectory
}

// hasRetiredCAWithoutOptions reports whether an earlier release, which stored no options, has audited a CA that is missing from cas.
func (s storedStates) hasRetiredCAWithoutOptions(cas []*verify.Policy) bool {
	return slices.ContainsFunc(s, func(stored *storedState) bool {
		origin := stored.findOrigin()
		return stored.CAID == "" && origin != "" && !slices.ContainsFunc(cas, func(policy *verify.Policy) bool {
			_, err := mtc.ParseLogNumber(policy.CA().ID, origin)
			return err == nil
		})
	})
}

// findOptionDirectory returns the directory of the CA that an option belongs to: the one whose state has it, or else defaultDirectory.
func (s storedStates) findOptionDirectory(defaultDirectory string, hasOption func(*state) bool) string {
	for _, stored := range s {
		if hasOption(&stored.state) {
			return stored.directory
		}
	}
	return defaultDirectory
}

// hasSource reports whether a log of any CA was followed at the source name.
func (s storedStates) hasSource(name string) bool {
	for _, stored := range s {
		for _, log := range stored.Logs {
			if log != nil && log.Sources[name] != nil {
				return true
			}
		}
	}
	return false
}
