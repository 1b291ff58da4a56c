package mirrorapi

import (
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"math"

	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// PackageWidth is the number of entries in a full entry package, and its alignment. A package is
// an entry bundle (tilestore.EncodeBundle) followed by a proof (AppendProof).
const PackageWidth = tilestore.TileWidth

const maxTicketSize = math.MaxUint16

// UploadHeader starts the body of add-entries (tlog-mirror, Request Body).
type UploadHeader struct {
	Origin     string // at most 255 bytes
	Start, End uint64 // upload_start <= upload_end
	Ticket     []byte // at most 65,535 bytes
}

// Marshal encodes the header.
func (h *UploadHeader) Marshal() []byte {
	encoded := append([]byte{byte(len(h.Origin))}, h.Origin...)
	encoded = binary.BigEndian.AppendUint64(encoded, h.Start)
	encoded = binary.BigEndian.AppendUint64(encoded, h.End)
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(h.Ticket)))
	return append(encoded, h.Ticket...)
}

// ReadUploadHeader reads exactly the header from body.
func ReadUploadHeader(body io.Reader) (*UploadHeader, error) {
	originSize, err := readBytes(body, 1)
	if err != nil {
		return nil, fmt.Errorf("read log_origin_size: %w", err)
	}
	origin, err := readBytes(body, int(originSize[0]))
	if err != nil {
		return nil, fmt.Errorf("read log_origin of %d bytes: %w", originSize[0], err)
	}
	fields, err := readBytes(body, 8+8+2)
	if err != nil {
		return nil, fmt.Errorf("read upload_start, upload_end and ticket_size: %w", err)
	}
	header := &UploadHeader{Origin: string(origin), Start: binary.BigEndian.Uint64(fields), End: binary.BigEndian.Uint64(fields[8:])}
	if header.Start > header.End {
		return nil, fmt.Errorf("upload_start %d exceeds upload_end %d", header.Start, header.End)
	}
	ticketSize := int(binary.BigEndian.Uint16(fields[16:]))
	if header.Ticket, err = readBytes(body, ticketSize); err != nil {
		return nil, fmt.Errorf("read ticket of %d bytes: %w", ticketSize, err)
	}
	return header, nil
}

// PackageRange is the position of one entry package.
type PackageRange struct {
	// Subtree is what the package's proof covers. It starts at a multiple of PackageWidth.
	Subtree mtc.Subtree
	// FirstIndex is the package's first entry; only in the first package can it exceed Subtree.Start.
	FirstIndex uint64
}

// EntryCount returns the number of entries that the package carries.
func (p PackageRange) EntryCount() int { return int(p.Subtree.End - p.FirstIndex) }

// CountPackages returns the length of the canonical sequence of entry packages.
func (h *UploadHeader) CountPackages() uint64 {
	if h.Start == h.End {
		return 0
	}
	return (h.End-1)/PackageWidth - h.Start/PackageWidth + 1
}

// Packages iterates over the canonical sequence of entry packages for the header.
func (h *UploadHeader) Packages() iter.Seq[PackageRange] {
	return func(yield func(PackageRange) bool) {
		for index := h.Start; index < h.End; {
			start := index - index%PackageWidth
			subtree := mtc.Subtree{Start: start, End: start + min(PackageWidth, h.End-start)}
			if !yield(PackageRange{Subtree: subtree, FirstIndex: index}) {
				return
			}
			index = subtree.End
		}
	}
}

// AppendProof appends the subtree consistency proof that ends a package.
func AppendProof(dst []byte, proof []mtc.Hash) []byte {
	return tilestore.AppendHashes(append(dst, byte(len(proof))), proof)
}

// ReadProof reads exactly the proof of a package from body.
func ReadProof(body io.Reader) ([]mtc.Hash, error) {
	count, err := readBytes(body, 1)
	if err != nil {
		return nil, fmt.Errorf("read num_hashes: %w", err)
	}
	if count[0] > MaxProofLength {
		return nil, fmt.Errorf("num_hashes is %d, limit is %d", count[0], MaxProofLength)
	}
	hashes, err := readBytes(body, int(count[0])*mtc.HashSize)
	if err != nil {
		return nil, fmt.Errorf("read %d proof hashes: %w", count[0], err)
	}
	return mtc.AppendHashes(nil, hashes), nil
}

// ReadEntries reads exactly the entries of a package from body, at most 16 MiB. It stores each in the slice of its
// size that allocate returns.
func ReadEntries(body io.Reader, entryCount int, allocate func(size int) []byte) ([][]byte, error) {
	entries, prefix := make([][]byte, entryCount), make([]byte, 2)
	for index := range entries {
		_, err := io.ReadFull(body, prefix)
		if err == nil {
			entries[index] = allocate(int(binary.BigEndian.Uint16(prefix)))
			_, err = io.ReadFull(body, entries[index])
		}
		if err != nil {
			return nil, fmt.Errorf("read entry %d of %d: %w", index+1, entryCount, err)
		}
	}
	return entries, nil
}

// AllocateEntry is the allocator of ReadEntries for a caller that reuses no memory.
func AllocateEntry(size int) []byte { return make([]byte, size) }

func readBytes(source io.Reader, size int) ([]byte, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(source, data)
	return data, err
}
