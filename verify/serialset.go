package verify

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"iter"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"heliotrope.example/mtca/mtc"
)

// SerialSet is a compressed set of serial numbers. The zero value is empty. Methods that do not
// change the set may run concurrently.
type SerialSet struct {
	bitmap roaring64.Bitmap
}

// Add inserts serial.
func (s *SerialSet) Add(serial mtc.Serial) { s.bitmap.Add(uint64(serial)) }

// Contains reports whether serial is in the set. A nil set is empty.
func (s *SerialSet) Contains(serial mtc.Serial) bool {
	return s != nil && s.bitmap.Contains(uint64(serial))
}

// Len returns the number of serial numbers. A nil set is empty.
func (s *SerialSet) Len() uint64 {
	if s == nil {
		return 0
	}
	return s.bitmap.GetCardinality()
}

// Subtract returns a new set with the serial numbers of s that are not in other.
func (s *SerialSet) Subtract(other *SerialSet) *SerialSet {
	return &SerialSet{*roaring64.AndNot(&s.bitmap, &other.bitmap)}
}

// All yields the serial numbers in increasing order.
func (s *SerialSet) All() iter.Seq[mtc.Serial] {
	return func(yield func(mtc.Serial) bool) {
		for iterator := s.bitmap.Iterator(); iterator.HasNext(); {
			if !yield(mtc.Serial(iterator.Next())) {
				return
			}
		}
	}
}

// Backward yields the serial numbers in decreasing order.
func (s *SerialSet) Backward() iter.Seq[mtc.Serial] {
	return func(yield func(mtc.Serial) bool) {
		for iterator := s.bitmap.ReverseIterator(); iterator.HasNext(); {
			if !yield(mtc.Serial(iterator.Next())) {
				return
			}
		}
	}
}

// RemoveExpired removes the expired serial numbers, and compresses the rest.
func (s *SerialSet) RemoveExpired(expired ExpiredSizes) {
	for i, size := range expired {
		s.bitmap.RemoveRange(uint64(mtc.NewSerial(uint16(i+1), 0)), uint64(mtc.NewSerial(uint16(i+1), size)))
	}
	s.bitmap.RunOptimize()
}

// MarshalBinary returns the set in the portable 64-bit format of the Roaring format specification.
func (s *SerialSet) MarshalBinary() ([]byte, error) { return s.bitmap.ToPortableBytes() }

// UnmarshalBinary is the inverse of MarshalBinary.
func (s *SerialSet) UnmarshalBinary(data []byte) error {
	input := bytes.NewReader(data)
	_, err := s.bitmap.ReadPortableFrom(input)
	if err == nil {
		err = s.bitmap.Validate()
	}
	if err != nil {
		return fmt.Errorf("the set of serial numbers is malformed: %w", err)
	}
	if input.Len() > 0 {
		return fmt.Errorf("%d bytes follow the set of serial numbers", input.Len())
	}
	return nil
}

// MarshalText returns the base64 of MarshalBinary.
func (s *SerialSet) MarshalText() ([]byte, error) {
	data, err := s.MarshalBinary()
	return base64.StdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText is the inverse of MarshalText.
func (s *SerialSet) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	return s.UnmarshalBinary(data)
}
