package sequencerapi

import (
	"fmt"
	"iter"
	"log/slog"
	"math/bits"
	"sort"

	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple SerialBlock

const (
	// BlockLength is the number of consecutive serial numbers that a SerialBlock spans.
	BlockLength = 1 << 20

	blockOffsetBytes = 3
	blockBitmapBytes = BlockLength / 8 // not a multiple of blockOffsetBytes
)

// SerialBlock is a nonempty set of serial numbers in [Start, Start+BlockLength). Its encoding is canonical, so equal
// sets give equal events, and it is searched without decoding. Its methods other than Validate require a valid block.
type SerialBlock struct {
	Start mtc.Serial // a multiple of BlockLength
	// Data is the shorter of two encodings of the offsets from Start: ascending big-endian integers of 3 bytes,
	// or a bitmap in which offset n is bit n%8 of byte n/8.
	Data []byte
}

// GetBlockStart returns the Start of a block that contains serial.
func GetBlockStart(serial mtc.Serial) mtc.Serial { return serial &^ (BlockLength - 1) }

// SplitIntoBlocks encodes serials, which must be strictly ascending.
func SplitIntoBlocks(serials iter.Seq[mtc.Serial]) (blocks []SerialBlock) {
	for serial := range serials {
		if start := GetBlockStart(serial); len(blocks) == 0 || blocks[len(blocks)-1].Start != start {
			blocks = append(blocks, SerialBlock{Start: start})
		}
		blocks[len(blocks)-1].Append(serial)
	}
	return blocks
}

// Append adds a serial number of the block's span that is above all others in it.
func (b *SerialBlock) Append(serial mtc.Serial) {
	if !b.isBitmap() && len(b.Data)+blockOffsetBytes > blockBitmapBytes {
		bitmap := make([]byte, blockBitmapBytes)
		for index := range len(b.Data) / blockOffsetBytes {
			offset := b.getOffset(index)
			bitmap[offset/8] |= 1 << (offset % 8)
		}
		b.Data = bitmap
	}
	if offset := serial - b.Start; b.isBitmap() {
		b.Data[offset/8] |= 1 << (offset % 8)
	} else {
		b.Data = append(b.Data, byte(offset>>16), byte(offset>>8), byte(offset))
	}
}

func (b *SerialBlock) isBitmap() bool { return len(b.Data) == blockBitmapBytes }

func (b *SerialBlock) getOffset(index int) mtc.Serial {
	encoded := b.Data[index*blockOffsetBytes:]
	return mtc.Serial(encoded[0])<<16 | mtc.Serial(encoded[1])<<8 | mtc.Serial(encoded[2])
}

// Validate returns an error unless Append could have built b.
func (b *SerialBlock) Validate() error {
	isValid := b.Start == GetBlockStart(b.Start) && b.Start.LogNumber() > 0 && len(b.Data) > 0 && len(b.Data) <= blockBitmapBytes
	if b.isBitmap() {
		isValid = isValid && b.Count()*blockOffsetBytes > blockBitmapBytes
	} else {
		isValid = isValid && len(b.Data)%blockOffsetBytes == 0
		for index := 0; isValid && index < b.Count(); index++ {
			isValid = b.getOffset(index) < BlockLength && (index == 0 || b.getOffset(index-1) < b.getOffset(index))
		}
	}
	if !isValid {
		return fmt.Errorf("the block of serial numbers with start %#x and %d bytes is malformed", uint64(b.Start), len(b.Data))
	}
	return nil
}

// Count returns the number of serial numbers.
func (b *SerialBlock) Count() (count int) {
	if !b.isBitmap() {
		return len(b.Data) / blockOffsetBytes
	}
	for _, value := range b.Data {
		count += bits.OnesCount8(value)
	}
	return count
}

// CountRanges returns the number of maximal ranges of consecutive serial numbers.
func (b *SerialBlock) CountRanges() (count int) {
	var next mtc.Serial
	for serial := range b.All() {
		if serial != next {
			count++
		}
		next = serial + 1
	}
	return count
}

// Contains reports whether serial is in b.
func (b *SerialBlock) Contains(serial mtc.Serial) bool {
	offset := serial - b.Start
	if b.isBitmap() {
		return offset < BlockLength && b.Data[offset/8]&(1<<(offset%8)) != 0
	}
	index := b.findOffset(offset)
	return index < b.Count() && b.getOffset(index) == offset
}

// findOffset returns the index of the first listed offset that is at least offset.
func (b *SerialBlock) findOffset(offset mtc.Serial) int {
	return sort.Search(b.Count(), func(index int) bool { return b.getOffset(index) >= offset })
}

// GetEnd returns the serial number after the highest one.
func (b *SerialBlock) GetEnd() mtc.Serial {
	if !b.isBitmap() {
		return b.Start + b.getOffset(b.Count()-1) + 1
	}
	index := blockBitmapBytes - 1
	for b.Data[index] == 0 {
		index--
	}
	return b.Start + mtc.Serial(index*8+bits.Len8(b.Data[index]))
}

// All yields the serial numbers in ascending order.
func (b *SerialBlock) All() iter.Seq[mtc.Serial] { return b.From(b.Start) }

// From is All without the serial numbers below first.
func (b *SerialBlock) From(first mtc.Serial) iter.Seq[mtc.Serial] {
	firstOffset := min(max(first, b.Start)-b.Start, BlockLength)
	return func(yield func(mtc.Serial) bool) {
		if !b.isBitmap() {
			for index := b.findOffset(firstOffset); index < b.Count() && yield(b.Start+b.getOffset(index)); {
				index++
			}
			return
		}
		for index := firstOffset / 8; index < blockBitmapBytes; index++ {
			for value := b.Data[index]; value != 0; value &= value - 1 {
				if offset := index*8 + mtc.Serial(bits.TrailingZeros8(value)); offset >= firstOffset && !yield(b.Start+offset) {
					return
				}
			}
		}
	}
}

// LogValue implements slog.LogValuer. It omits Data.
func (b *SerialBlock) LogValue() slog.Value {
	return slog.GroupValue(slog.String("start", b.Start.Format()), slog.Int("count", b.Count()))
}
