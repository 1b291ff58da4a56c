package clock

import (
	"log/slog"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/eventloop"
)

func BenchmarkClock(b *testing.B) {
	loop := eventloop.New()
	defer loop.Stop()
	c := Start(Config{
		Loop: loop, ReadSystemClock: time.Now, ListPeers: func() []Peer { return nil }, Interval: time.Hour, PeersAreOptional: true,
		Logger: slog.New(slog.DiscardHandler),
	})
	loop.Run(func() {})
	for name, read := range map[string]func(){"time.Now": func() { _ = time.Now() }, "Now": func() { _ = c.Now() }, "CheckClock": func() { _ = c.CheckClock() }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
