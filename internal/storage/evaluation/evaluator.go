// Package evaluation decides whether a write may be appended to a shard's log: whether its request is a duplicate,
// and whether its conditions hold. All methods belong to the event loop, and none blocks.
package evaluation

import (
	"math"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// Store is the part of reads.Store that an Evaluator needs.
type Store interface {
	GetState() reads.State
	DescribeFailure(error) *record.Error
}

// Evaluator evaluates the writes to one Store.
type Evaluator struct {
	// A first attempt without conditions uses only the fields through sourceHorizonMs.
	requests *dedupe.Index
	scope    dedupe.Scope
	// maxRequestTimeMs covers the applied entries, and baseRequestTimeMs those before them.
	maxRequestTimeMs, baseRequestTimeMs int64
	// The applied entries may have writes of a source without their requests, if those precede sourceHorizonMs.
	sourceHorizonMs int64

	// Inherited requests before omittedBeforeMs may be only in the memtables, like evicted ones.
	omittedBeforeMs int64

	store    Store
	reads    *reads.Shard
	lookups  []*Lookup
	progress *ProgressSet
}

// Config configures an Evaluator.
type Config struct {
	Store Store
	Reads *reads.Shard
	// Base precedes the first entry that is applied to Store.
	Base record.Checkpoint
	// Requests is shared by all shards, and Scope is unique in it.
	Requests *dedupe.Index
	Scope    dedupe.Scope
	// Progress is shared by all shards too.
	Progress *ProgressSet
}

// NewEvaluator returns an Evaluator by value, so that it can share its Store's cache lines. It must not move once used.
func NewEvaluator(config Config) Evaluator {
	e := Evaluator{requests: config.Requests, scope: config.Scope, store: config.Store, reads: config.Reads}
	e.progress, e.baseRequestTimeMs = config.Progress, config.Base.MaxRequestTimeMs
	if config.Base.Position.IsZero() {
		e.baseRequestTimeMs = math.MinInt64
	}
	return e
}

// AddRequest remembers the request of an entry that was applied.
func (e *Evaluator) AddRequest(request *dedupe.Request) {
	e.requests.Add(e.scope, request)
	e.maxRequestTimeMs = max(e.maxRequestTimeMs, request.Key.TimeMs())
}

// SetSourceHorizon takes record.SourcePosition.HorizonMs of an entry that was applied.
func (e *Evaluator) SetSourceHorizon(horizonMs int64) { e.sourceHorizonMs = horizonMs }

// InheritRequests is AddRequest for many requests, before the first evaluation. Those before minTimeMs stay out of
// the index, so that their retries cost a lookup.
func (e *Evaluator) InheritRequests(requests []dedupe.Request, minTimeMs int64) {
	for index := range requests {
		if timeMs := requests[index].Key.TimeMs(); timeMs >= minTimeMs {
			e.AddRequest(&requests[index])
		} else {
			e.omittedBeforeMs, e.maxRequestTimeMs = max(e.omittedBeforeMs, timeMs+1), max(e.maxRequestTimeMs, timeMs)
		}
	}
}

// AppendLookupTimes appends the timestamps of the running lookups' requests, which the index must not evict.
func (e *Evaluator) AppendLookupTimes(timesMs []int64) []int64 {
	for _, lookup := range e.lookups {
		timesMs = append(timesMs, lookup.write.ID.TimeMs())
	}
	return timesMs
}
