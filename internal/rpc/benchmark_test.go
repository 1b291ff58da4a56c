package rpc

import (
	"sync"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tuning"
)

// BenchmarkCall reports the CPU time of both ends for a call that has its own frames, for one that shares them, and
// for a large one.
func BenchmarkCall(b *testing.B) {
	for _, workload := range []struct {
		name                   string
		callerCount, byteCount int
		pause                  time.Duration
	}{{"alone", 1, 200, 2 * time.Millisecond}, {"batched", 500, 200, 0}, {"large", 1, 100 << 10, 2 * time.Millisecond}} {
		b.Run(workload.name, func(b *testing.B) {
			config, loop := newTLSConfig(b, RoleFrontend), eventloop.New()
			defer loop.Stop()
			group := NewGroupCaller(loop, []Caller{dial(b, config, startServer(b, config, replyWithRequest))})
			testutil.RequireNoError(b, callEcho(group, "connect", testTimeout))
			request := &acme.Identifier{Value: string(make([]byte, workload.byteCount))}
			b.ReportAllocs()
			b.ResetTimer()
			startTime := tuning.ReadCPUTime()
			var callers sync.WaitGroup
			for first := range workload.callerCount {
				callers.Go(func() {
					for index := first; index < b.N; index += workload.callerCount {
						if _, err := echo.Call(group, request, testTimeout); err != nil {
							b.Error(err)
						}
						time.Sleep(workload.pause)
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64(tuning.ReadCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
