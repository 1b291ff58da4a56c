package state

import (
	"slices"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/writebuffer"
)

// streakCheckCount is how many streaks of an account are checked for expiry when it gets a new one. They are those with the next
// hashes, and so a random sample, which keeps the expired ones of an active account below half without a scan.
const streakCheckCount = 2

const failureHashSize = len(shardapi.FailureHash{})

func makeStreakKey(account shardapi.AccountID, hash shardapi.FailureHash) []byte {
	return slices.Concat([]byte{tableStreaks}, account[:], hash[:])
}

func getStreak(reader writebuffer.Reader, account shardapi.AccountID, hash shardapi.FailureHash) (*shardapi.FailureStreak, error) {
	return getRecord[shardapi.FailureStreak](reader, makeStreakKey(account, hash))
}

// selectHashes returns the account of selection, or nil, and the selected hashes.
func selectHashes(reader writebuffer.Reader, selection *shardapi.StreakSelection) (*shardapi.Account, []shardapi.FailureHash, error) {
	account, err := GetAccount(reader, selection.Account)
	if account == nil {
		return nil, nil, err
	}
	hashes := selection.Hashes
	if len(hashes) == 0 {
		for index := range account.CountFailureHashes() {
			hashes = append(hashes, account.GetFailureHash(index))
		}
	}
	return account, hashes, nil
}

// ListStreaks may run off the loop.
func ListStreaks(reader writebuffer.Reader, selection *shardapi.StreakSelection) (*shardapi.StreakList, error) {
	_, hashes, err := selectHashes(reader, selection)
	list := new(shardapi.StreakList)
	for _, hash := range hashes {
		streak, err := getStreak(reader, selection.Account, hash)
		if err != nil {
			return nil, err
		}
		if streak != nil {
			list.Streaks = append(list.Streaks, *streak)
		}
	}
	return list, err
}

func (t *accountTable) recordFailure(batch *writebuffer.Buffer, now time.Time, request *shardapi.FailureRequest) error {
	hash := shardapi.HashFailure(request.Account, request.Name)
	streak, err := getStreak(batch, request.Account, hash)
	if err != nil {
		return err
	}
	if streak == nil {
		if isAdded, err := t.addFailureHash(batch, now, request.Account, hash); !isAdded {
			return err
		}
	}
	switch {
	case streak == nil || streak.HasExpired(now):
		streak = &shardapi.FailureStreak{Name: request.Name, Token: request.Token, FirstTime: now.Unix()}
	case streak.Name != request.Name || toDay(now) <= toDay(time.Unix(streak.LastTime, 0)):
		return nil
	}
	streak.DayCount++
	streak.LastTime = now.Unix()
	return t.encoder.put(batch, makeStreakKey(request.Account, hash), streak)
}

// addFailureHash reports whether the account exists and has room for hash. It keeps the account's version, which protects only
// the fields that UpdateAccount sets.
func (t *accountTable) addFailureHash(batch *writebuffer.Buffer, now time.Time, id shardapi.AccountID, hash shardapi.FailureHash) (bool, error) {
	account, err := GetAccount(batch, id)
	if account == nil {
		return false, err
	}
	var expired []shardapi.FailureHash
	index, _ := account.FindFailureHash(hash)
	for offset := range min(streakCheckCount, account.CountFailureHashes()) {
		candidate := account.GetFailureHash((index + offset) % account.CountFailureHashes())
		streak, err := getStreak(batch, id, candidate)
		if err != nil {
			return false, err
		}
		if streak == nil || streak.HasExpired(now) {
			expired = append(expired, candidate)
		}
	}
	removeStreaks(batch, account, expired)
	if account.CountFailureHashes() >= shardapi.MaxStreakCount {
		return false, nil
	}
	index, _ = account.FindFailureHash(hash)
	account.FailureHashes = slices.Insert(account.FailureHashes, index*failureHashSize, hash[:]...)
	return true, t.encoder.put(batch, makeAccountKey(id), account)
}

func (t *accountTable) deleteStreaks(batch *writebuffer.Buffer, _ time.Time, selection *shardapi.StreakSelection) error {
	account, hashes, err := selectHashes(batch, selection)
	if account == nil || !removeStreaks(batch, account, hashes) {
		return err
	}
	return t.encoder.put(batch, makeAccountKey(account.ID), account)
}

// removeStreaks reports whether it has changed account, which the caller must then store. Ascending hashes move the fewest bytes.
func removeStreaks(batch *writebuffer.Buffer, account *shardapi.Account, hashes []shardapi.FailureHash) (isChanged bool) {
	for _, hash := range slices.Backward(hashes) {
		if index, found := account.FindFailureHash(hash); found {
			account.FailureHashes = slices.Delete(account.FailureHashes, index*failureHashSize, (index+1)*failureHashSize)
			batch.Delete(makeStreakKey(account.ID, hash))
			isChanged = true
		}
	}
	return isChanged
}
