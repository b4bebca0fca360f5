package logstream

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Request selects what Stream.Read returns.
type Request struct {
	Shards []record.ShardID
	// HeldIndexes has, for some shards, an index through which the reader holds the committed log. The
	// read omits the fragments that end at or before it.
	HeldIndexes map[record.ShardID]uint64
	// Limits bounds the fragments of some shards.
	Limits map[record.ShardID]*ReadLimit
	// Admit, unless nil, is asked for the memory of each fragment, from any task: before the download if a
	// directory gives its size, and then again for 0 bytes. If it refuses, the read returns no fragment of the
	// shard, but still reports every size. OnDrop, unless nil, then gets the size that was admitted.
	Admit  func(shard record.ShardID, sizeBytes int64) bool
	OnDrop func(shard record.ShardID, sizeBytes int64)
	// ShouldSeal seals the stream first. It is only for the stream of a dead process.
	ShouldSeal bool
	// Layout, unless nil, is that of an earlier read of the stream. It saves the requests that open it, and the read
	// then ignores ShouldSeal and any later segment.
	Layout *Layout
	// Listing, unless nil, saves the read its LIST.
	Listing *Listing
	// IgnoresLaterSegments ends a read without ShouldSeal where Listing ends.
	IgnoresLaterSegments bool
	// Window is required unless Shards is empty.
	Window *Window
	// IsCancelled ends the read with context.Canceled once it is set. It does not interrupt sealing.
	IsCancelled atomic.Bool
}

// ShardLog is what a stream holds of one shard beyond the checkpoints that its writer knew.
type ShardLog struct {
	// Fragments is in the order written.
	Fragments    []record.Fragment
	End, Durable record.Position
	// OmittedIndex, unless 0, says that the fragments which end at or before it exceed the shard's ReadLimit.
	OmittedIndex uint64
	// Damage, unless nil, names a missing or damaged object that may have held fragments of the shard.
	// End is exact even then, so a reader can tell whether it lacks an entry.
	Damage *record.Error
	// damagedSequences has all such segments from the bound on.
	damagedSequences []Sequence
}

// Layout is where a stream held which shards. Once the stream is sealed, only collection changes that.
type Layout struct{ found layout }

// IsLongerThan reports whether l has a segment beyond those of other.
func (l *Layout) IsLongerThan(other *Layout) bool { return l.found.end > other.found.end }

// Listing is the first step of sealing a stream. It may have any age, since the seal passes every later segment.
type Listing struct{ found layout }

// List changes nothing in the bucket, so the stream's process may be alive.
func (s Stream) List(ctx context.Context) (*Listing, error) {
	found, err := s.findLayout(ctx)
	if err != nil {
		return nil, err
	}
	return &Listing{found}, nil
}

func (s Stream) openForRequest(ctx context.Context, request *Request) (layout, error) {
	if request.Layout != nil {
		return request.Layout.found, nil
	}
	if request.Listing != nil {
		found, findEnd := request.Listing.found.clone(), s.findFreeSlot
		if request.ShouldSeal {
			findEnd = s.seal
		} else if request.IgnoresLaterSegments {
			findEnd = nil
		}
		err := s.readEnd(ctx, &found, findEnd)
		if !errors.Is(err, errCollected) && !errors.Is(err, errListingOutdated) {
			return found, err
		}
	}
	return s.open(ctx, request.ShouldSeal)
}

// Contents is the result of reading a stream.
type Contents struct {
	IsSealed, IsClean bool
	Layout            *Layout
	// EndKey names the slot after the last segment.
	EndKey string
	// AbsentBoundKey names the bound if no object shows whether the stream ever had a segment, and is otherwise empty.
	AbsentBoundKey string
	// Logs has an element for each requested shard that the stream holds.
	Logs   map[record.ShardID]*ShardLog
	floors Floors
}

// GetFloor returns what the stream has dropped of shard. A manifest that is read later must cover it.
func (c *Contents) GetFloor(shard record.ShardID) record.Floor { return c.floors.Get(shard) }

// Read returns the stream's entries of the requested shards. A missing or damaged
// object gives a *record.Error if it hides where the shards' logs end, and otherwise ShardLog.Damage.
func (s Stream) Read(ctx context.Context, request *Request) (Contents, error) {
	found, err := s.openForRequest(ctx, request)
	if err != nil {
		return Contents{}, err
	}
	logs, err := s.downloadLogs(ctx, &found, found.indexDirectories(), request)
	if err != nil {
		return Contents{}, err
	}
	contents := Contents{
		IsSealed: found.isSealed, IsClean: found.isClean, EndKey: getSlotKey(s.ID, found.end), Logs: logs,
		Layout: &Layout{found}, floors: found.bound.floors,
	}
	if found.end == 0 && !found.isClean {
		contents.AbsentBoundKey = getBoundKey(s.ID)
	}
	return contents, nil
}
