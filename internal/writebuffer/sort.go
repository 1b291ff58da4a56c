package writebuffer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	inlineWordCount = 3
	inlineKeyBytes  = 1 + 8*inlineWordCount
	// Fewer items are sorted by comparison.
	minRadixSortCount = 32
)

// sortItem contains the bytes of a key after its first, up to inlineKeyBytes, so that few comparisons read the record.
type sortItem struct {
	words     [inlineWordCount]uint64
	keyLength uint32
	address   address
}

func makeSortItem(key []byte, a address) sortItem {
	var inline [inlineKeyBytes]byte
	copy(inline[:], key)
	item := sortItem{keyLength: uint32(len(key)), address: a}
	for i := range item.words {
		item.words[i] = binary.BigEndian.Uint64(inline[1+8*i:])
	}
	return item
}

func (c chunkList) compareKeys(x, y *sortItem) int {
	for i, word := range &x.words {
		if word != y.words[i] {
			return cmp.Compare(word, y.words[i])
		}
	}
	if max(x.keyLength, y.keyLength) <= inlineKeyBytes {
		return cmp.Compare(x.keyLength, y.keyLength)
	}
	return bytes.Compare(c.readKey(x.address), c.readKey(y.address))
}

// sortLatest returns the address of the latest of items for each key, in key order. They belong to one table.
func (c chunkList) sortLatest(items []sortItem) []address {
	c.sortItems(items, make([]sortItem, len(items)), 0)
	addresses := make([]address, 0, len(items))
	for i := range items {
		if i == len(items)-1 || c.compareKeys(&items[i], &items[i+1]) != 0 {
			addresses = append(addresses, items[i].address)
		}
	}
	return addresses
}

// sortItems sorts by key and then by address. It is a radix sort that starts at the first bit in which items differ.
// Their words before wordIndex are equal, and scratch is at least as long as items.
func (c chunkList) sortItems(items, scratch []sortItem, wordIndex int) {
	if len(items) < minRadixSortCount || wordIndex == inlineWordCount {
		slices.SortFunc(items, func(x, y sortItem) int {
			if order := c.compareKeys(&x, &y); order != 0 {
				return order
			}
			return cmp.Compare(x.address, y.address)
		})
		return
	}
	var differences uint64
	for i := range items {
		differences |= items[i].words[wordIndex] ^ items[0].words[wordIndex]
	}
	if differences == 0 {
		c.sortItems(items, scratch, wordIndex+1)
		return
	}
	shift := max(bits.Len64(differences)-8, 0)
	var offsets [256]int // by digit: first the count of its items, then the index of the next one
	for i := range items {
		offsets[byte(items[i].words[wordIndex]>>shift)]++
	}
	start := 0
	for digit, count := range &offsets {
		offsets[digit], start = start, start+count
	}
	for i := range items {
		offset := &offsets[byte(items[i].words[wordIndex]>>shift)]
		scratch[*offset] = items[i]
		*offset++
	}
	copy(items, scratch)
	start = 0
	for _, end := range &offsets {
		if end-start > 1 {
			c.sortItems(items[start:end], scratch, wordIndex)
		}
		start = end
	}
}
