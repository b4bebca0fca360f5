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
	// next is the earliest revision that the write can get.
	next record.Revision

	// request is valid until the index evicts more than the evictedCount at the lookup's end.
	request reader.StoredRequest
	// lacksRequest says that the lookup has not searched for the request.
	lacksRequest bool
	// isIndexedRequest says that the index had the request, so that the lookup has searched for its results.
	isIndexedRequest bool
	evictedCount     int64
	accountRevision  record.Position
	expiry           accountExpiry
	// records has the state of the record that each operation reads.
	records []recordState
	// The key of an append rises while the lookup runs. So firstRecords has the first record of its prefix from its key
	// at next on, or one without a name.
	firstRecords []row.Row

	// retired has, in log order, the account's memtables from the lookup's instant to coveredIndex.
	retired      []*memtable.Memtable
	coveredIndex uint64
	// searchedIndex, unless 0, is the end of the frozen memtables that a DetachedLookup has searched.
	searchedIndex uint64
}

// Prefetch reads what Evaluate needs for write, and calls done later, on the loop. write must stay
// valid until then. next is as for Evaluate.
func (e *Evaluator) Prefetch(write *record.Write, next record.Revision, done func(*Lookup, *record.Error)) {
	lookup := &Lookup{evaluator: e, write: write, next: next}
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
	_, l.isIndexedRequest = e.requests.Find(e.scope, key)
	isProbe := write.ID == record.RequestID{}
	needsRequest := !isProbe && (l.isIndexedRequest || e.mayPrecedeBase(key) || e.mayBeEvicted(key))
	recentRequests, clock := e.listMemtableRequests(), e.reads.GetExpiryClock()
	return func(source *reader.Source) (err error) {
		if needsRequest {
			l.request = searchMemtables(recentRequests, key)
		}
		if needsRequest && !l.request.IsFound {
			l.request, err = findStoredRequest(source, view.Manifest, write, key)
		}
		if err == nil && hasAccountCondition(write) {
			l.accountRevision, err = view.FindRevision(source, write.Account)
		}
		if err == nil {
			err = l.expiry.search(source, &view, write, l.accountRevision, clock.DueMs)
		}
		if err == nil {
			err = l.findRecords(source, &view, clock.DeletableMs)
		}
		return err
	}, nil
}

func (l *Lookup) findRecords(source *reader.Source, view *reader.View, nowMs int64) error {
	type condition struct {
		operationIndex int
		kind           record.OperationKind
		// Only an append has bounds.End.
		bounds row.Range
	}
	var conditions []condition
	for index, operation := range l.write.Operations() {
		key := row.Key{Account: l.write.Account, Collection: operation.Collection, Name: operation.Key}
		bounds := row.Range{Start: key}
		if operation.Kind == record.OperationAppend {
			bounds = getAppendRange(l.write.Account, &operation, l.next, index)
		}
		if readsRecord(&operation) {
			conditions = append(conditions, condition{index, operation.Kind, bounds})
		}
	}
	if len(conditions) == 0 {
		return nil
	}
	l.records = make([]recordState, l.write.OperationCount)
	if l.write.HasOperation(record.OperationAppend) {
		l.firstRecords = make([]row.Row, l.write.OperationCount)
	}
	// Adjacent keys go to one task, since they tend to share blocks.
	slices.SortFunc(conditions, func(a, b condition) int { return a.bounds.Start.Compare(&b.bounds.Start) })
	groups := slices.Collect(slices.Chunk(conditions, (len(conditions)+maxLookupParallelism-1)/maxLookupParallelism))
	return source.RunParallel(len(groups), func(source *reader.Source, groupIndex int) (err error) {
		var search recordSearch
		for _, next := range groups[groupIndex] {
			if index := next.operationIndex; next.kind == record.OperationAppend {
				if !search.covers(&next.bounds) {
					search.bounds = next.bounds
					search.found, err = view.FindFirstRecord(source, &search.bounds, nowMs)
				}
				l.firstRecords[index] = search.found
			} else {
				l.records[index], err = readRecordState(source, view, &next.bounds.Start, next.kind)
			}
			if err != nil {
				return err
			}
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
