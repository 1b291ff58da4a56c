package orders

import (
	"testing"
	"time"

	"heliotrope.example/mtca/internal/api/shardapi"
)

func TestConvertedTimeAllowsForDifferentClockRates(t *testing.T) {
	reading := clockReading{shardapi.LeaderTime{Monotonic: time.Minute}, time.Now()}
	for offset, expected := range map[time.Duration]time.Duration{10 * time.Second: 69 * time.Second, -10 * time.Second: 49 * time.Second} {
		if actual := reading.convertTime(reading.receiptTime.Add(offset)).Monotonic; actual != expected {
			t.Errorf("the offset %v gives %v, expected %v", offset, actual, expected)
		}
	}
}
