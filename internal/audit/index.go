package audit

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"net"
	"strings"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/mtc"
)

// The index of a segment maps a key, which is a hash, to the blocks that may have records with it. The low bits of a key
// select a bucket. A stored entry has 4 bytes: the other bits of the key, and the block.
const (
	bucketBitCount = 10
	bucketCount    = 1 << bucketBitCount
	keyMask        = 1<<(32-blockBitCount+bucketBitCount) - 1
	entrySize      = 4

	// orderPrefixSize covers the shard and the creation time of an order in units of 256 ms. Like the high bits of a serial
	// number, it is shared by neighboring records, so these keys take almost no space.
	orderPrefixSize = 7
	serialShift     = 8
	// A name has a key for each of its suffixes of 2 to maxLabelCount labels, which serve queries for names and for domains.
	maxLabelCount = 4
)

// The domains of keys.
const (
	domainName = iota + 1
	domainNetwork
	domainMethod
	domainAccount
	domainOrder
	domainSerial
	domainRange // has one key, for all records with a range of serial numbers
	domainSerialBlock
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// keyHasher computes keys without allocating. A collision costs only the read of a block.
type keyHasher struct{ input []byte }

func hashKey[T string | []byte](h *keyHasher, domain byte, value T) uint32 {
	h.input = append(append(h.input[:0], domain), value...)
	return crc32.Checksum(h.input, castagnoliTable) & keyMask
}

func (h *keyHasher) hashOrder(order []byte) uint32 {
	return hashKey(h, domainOrder, order[:min(len(order), orderPrefixSize)])
}

func (h *keyHasher) hashSerial(serial mtc.Serial) uint32 {
	return hashKey(h, domainSerial, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(serial)>>serialShift))
}

func (h *keyHasher) hashSerialBlock(serial mtc.Serial) uint32 {
	return hashKey(h, domainSerialBlock, binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(sequencerapi.GetBlockStart(serial))))
}

// visitSuffixes calls visit with the indexed suffixes of name, shortest first. A name of one label has none.
func visitSuffixes(name string, visit func(suffix string)) {
	dotIndex := strings.LastIndexByte(name, '.')
	for labelCount := 2; dotIndex >= 0 && labelCount <= maxLabelCount; labelCount++ {
		dotIndex = strings.LastIndexByte(name[:dotIndex], '.')
		visit(name[dotIndex+1:])
	}
}

// findLongestSuffix returns the last suffix of visitSuffixes, or "".
func findLongestSuffix(name string) (longest string) {
	visitSuffixes(name, func(suffix string) { longest = suffix })
	return longest
}

// getNetwork returns the /24 of an IPv4 address, or the /48 of an IPv6 address.
func getNetwork(address []byte) []byte {
	if len(address) == net.IPv6len {
		return address[:6]
	}
	return address[:min(len(address), 3)]
}

// listKeys returns keys of which each match has one, or nil if q needs a scan.
func (q *Query) listKeys() []uint32 {
	name := findLongestSuffix(cmp.Or(q.Name, q.Domain))
	switch h := new(keyHasher); {
	case q.Serial != 0:
		return []uint32{h.hashSerial(q.Serial), hashKey(h, domainRange, ""), h.hashSerialBlock(q.Serial)}
	case len(q.Order) > 0:
		return []uint32{h.hashOrder(q.Order)}
	case name != "" && q.Name != "":
		return []uint32{hashKey(h, domainName, name)}
	case name != "":
		_, parent, _ := strings.Cut(q.Domain, ".")
		return []uint32{hashKey(h, domainName, name), hashKey(h, domainName, findLongestSuffix("*."+parent))}
	case len(q.Account) > 0:
		return []uint32{hashKey(h, domainAccount, q.Account)}
	case len(q.Network) > 0 && int(q.NetworkBitCount) >= 8*len(getNetwork(q.Network)):
		return []uint32{hashKey(h, domainNetwork, getNetwork(q.Network))}
	case bits.OnesCount8(uint8(q.Methods)) == 1:
		return []uint32{hashKey(h, domainMethod, []byte{byte(q.Methods)})}
	}
	return nil
}

type indexEntry struct{ key, block uint32 }

// openIndex is the index of the open segment. It depends only on the segment's records.
type openIndex struct {
	// entries only grows, so that a query can keep a prefix.
	entries []indexEntry
	// recent contains the last entry for some low bits of a key, which avoids most duplicates.
	recent [512]struct {
		indexEntry
		isSet bool
	}
	hasher keyHasher
}

func (x *openIndex) addRecord(record *Record, block uint32) {
	for _, name := range record.Names {
		visitSuffixes(name, func(suffix string) { x.addEntry(indexEntry{hashKey(&x.hasher, domainName, suffix), block}) })
	}
	if len(record.Address) > 0 {
		x.addEntry(indexEntry{hashKey(&x.hasher, domainNetwork, getNetwork(record.Address)), block})
	}
	for remaining := record.Methods; remaining != 0; remaining &= remaining - 1 {
		x.addEntry(indexEntry{hashKey(&x.hasher, domainMethod, []byte{byte(remaining & -remaining)}), block})
	}
	for _, serial := range record.Serials {
		x.addEntry(indexEntry{x.hasher.hashSerial(serial), block})
	}
	if len(record.Account) > 0 {
		x.addEntry(indexEntry{hashKey(&x.hasher, domainAccount, record.Account), block})
	}
	if len(record.Order) > 0 {
		x.addEntry(indexEntry{x.hasher.hashOrder(record.Order), block})
	}
	if record.hasBlock() {
		x.addEntry(indexEntry{x.hasher.hashSerialBlock(record.NodeDetail.Block.Start), block})
	}
	if record.hasRange() {
		x.addEntry(indexEntry{hashKey(&x.hasher, domainRange, ""), block})
	}
}

func (x *openIndex) addEntry(entry indexEntry) {
	if slot := &x.recent[entry.key%uint32(len(x.recent))]; !slot.isSet || slot.indexEntry != entry {
		slot.indexEntry, slot.isSet = entry, true
		x.entries = append(x.entries, entry)
	}
}

// visitBuckets calls visit with the stored form of each bucket that has entries, in ascending order.
func (x *openIndex) visitBuckets(visit func(bucket uint32, encoded []byte)) {
	var offsets [bucketCount + 1]int
	for _, entry := range x.entries {
		offsets[entry.key%bucketCount+1] += entrySize
	}
	for bucket := range bucketCount {
		offsets[bucket+1] += offsets[bucket]
	}
	encoded, next := make([]byte, entrySize*len(x.entries)), offsets
	for _, entry := range x.entries {
		binary.BigEndian.PutUint32(encoded[next[entry.key%bucketCount]:], entry.key>>bucketBitCount<<blockBitCount|entry.block)
		next[entry.key%bucketCount] += entrySize
	}
	for bucket := range uint32(bucketCount) {
		if offsets[bucket] < offsets[bucket+1] {
			visit(bucket, encoded[offsets[bucket]:offsets[bucket+1]])
		}
	}
}

// appendBlocks appends the blocks that the stored bucket of key lists for it.
func appendBlocks(blocks []uint32, bucket []byte, key uint32) []uint32 {
	for ; len(bucket) >= entrySize; bucket = bucket[entrySize:] {
		if entry := binary.BigEndian.Uint32(bucket); entry>>blockBitCount == key>>bucketBitCount {
			blocks = append(blocks, entry%blocksPerSegment)
		}
	}
	return blocks
}
