package recovery

import (
	"math"

	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// maybeAdoptTail moves the chain's entries after the durable point into this process's log, which
// flushes them while the recovery reads older entries from streams. They may otherwise be only on
// witnesses, which do not flush, and the read can outlast the flush deadline.
//
// The epoch need not be active, because the step acknowledges nothing: the log's end rises, the log
// keeps every committed entry, and it still starts at a durable point. See journal/decisions/recovered-tail.md.
func (r *Recovery) maybeAdoptTail() {
	a, own := r.assembly, r.getOwnAnswer()
	if a.pendingStreamCount == 0 || r.isSplit() || own.End == r.end ||
		r.end == r.durable || a.chain.Missing().Index > r.durable.Index {
		return
	}
	tail, isFound := a.chain.FindFragmentAfter(r.durable)
	if !isFound {
		return
	}
	held := r.local.FindFragment(own.End, r.checkpoint.Position.Index, math.MaxInt64)
	if isReset := r.local.AdoptTail(tail); isReset {
		a.retainFragment(held)
	}
	own.LogAnswer = r.local.DescribeLog()
}

// retainFragment keeps entries that the log has dropped, because the running stream reads omit them.
func (a *assembly) retainFragment(fragment record.Fragment) {
	a.fragments = append(a.fragments, fragment)
	a.memory.grow(shardlog.CountEntryBytes(fragment.Entries))
}
