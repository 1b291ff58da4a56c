package mirror

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/crypto/cryptobyte"

	"heliotrope.example/mtca/internal/durablefile"
	"heliotrope.example/mtca/mtc"
)

const (
	stateFileName = "state"
	// markerPrefix and the origin hash name an empty file beside a log's directory, by which CheckState notices its loss.
	markerPrefix = "has-log-"
	stateVersion = 1
	// stateSlotSize fits three notes with four signatures in all, and names of 255 bytes.
	stateSlotSize = 16 << 10
)

var errCorruptSlot = errors.New("checksum mismatch")

// durableState is what a log keeps besides its tiles. Each checkpoint may be nil.
type durableState struct {
	pending   *mtc.SignedCheckpoint // with the log's signature
	cosigned  *mtc.SignedCheckpoint // with the log's signature, then the mirror's
	discarded *mtc.SignedCheckpoint // with the log's signature
}

// stateFile stores a durableState in two slots that are overwritten alternately. Unlike a rename,
// that takes one fsync and no free space. docs/reference/formats.md describes the slots.
type stateFile struct {
	fs        vfs.FS
	directory string
	// sequence numbers the newest intact slot. The next write goes to the other one.
	sequence          uint64
	isDirectorySynced bool
}

// openStateFile returns the state in the newest intact slot. Corruption of a slot has the effect of an
// old disk, which the minimum size covers.
func openStateFile(fileSystem vfs.FS, directory string, logger *slog.Logger) (*stateFile, durableState, error) {
	f := &stateFile{fs: fileSystem, directory: directory}
	var newest durableState
	if err := durablefile.ReplaceUnreadable(fileSystem, f.getPath()); err != nil {
		return nil, newest, err
	}
	data, err := durablefile.ReadCorrupt(fileSystem, f.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return f, newest, nil
	} else if err != nil {
		return nil, newest, err
	}
	for slot := range slices.Chunk(data[:min(len(data), 2*stateSlotSize)], stateSlotSize) {
		sequence, state, err := parseStateSlot(slot)
		switch {
		case errors.Is(err, errCorruptSlot):
			logger.Warn("ignoring an incomplete or corrupt slot of the state file", "path", f.getPath())
		case err != nil:
			return nil, newest, fmt.Errorf("%s: %w", f.getPath(), err)
		case sequence > f.sequence:
			f.sequence, newest = sequence, state
		}
	}
	return f, newest, nil
}

func (f *stateFile) getPath() string { return f.fs.PathJoin(f.directory, stateFileName) }

func (f *stateFile) isDeleted() bool {
	return f.sequence > 0 && durablefile.IsMissing(f.fs, f.getPath())
}

// write makes state durable. The directory exists, because it contains the tile store.
//
// Recovery: an interrupted or failed write corrupts only the older slot, and a retry overwrites
// that slot entirely.
func (f *stateFile) write(state durableState) error {
	if f.isDeleted() {
		f.sequence, f.isDirectorySynced = 0, false
	}
	slot, err := marshalStateSlot(f.sequence+1, state)
	if err != nil {
		return err
	}
	file, err := f.fs.OpenReadWrite(f.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(slot, int64(f.sequence%2)*stateSlotSize); err == nil {
		err = file.SyncData()
	}
	if err = errors.Join(err, file.Close()); err == nil && !f.isDirectorySynced {
		// An attempt that failed earlier may have left the directory itself unsynchronized.
		err = errors.Join(durablefile.SyncDirectory(f.fs, f.directory), durablefile.SyncDirectory(f.fs, f.fs.PathDir(f.directory)))
		if err == nil {
			f.createMarker()
		}
	}
	if durablefile.IsUnreadable(err) { // The retry must get other blocks.
		err = errors.Join(err, durablefile.ReplaceByCopy(f.fs, f.getPath()))
		f.isDirectorySynced = false
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", f.getPath(), err)
	}
	f.sequence, f.isDirectorySynced = f.sequence+1, true
	return nil
}

func (f *stateFile) getMarkerPath() string {
	return f.fs.PathJoin(f.fs.PathDir(f.directory), markerPrefix+f.fs.PathBase(f.directory))
}

// createMarker needs no fsync and ignores a failure, because every start repeats it.
func (f *stateFile) createMarker() {
	if file, err := f.fs.OpenReadWrite(f.getMarkerPath(), vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Close()
	}
}

func marshalStateSlot(sequence uint64, state durableState) ([]byte, error) {
	slot := make([]byte, stateSlotSize)
	builder := cryptobyte.NewFixedBuilder(slot[crc32.Size:crc32.Size])
	builder.AddUint16(stateVersion)
	builder.AddUint64(sequence)
	for _, checkpoint := range []*mtc.SignedCheckpoint{state.pending, state.cosigned, state.discarded} {
		builder.AddUint16LengthPrefixed(func(note *cryptobyte.Builder) {
			if checkpoint != nil {
				note.AddBytes(checkpoint.Marshal())
			}
		})
	}
	_, err := builder.Bytes()
	binary.BigEndian.PutUint32(slot, crc32.ChecksumIEEE(slot[crc32.Size:]))
	return slot, err
}

func parseStateSlot(slot []byte) (sequence uint64, state durableState, err error) {
	if len(slot) != stateSlotSize || binary.BigEndian.Uint32(slot) != crc32.ChecksumIEEE(slot[crc32.Size:]) {
		return 0, state, errCorruptSlot
	}
	input := cryptobyte.String(slot[crc32.Size:])
	var version uint16
	if !input.ReadUint16(&version) || version != stateVersion || !input.ReadUint64(&sequence) {
		return 0, state, fmt.Errorf("format version is %d, expected %d", version, stateVersion)
	}
	if state.pending, err = readStoredCheckpoint(&input, 1); err != nil {
		return 0, state, fmt.Errorf("pending checkpoint: %w", err)
	}
	if state.cosigned, err = readStoredCheckpoint(&input, 2); err != nil {
		return 0, state, fmt.Errorf("mirror checkpoint: %w", err)
	}
	if state.discarded, err = readStoredCheckpoint(&input, 1); err != nil {
		return 0, state, fmt.Errorf("discarded checkpoint: %w", err)
	}
	return sequence, state, nil
}

func readStoredCheckpoint(input *cryptobyte.String, signatureCount int) (*mtc.SignedCheckpoint, error) {
	var note cryptobyte.String
	if !input.ReadUint16LengthPrefixed(&note) {
		return nil, errors.New("length exceeds the slot")
	}
	if note.Empty() {
		return nil, nil
	}
	checkpoint, err := mtc.ParseSignedCheckpoint(note)
	if err == nil && len(checkpoint.Signatures) != signatureCount {
		return nil, fmt.Errorf("note has %d signatures, expected %d", len(checkpoint.Signatures), signatureCount)
	}
	return checkpoint, err
}
