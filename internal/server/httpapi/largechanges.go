package httpapi

import (
	"context"
	"errors"
	"sync"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/groups"
)

// largeChangeGate bounds the polls that hold a large change, since even the smallest page takes one of any size.
type largeChangeGate struct {
	slots budget

	mutex sync.Mutex
	// No reply is admitted unless isReading, so a late one takes no slot.
	hasSlot, isReading bool
}

// readPage keeps any slot until release, unless the page is empty.
func (g *largeChangeGate) readPage(
	ctx context.Context, x *exchange, options client.ChangeOptions, read groups.Reader,
) (client.ChangePage, error) {
	g.setReading(true)
	page, err := read(change.WithReplyGate(ctx, g.admit), options)
	g.setReading(false)
	if errors.Is(err, client.ErrNotReserved) {
		g.release()
		if g.slots.Acquire(ctx, 1) != nil {
			return page, x.newRefusal(record.CodeUnavailable,
				"this node has %d polls of large changes in progress, which is the limit", g.slots.size)
		}
		// A long poll must not hold the slot.
		g.hasSlot, options.Wait = true, 0
		page, err = read(ctx, options)
	}
	if len(page.Changes) == 0 {
		g.release()
	}
	return page, err
}

func (g *largeChangeGate) setReading(isReading bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isReading = isReading
}

func (g *largeChangeGate) admit() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isReading {
		return false
	}
	g.hasSlot = g.hasSlot || g.slots.TryAcquire(1)
	return g.hasSlot
}

func (g *largeChangeGate) release() {
	if g.hasSlot {
		g.hasSlot = false
		g.slots.Release(1)
	}
}
