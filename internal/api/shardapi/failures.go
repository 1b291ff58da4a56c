package shardapi

import (
	"bytes"
	"crypto/sha256"
	"sort"
	"time"

	"heliotrope.example/mtca/internal/rpc"
)

//msgp:vartuple FailureStreak FailureRequest StreakSelection StreakList

// An account's shard has a FailureStreak for each name that the account has failed to validate since its last success. Frontends
// pause a name whose streak is long. Account.FailureHashes tells them which names have one, so any other name costs no call.
//
// A frontend adds a failure after it is stored, and deletes the streak before it stores a success, so a crash can only shorten
// a streak. Its account may be a lease old, so a success can miss a streak that has just begun, and leave that one day counted.
var (
	// RecordFailure has no effect if the account has MaxStreakCount other streaks.
	RecordFailure = rpc.NewMethod[FailureRequest, rpc.Empty](450, "shard.RecordFailure", rpc.RoleFrontend)
	// ListStreaks includes those that have expired.
	ListStreaks   = rpc.NewMethod[StreakSelection, StreakList](451, "shard.ListStreaks", rpc.RoleFrontend)
	DeleteStreaks = rpc.NewMethod[StreakSelection, rpc.Empty](452, "shard.DeleteStreaks", rpc.RoleFrontend)
)

const (
	// MaxStreakCount bounds Account.FailureHashes, which each lease on the account copies.
	MaxStreakCount = 10_000
	// StreakLifetime is the time without a failure after which a streak has expired.
	StreakLifetime = 30 * 24 * time.Hour
)

// FailureHash identifies a name within one account. Of two names with the same hash, only the first to fail gets a streak.
type FailureHash [4]byte

// HashFailure returns the hash of name, the value of an identifier.
func HashFailure(account AccountID, name string) FailureHash {
	var buffer [280]byte
	hash := sha256.Sum256(append(append(buffer[:0], account[:]...), name...))
	return FailureHash(hash[:])
}

// FailureStreak counts the failed validations of one name by one account.
type FailureStreak struct {
	Name string
	// Token is the secret in the link with which the subscriber resumes.
	Token [16]byte
	// DayCount is the number of days, in UTC, that have had a failure.
	DayCount int
	// FirstTime and LastTime are those of the first failure of the first and of the last such day, in Unix seconds.
	FirstTime, LastTime int64
}

// HasExpired is also true for a streak that is dated over a day ahead, because a clock was wrong.
func (s *FailureStreak) HasExpired(now time.Time) bool {
	age := now.Sub(time.Unix(s.LastTime, 0))
	return age > StreakLifetime || age < -24*time.Hour
}

// FailureRequest reports a failed validation. A new streak gets Token.
type FailureRequest struct {
	Account AccountID
	Name    string
	Token   [16]byte
}

// StreakSelection selects the streaks of Account that have one of Hashes, or all if that is empty.
type StreakSelection struct {
	Account AccountID
	Hashes  []FailureHash
}

// StreakList is the reply of ListStreaks.
type StreakList struct{ Streaks []FailureStreak }

// CountFailureHashes returns the number of the account's streaks.
func (a *Account) CountFailureHashes() int { return len(a.FailureHashes) / len(FailureHash{}) }

// GetFailureHash returns the element of FailureHashes at index.
func (a *Account) GetFailureHash(index int) FailureHash {
	return FailureHash(a.FailureHashes[index*len(FailureHash{}):])
}

// FindFailureHash returns the index that hash has or would have in FailureHashes.
func (a *Account) FindFailureHash(hash FailureHash) (index int, found bool) {
	return sort.Find(a.CountFailureHashes(), func(index int) int {
		other := a.GetFailureHash(index)
		return bytes.Compare(hash[:], other[:])
	})
}
