package shardapi

// A shard sends one stream of entries to the sequencer of each CA, and starts new streams after each override. The epoch that
// names a stream has the CA's index in its high bits, and the number of earlier overrides in its low overrideBitCount bits.
const (
	overrideBitCount = 10
	// MaxOverrideCount is the number of overrides that one shard can have.
	MaxOverrideCount = 1<<overrideBitCount - 1
	// MaxCACount bounds the CAs of a cluster, retired ones included.
	MaxCACount = 1 << (16 - overrideBitCount)
)

// MakeEpoch returns the epoch of the stream to the CA with caIndex after overrideCount overrides.
func MakeEpoch(caIndex int, overrideCount uint16) uint16 {
	return uint16(caIndex)<<overrideBitCount | overrideCount
}

// GetCAIndex returns the index of the CA that receives the entries of epoch.
func GetCAIndex(epoch uint16) int { return int(epoch >> overrideBitCount) }
