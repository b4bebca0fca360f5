package sim

import (
	"context"
	"errors"
	"log/slog"

	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// guardWatcher fails the run when a node's own guard has stopped a bug, which then shows only in its log.
type guardWatcher struct {
	slog.Handler
	process *Process
}

func (c *Cluster) newWatchedLogger(p *Process) *slog.Logger {
	return slog.New(guardWatcher{c.newLogger(p).Handler(), p})
}

// Enabled implements slog.Handler.
func (w guardWatcher) Enabled(ctx context.Context, level slog.Level) bool {
	return level >= slog.LevelError || w.Handler.Enabled(ctx, level)
}

// Handle implements slog.Handler.
func (w guardWatcher) Handle(ctx context.Context, entry slog.Record) error {
	c := w.process.cluster
	for attribute := range entry.Attrs {
		if err, _ := attribute.Value.Any().(error); errors.Is(err, manifest.ErrInvalid) && c.bucket.lastDamageAt == 0 {
			c.failf("invariant", "%v: %v", w.process, err)
		}
	}
	return w.Handler.Handle(ctx, entry)
}
