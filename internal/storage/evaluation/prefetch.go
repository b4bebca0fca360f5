package evaluation

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
)

const maxPrefetchedResultBytes = 256

// PrefetchRequest loads what Evaluate and AddRequest read of the index of requests.
func (e *Evaluator) PrefetchRequest(id record.RequestID, accountHash uint64) {
	e.requests.Prefetch(e.scope, dedupe.NewKey(id, accountHash))
}

// PrefetchResult loads what Run has written outside l, on another processor.
func (l *DetachedLookup) PrefetchResult() {
	prefetch.LoadSlice(l.lookup.records, maxPrefetchedResultBytes)
}
