package evaluation

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/row"
)

// maxLookupParallelism bounds the tasks among which a lookup divides its conditions.
const maxLookupParallelism = 16

// Lookup is what Evaluate needs from the tables for one write, as of the instant of Prefetch.
//
// Writes since then are in the memtables. While the lookup runs it keeps those that a checkpoint
// retires, so it is never stale when it arrives, however often the shard is checkpointed.
type Lookup struct {
	// BucketWait is the duration of the lookup's attempts that made GETs.
	BucketWait time.Duration

	evaluator *Evaluator
	write     *record.Write

	// request is valid until the index evicts more than the evictedCount at the lookup's end.
	request requestResult
	// lacksRequest says that the lookup has not searched for the request.
	lacksRequest    bool
	evictedCount    int64
	accountRevision record.Position
	// revisions has the record revision, or zero, of each conditional operation.
	revisions []record.Position

	// retired has, in log order, the account's memtables from the lookup's instant to coveredIndex.
	retired      []*memtable.Memtable
	coveredIndex uint64
}

// Prefetch reads what Evaluate needs for write, and calls done later, on the loop. write must stay
// valid until then.
func (e *Evaluator) Prefetch(write *record.Write, done func(*Lookup, *record.Error)) {
	lookup := &Lookup{evaluator: e, write: write}
	e.lookups = append(e.lookups, lookup)
	t := &reads.Task{Prepare: lookup.prepare}
	t.Done = func(failure *record.Error) {
		e.lookups = slices.DeleteFunc(e.lookups, func(other *Lookup) bool { return other == lookup })
		lookup.evictedCount = e.requests.EvictedCount()
		lookup.write, lookup.BucketWait = nil, t.GetBucketWait()
		if failure != nil {
			done(nil, failure)
		} else {
			done(lookup, nil)
		}
	}
	e.reads.StartTask(t, write.Account, record.DefaultQueryTimeout)
}

func (l *Lookup) prepare() (reads.TableRead, *record.Error) {
	e, write := l.evaluator, l.write
	l.retired, l.coveredIndex = nil, e.store.GetState().CoveredIndex
	view, key := e.reads.GetDetachedView(write.Account), dedupe.NewKey(write.ID, record.HashAccount(write.Account))
	needsRequest, recentRequests := e.mayPrecedeBase(key) || e.mayBeEvicted(key), e.listMemtableRequests()
	return func(source *reader.Source) (err error) {
		if needsRequest {
			l.request = recentRequests.findRequest(key)
		}
		if needsRequest && !l.request.isFound {
			l.request, err = findStoredRequest(source, view.Manifest, key)
		}
		if err == nil && write.HasIfAccountRevision {
			l.accountRevision, err = view.FindRevision(source, write.Account)
		}
		if err == nil {
			err = l.findRevisions(source, &view)
		}
		return err
	}, nil
}

func (l *Lookup) findRevisions(source *reader.Source, view *reader.View) error {
	type condition struct {
		operationIndex int
		key            row.Key
	}
	var conditions []condition
	for index, operation := range l.write.Operations() {
		if isConditional(&operation) {
			conditions = append(conditions, condition{
				index, row.Key{Account: l.write.Account, Collection: operation.Collection, Name: operation.Key},
			})
		}
	}
	if len(conditions) == 0 {
		return nil
	}
	l.revisions = make([]record.Position, l.write.OperationCount)
	// Adjacent keys go to one task, since they tend to share blocks.
	slices.SortFunc(conditions, func(a, b condition) int { return a.key.Compare(&b.key) })
	groups := slices.Collect(slices.Chunk(conditions, (len(conditions)+maxLookupParallelism-1)/maxLookupParallelism))
	return source.RunParallel(len(groups), func(source *reader.Source, groupIndex int) error {
		for _, next := range groups[groupIndex] {
			revision, err := view.FindRecordRevision(source, &next.key)
			if err != nil {
				return err
			}
			l.revisions[next.operationIndex] = revision
		}
		return nil
	})
}

// RebaseLookups hands the running lookups the memtables that a manifest through coveredIndex retires.
func (e *Evaluator) RebaseLookups(retired []*memtable.Memtable, coveredIndex uint64) {
	state := e.store.GetState()
	// Entries that the manifest covers before they are applied never reach a memtable.
	if coveredIndex > state.Applied.Index {
		return
	}
	for _, lookup := range e.lookups {
		if lookup.coveredIndex != state.CoveredIndex {
			continue
		}
		lookup.coveredIndex = coveredIndex
		for _, frozen := range retired {
			if _, isPresent := frozen.FindAccount(memtable.NewAccountKey(lookup.write.Account)); isPresent {
				lookup.retired = append(lookup.retired, frozen)
			}
		}
	}
}
