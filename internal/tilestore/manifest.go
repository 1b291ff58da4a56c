package tilestore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/mtc"
)

const (
	manifestName  = "manifest"
	manifestMagic = "MTCATILE"
	// formatVersion covers the manifest, the roots file, the tail file and segment files.
	formatVersion = 1
)

// manifest contains the properties of a store that its other files do not imply.
type manifest struct {
	segmentHeight int
	prunedRoots   []mtc.Hash // of the segments below the minimum index
}

func (m manifest) marshal() []byte {
	data := append([]byte(manifestMagic), formatVersion, byte(m.segmentHeight))
	return appendChecksum(AppendHashes(data, m.prunedRoots), 0, 0)
}

func parseManifest(data []byte) (manifest, error) {
	body, ok := verifyChecksum(data, 0)
	body, hasMagic := bytes.CutPrefix(body, []byte(manifestMagic))
	if !ok || !hasMagic || len(body) < 2 {
		return manifest{}, fmt.Errorf("%w: the manifest fails its checksum", ErrCorrupt)
	}
	version, height, roots := body[0], body[1], body[2:]
	if version != formatVersion {
		return manifest{}, fmt.Errorf("format version is %d, this program reads version %d", version, formatVersion)
	}
	if len(roots)%hashSize != 0 {
		return manifest{}, fmt.Errorf("%w: the manifest has %d bytes of segment roots", ErrCorrupt, len(roots))
	}
	m := manifest{int(height), mtc.AppendHashes(nil, roots)}
	return m, m.validate()
}

func (m manifest) validate() error {
	if m.segmentHeight < TileHeight || m.segmentHeight > DefaultSegmentHeight {
		return fmt.Errorf("segment height is %d, expected %d to %d", m.segmentHeight, TileHeight, DefaultSegmentHeight)
	}
	return nil
}

// write durably replaces the manifest. Recovery: a crash leaves the old or the new one.
func (m manifest) write(d directory) error { return d.writeFile(manifestName, m.marshal()) }

// loadManifest reads the manifest, or creates a store with segments of newSegmentHeight.
func loadManifest(d directory, newSegmentHeight int) (manifest, error) {
	data, err := d.readFile(manifestName)
	if err != nil {
		return manifest{}, err
	}
	if data != nil {
		m, err := parseManifest(data)
		if err != nil {
			return manifest{}, err
		}
		// A copy may omit an empty directory. Segments that it contained are missing ones, and get repaired.
		return m, d.getChild(segmentsDirectoryName).create()
	}
	m := manifest{segmentHeight: newSegmentHeight}
	if err := m.validate(); err != nil {
		return manifest{}, err
	}
	if err := checkNeverPruned(d); err != nil {
		return manifest{}, err
	}
	// Recovery: the manifest is written last, so an interrupted creation is repeated.
	if err := d.create(); err != nil {
		return manifest{}, err
	}
	if err := d.getChild(segmentsDirectoryName).create(); err != nil {
		return manifest{}, err
	}
	// A store that has only lost its manifest may have archived segments.
	if durablefile.IsMissing(d.fs, d.join(rootsName)) && durablefile.IsMissing(d.fs, d.join(retentionName)) {
		if err := (&retentionFile{directory: d}).write(retentionRecord{}); err != nil {
			return manifest{}, err
		}
	}
	return m, m.write(d)
}

// checkNeverPruned returns ErrCorrupt if a store without a manifest has had segments but is missing the
// first. Only the manifest said which are pruned.
func checkNeverPruned(d directory) error {
	roots, err := d.readFile(rootsName)
	if len(roots) == 0 {
		return err
	}
	if _, err = d.fs.Stat(d.getChild(segmentsDirectoryName).join(formatSegmentName(0))); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: the manifest and segment 0 are missing", ErrCorrupt)
	}
	return err
}
