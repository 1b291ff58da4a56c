package accounts

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/rpc"
)

func TestSecondRequestSharesOnlyAConclusiveRead(t *testing.T) {
	const readTime, secondStartTime = time.Second, 300 * time.Millisecond
	earlier, later := new(Account), new(Account)
	for _, test := range []struct {
		name                 string
		firstTimeout, maxAge time.Duration
		firstAccount         *Account
		firstError           error
		expected             *Account
		expectedError        error
		expectedEndTime      time.Duration
	}{
		{"success", time.Minute, time.Minute, earlier, nil, earlier, nil, readTime},
		{"lease too old", time.Minute, secondStartTime, earlier, nil, later, nil, secondStartTime + readTime},
		{"account created meanwhile", time.Minute, time.Minute, nil, nil, later, nil, 2 * readTime},
		{"shard down", time.Minute, time.Minute, nil, rpc.ErrUnavailable, nil, rpc.ErrUnavailable, readTime},
		{"timeout of the first request", readTime, time.Minute, nil, rpc.ErrUnavailable, later, nil, 2 * readTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			reads := newSharedReads(func(shardapi.AccountID, time.Duration) (*Account, error) {
				isFirst := time.Now().Equal(startTime)
				time.Sleep(readTime)
				if isFirst {
					return test.firstAccount, test.firstError
				}
				return later, nil
			})
			go func() { _, _, _ = reads.fetchLease(shardapi.AccountID{}, startTime, test.firstTimeout) }()
			time.Sleep(secondStartTime)
			found, _, err := reads.fetchLease(shardapi.AccountID{}, time.Now().Add(-test.maxAge), time.Minute)
			if endTime := time.Since(startTime); found != test.expected || !errors.Is(err, test.expectedError) || endTime != test.expectedEndTime {
				t.Errorf("%s: got account %p and error %v after %v, expected %p and %v after %v",
					test.name, found, err, endTime, test.expected, test.expectedError, test.expectedEndTime)
			}
			if len(reads.pending) > 0 {
				t.Errorf("%s: a read is still pending", test.name)
			}
		})
	}
}
