// Package logging provides a structured logger that is safe to call from a node's event loop: it
// never waits for its writer, and it limits the rate of each message.
//
// Messages are the keys of the rate limit, so they must be constants. Details go in attributes.
package logging

import (
	"context"
	"io"
	"log/slog"
	"time"
)

// FormatJSON selects one JSON object a line. Any other format selects key=value text.
const FormatJSON = "json"

// New returns a logger that writes records of at least level to w in the background. Call Flush
// before the process exits.
func New(w io.Writer, format string, level slog.Level) *slog.Logger {
	output := &queue{destination: w}
	options := &slog.HandlerOptions{Level: level}
	var formatter slog.Handler = slog.NewTextHandler(output, options)
	if format == FormatJSON {
		formatter = slog.NewJSONHandler(output, options)
	}
	// Reports of missing records bypass the level and the rate limit.
	output.reportDropped = func(count int) {
		writeReport(formatter, slog.LevelWarn,
			"log records dropped because the output is slow", slog.Int("count", count))
	}
	rateLimiter := newLimiter(func(key messageKey, count int) {
		writeReport(formatter, key.level, "log records suppressed",
			slog.String("suppressed_msg", key.message), slog.Int("count", count))
	})
	return slog.New(&handler{formatter, rateLimiter, output})
}

// Flush reports the pending counts of suppressed records, and waits until all records are written
// or ctx ends. It does nothing for a logger that does not derive from New.
func Flush(ctx context.Context, logger *slog.Logger) error {
	h, ok := logger.Handler().(*handler)
	if !ok {
		return nil
	}
	h.limiter.endWindow()
	return h.output.waitUntilEmpty(ctx)
}

// WithoutRateLimit returns a logger for an audit trail, which shares the output of logger.
func WithoutRateLimit(logger *slog.Logger) *slog.Logger {
	if h, ok := logger.Handler().(*handler); ok {
		return slog.New(h.formatter)
	}
	return logger
}

// handler shares its limiter and output with the handlers derived from it.
type handler struct {
	formatter slog.Handler
	limiter   *limiter
	output    *queue
}

func (h *handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.formatter.Enabled(ctx, level)
}

func (h *handler) Handle(ctx context.Context, record slog.Record) error {
	if !h.limiter.admit(messageKey{record.Level, record.Message}) {
		return nil
	}
	return h.formatter.Handle(ctx, record)
}

func (h *handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &handler{h.formatter.WithAttrs(attributes), h.limiter, h.output}
}

func (h *handler) WithGroup(name string) slog.Handler {
	return &handler{h.formatter.WithGroup(name), h.limiter, h.output}
}

func writeReport(formatter slog.Handler, level slog.Level, message string, attributes ...slog.Attr) {
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.AddAttrs(attributes...)
	_ = formatter.Handle(context.Background(), record) // The queue's Write never fails.
}
