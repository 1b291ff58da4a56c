package shard

import (
	"fmt"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

func (f *fixture) createTestAccount() {
	call(f, shardapi.ClaimKey, &shardapi.ClaimRequest{Claim: shardapi.KeyClaim{Account: testAccount}, NewAccount: &shardapi.Account{ID: testAccount}})
}

func (f *fixture) recordFailure(name string, token byte) {
	call(f, shardapi.RecordFailure, &shardapi.FailureRequest{Account: testAccount, Name: name, Token: [16]byte{token}})
}

// listStreaks returns the streaks of testAccount by name, and requires that the account has exactly their hashes.
func (f *fixture) listStreaks(t *testing.T) map[string]shardapi.FailureStreak {
	t.Helper()
	streaks, account := make(map[string]shardapi.FailureStreak), call(f, shardapi.GetAccount, &shardapi.AccountRequest{ID: testAccount}).Account
	for _, streak := range call(f, shardapi.ListStreaks, &shardapi.StreakSelection{Account: testAccount}).Streaks {
		streaks[streak.Name] = streak
		if _, found := account.FindFailureHash(shardapi.HashFailure(testAccount, streak.Name)); !found {
			t.Fatalf("the account is missing the hash of %s", streak.Name)
		}
	}
	if account.CountFailureHashes() != len(streaks) {
		t.Fatalf("the account has %d hashes for %d streaks", account.CountFailureHashes(), len(streaks))
	}
	return streaks
}

func TestStreakCountsDaysAndSurvivesRestartsAndAccountUpdates(t *testing.T) {
	const day = 24 * time.Hour
	f := newFixture(t)
	f.createTestAccount()
	for index, step := range []struct {
		delay         time.Duration
		expectedCount int
		expectedToken byte
	}{
		{0, 1, 0}, {time.Minute, 1, 0}, {day, 2, 0}, {0, 2, 0}, {29 * day, 3, 0},
		{-day / 2, 3, 0},                                 // The clock is set back.
		{31 * day, 1, 6}, {day, 2, 6}, {-10 * day, 1, 8}, // The streak expires, and then proves to be dated ahead.
	} {
		f.advanceClock(step.delay)
		f.recordFailure("a.test", byte(index))
		call(f, shardapi.UpdateAccount, &shardapi.Account{ID: testAccount, Version: uint64(index), Contact: []string{fmt.Sprint(index)}})
		f.restartShard()
		if streak := f.listStreaks(t)["a.test"]; streak.DayCount != step.expectedCount || streak.Token[0] != step.expectedToken {
			t.Errorf("after step %d the streak is %+v, expected %+v", index, streak, step)
		}
	}
	f.recordFailure("b.test", 0)
	call(f, shardapi.DeleteStreaks, &shardapi.StreakSelection{Account: testAccount, Hashes: []shardapi.FailureHash{shardapi.HashFailure(testAccount, "a.test"), {}}})
	if streaks := f.listStreaks(t); len(streaks) != 1 || streaks["b.test"].DayCount != 1 {
		t.Errorf("the streaks are %+v, expected only that of b.test", streaks)
	}
}

func TestNameWithTheHashOfAnotherDoesNotExtendItsStreak(t *testing.T) {
	f := newFixture(t)
	f.createTestAccount()
	names := make(map[shardapi.FailureHash]string)
	var first, second string
	for index := 0; first == ""; index++ {
		second = fmt.Sprint(index, ".test")
		hash := shardapi.HashFailure(testAccount, second)
		first, names[hash] = names[hash], second
	}
	f.recordFailure(first, 0)
	f.advanceClock(24 * time.Hour)
	f.recordFailure(second, 0)
	if streaks := f.listStreaks(t); len(streaks) != 1 || streaks[first].DayCount != 1 {
		t.Errorf("the streaks are %+v, expected one day for %s", streaks, first)
	}
}

func TestStreaksOfAnAccountAreBoundedAndExpiredOnesMakeRoom(t *testing.T) {
	f := newFixture(t)
	f.createTestAccount()
	recordFailures := func(prefix string, count int) {
		for index := range count {
			request := &shardapi.FailureRequest{Account: testAccount, Name: fmt.Sprint(prefix, index, ".test")}
			shardapi.RecordFailure.Go(f.caller, request, time.Minute, func(*rpc.Empty, error) {})
		}
		f.environment.Run(10 * time.Second)
	}
	recordFailures("old", shardapi.MaxStreakCount+100)
	if count := len(f.listStreaks(t)); count != shardapi.MaxStreakCount {
		t.Fatalf("the account has %d streaks, expected %d", count, shardapi.MaxStreakCount)
	}
	f.advanceClock(shardapi.StreakLifetime + time.Hour)
	recordFailures("new", 1000)
	if streaks := f.listStreaks(t); streaks["new999.test"].DayCount != 1 || len(streaks) > shardapi.MaxStreakCount-500 {
		t.Errorf("the account has %d streaks, and the last is %+v", len(streaks), streaks["new999.test"])
	}
	call(f, shardapi.DeleteStreaks, &shardapi.StreakSelection{Account: testAccount})
	if count := len(f.listStreaks(t)); count != 0 {
		t.Errorf("the account has %d streaks after their deletion", count)
	}
}
