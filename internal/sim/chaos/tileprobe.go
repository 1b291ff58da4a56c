package chaos

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"heliotrope.example/mtca/internal/sim/load"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/mtc"
)

const (
	tileProbeInterval = 50 * time.Millisecond
	tileProbeTimeout  = 5 * time.Second
	tileLatencyTarget = time.Second
)

// TileProbe counts the requests of a client that fetches one small partial bundle on each new connection.
type TileProbe struct {
	Requests int `json:"requests"`
	// Failed counts those without the bundle, and Late the others that missed tileLatencyTarget.
	Failed         int     `json:"failed"`
	Late           int     `json:"late"`
	LongestSeconds float64 `json:"longest_seconds"`
}

// probeTiles sends requests at a fixed rate until ctx ends, and waits for them.
func probeTiles(ctx context.Context, logURL string) (result TileProbe) {
	client := &http.Client{Timeout: tileProbeTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return load.DialFrom(ctx, netip.AddrFrom4([4]byte{127, 3, 0, 1}), address)
		},
	}}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for timeutil.Sleep(ctx, tileProbeInterval) == nil {
		requests.Go(func() {
			start := time.Now()
			isFetched := fetchResource(client, logURL+mtc.Tile{Level: mtc.EntriesLevel, Width: 1}.Path())
			elapsed := time.Since(start)
			mutex.Lock()
			defer mutex.Unlock()
			result.Requests++
			result.LongestSeconds = max(result.LongestSeconds, elapsed.Seconds())
			if !isFetched {
				result.Failed++
			} else if elapsed > tileLatencyTarget {
				result.Late++
			}
		})
	}
	requests.Wait()
	return result
}

func fetchResource(client *http.Client, url string) bool {
	response, err := client.Get(url)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusOK
}
