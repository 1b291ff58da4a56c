package raftgroup

import (
	"encoding/json/v2"
	"fmt"
	"math/bits"
)

// MaxReplicaID is the highest replica number.
const MaxReplicaID = 64

// ReplicaSet is a set of replica numbers. Number n is bit n-1.
type ReplicaSet uint64

// NewReplicaSet returns the set of ids.
func NewReplicaSet(ids ...uint64) (set ReplicaSet) {
	for _, id := range ids {
		set |= 1 << (id - 1)
	}
	return set
}

// NewReplicaRange returns the set of the numbers from 1 to count.
func NewReplicaRange(count int) ReplicaSet { return 1<<count - 1 }

// Contains reports whether id is in s.
func (s ReplicaSet) Contains(id uint64) bool { return s&NewReplicaSet(id) != 0 }

// Count returns the size of s.
func (s ReplicaSet) Count() int { return bits.OnesCount64(uint64(s)) }

// List returns the numbers in ascending order.
func (s ReplicaSet) List() []uint64 {
	ids := make([]uint64, 0, s.Count())
	for ; s != 0; s &= s - 1 {
		ids = append(ids, uint64(bits.TrailingZeros64(uint64(s))+1))
	}
	return ids
}

func (s ReplicaSet) getLowest() ReplicaSet { return s & -s }

func (s ReplicaSet) String() string { return fmt.Sprint(s.List()) }

// MarshalJSON encodes s as an array of numbers.
func (s ReplicaSet) MarshalJSON() ([]byte, error) { return json.Marshal(s.List()) }

// UnmarshalJSON reverses MarshalJSON.
func (s *ReplicaSet) UnmarshalJSON(text []byte) error {
	var ids []uint64
	err := json.Unmarshal(text, &ids)
	*s = NewReplicaSet(ids...)
	return err
}
