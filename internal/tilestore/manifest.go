package tilestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	manifestName  = "manifest"
	manifestMagic = "MTCATILE"
	// formatVersion covers the manifest, the roots file, the tail file and segment files.
	formatVersion = 1
	manifestSize  = len(manifestMagic) + 1 + 1 + 8 + checksumSize
)

// manifest holds the properties of a store that its other files do not imply.
type manifest struct {
	segmentHeight int
	minimumIndex  uint64
}

func (m manifest) marshal() []byte {
	data := append([]byte(manifestMagic), formatVersion, byte(m.segmentHeight))
	return appendChecksum(binary.BigEndian.AppendUint64(data, m.minimumIndex), 0, 0)
}

func parseManifest(data []byte) (manifest, error) {
	body, ok := verifyChecksum(data, 0)
	if !ok || len(data) < manifestSize || !strings.HasPrefix(string(body), manifestMagic) {
		return manifest{}, fmt.Errorf("%w: the manifest fails its checksum", ErrCorrupt)
	}
	body = body[len(manifestMagic):]
	if body[0] != formatVersion || len(data) != manifestSize {
		return manifest{}, fmt.Errorf("format version is %d, this program reads version %d", body[0], formatVersion)
	}
	m := manifest{segmentHeight: int(body[1]), minimumIndex: binary.BigEndian.Uint64(body[2:])}
	return m, m.validate()
}

func (m manifest) validate() error {
	if m.segmentHeight < TileHeight || m.segmentHeight > DefaultSegmentHeight {
		return fmt.Errorf("segment height is %d, expected %d to %d", m.segmentHeight, TileHeight, DefaultSegmentHeight)
	}
	return nil
}

// write durably replaces the manifest. Recovery: a crash leaves the old or the new one.
func (m manifest) write(d directory) error {
	file, err := d.replaceFile(manifestName, func(w io.Writer) error {
		_, err := w.Write(m.marshal())
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), d.sync())
}

// loadManifest reads the manifest, or creates a store with segments of newSegmentHeight.
func loadManifest(d directory, newSegmentHeight int) (manifest, error) {
	data, err := d.readFile(manifestName)
	if err != nil {
		return manifest{}, err
	}
	if data != nil {
		return parseManifest(data)
	}
	m := manifest{segmentHeight: newSegmentHeight}
	if err := m.validate(); err != nil {
		return manifest{}, err
	}
	// Recovery: the manifest is written last, so an interrupted creation is repeated.
	if err := d.create(); err != nil {
		return manifest{}, err
	}
	if err := d.getChild(segmentsDirectoryName).create(); err != nil {
		return manifest{}, err
	}
	return m, m.write(d)
}
