package simulation

import (
	"context"
	"log/slog"
	"slices"
	"time"
)

// observingHandler stamps log records with virtual time, counts them by message, and treats a
// panic that a replica survived as a violation.
type observingHandler struct {
	cluster    *cluster
	next       slog.Handler // may be nil
	attributes []slog.Attr
}

func (*observingHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelDebug
}

func (h *observingHandler) Handle(ctx context.Context, record slog.Record) error {
	h.cluster.counts[record.Message]++
	if record.Message == "recovered from a panic" {
		var attributes []slog.Attr
		record.Attrs(func(attribute slog.Attr) bool {
			attributes = append(attributes, attribute)
			return true
		})
		h.cluster.report("absence of panics", "%v %v", h.attributes, attributes)
	}
	if h.next == nil || record.Level < slog.LevelInfo {
		return nil
	}
	record.Time = time.Time{}
	return h.next.WithAttrs(append([]slog.Attr{slog.Duration("time", h.cluster.Elapsed())}, h.attributes...)).Handle(ctx, record)
}

func (h *observingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &observingHandler{h.cluster, h.next, slices.Concat(h.attributes, attributes)}
}

func (h *observingHandler) WithGroup(string) slog.Handler { return h }
