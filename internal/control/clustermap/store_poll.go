package clustermap

import (
	"context"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/bucket"
)

// LoadDescendant is Load for a process that knows a version, and takes one round trip unless there is a later one. If
// the newest map is neither known nor a later version of it, LoadDescendant returns both that map and data_corrupt.
func LoadDescendant(ctx context.Context, client bucket.Client, known *Map) (Stored, error) {
	stored, isNewest, err := new(Poller).Poll(ctx, client, known)
	if err != nil || isNewest {
		return stored, err
	}
	if stored, _, err = search(bucket.WithPriority(ctx, bucket.PriorityMap), client, stored); err != nil {
		return Stored{}, err
	}
	return stored, CheckLineage(known, stored.Map)
}

// Poller remembers the version in the root, which saves one of the three GETs of a repeated Poll. Tasks may share it.
type Poller struct {
	rootVersion atomic.Uint64
}

// IsRooted reports whether the last Poll found the version of m in the root.
func (p *Poller) IsRooted(m *Map) bool { return p.rootVersion.Load() == m.Version }

// Poll is the first round trip of LoadDescendant. Unless isNewest, its result is later than known, but proves nothing
// about the time of the call.
func (p *Poller) Poll(ctx context.Context, client bucket.Client, known *Map) (found Stored, isNewest bool, err error) {
	ctx = bucket.WithPriority(ctx, bucket.PriorityMap)
	root, next, hasKnown, err := p.readNeighbors(ctx, client, known)
	if err != nil {
		return Stored{}, false, err
	}
	// The next number is also absent from a bucket that was emptied or rolled back, so known must be present.
	isPresent := root.Version == known.Version || hasKnown
	switch {
	case !root.HasNumberedNextVersion() || root.ClusterID != known.ClusterID:
		found, isNewest = root, true
	case root.Version > known.Version:
		found = root
	case isPresent && next == nil && root.Version == known.Version:
		found, isNewest = root, true
	case isPresent && next == nil:
		found, isNewest = Stored{Map: known}, true
	case isPresent && !IsTombstone(next.Data):
		// The search passes a damaged object if there is a later one, and otherwise names it.
		found, _ = decodeNumbered(getNumberedKey(known.ClusterID, known.Version+1), *next)
	}
	if found.Map == nil {
		if found, _, err = search(ctx, client, root); err != nil {
			return Stored{}, false, err
		}
		isNewest = true
	}
	if err := CheckLineage(known, found.Map); err != nil {
		return found, false, err
	}
	p.rootVersion.Store(root.Version)
	return found, isNewest, nil
}

// readNeighbors reads, at once, the root, the number after known, and that of known unless the root has it.
func (p *Poller) readNeighbors(
	ctx context.Context, client bucket.Client, known *Map,
) (root Stored, next *bucket.Object, hasKnown bool, _ error) {
	count := 3
	if !known.HasNumberedNextVersion() {
		count = 1
	} else if p.IsRooted(known) {
		count = 2
	}
	err := client.Runtime.RunParallel(ctx, count, count, func(ctx context.Context, index int) (err error) {
		switch index {
		case 0:
			root, err = readRoot(ctx, client)
		case 1:
			next, err = readNumbered(ctx, client, known.ClusterID, known.Version+1, bucket.Range{})
		default:
			var first *bucket.Object
			first, err = readNumbered(ctx, client, known.ClusterID, known.Version, bucket.Range{Length: 1})
			hasKnown = first != nil
		}
		return err
	})
	return root, next, hasKnown, err
}
