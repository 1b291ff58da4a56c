// Package coroutines runs a frontend's requests and checks as coroutines on event loops, instead of as goroutines.
// Another loop starts only when the others fall behind, so the work stays on few cores. That saves a tenth of the CPU
// time, as a lower GOMAXPROCS does too, at a higher latency. And requests time out if many of them block in anything but
// a Cond (journal/frontend-loop.md). To build the product with it, on amd64:
//
//	go run ./experiments/coroutines/overlay bin/overlay
//	go build -overlay bin/overlay/overlay.json -pgo cmd/mtca/cpu.pgo -o bin/ ./cmd/mtca
package coroutines
