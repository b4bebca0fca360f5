package storage

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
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

	shard *Shard
	write *record.Write

	// request is valid until the index evicts more than the evictedCount at the lookup's end.
	request         requestResult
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
func (s *Shard) Prefetch(write *record.Write, done func(*Lookup, *record.Error)) {
	lookup := &Lookup{shard: s, write: write}
	s.lookups = append(s.lookups, lookup)
	p := &pendingTask{shard: s, prepare: lookup.prepare}
	p.done = func(failure *record.Error) {
		s.lookups = slices.DeleteFunc(s.lookups, func(other *Lookup) bool { return other == lookup })
		lookup.evictedCount = s.engine.requests.EvictedCount()
		lookup.write, lookup.BucketWait = nil, p.bucketWait
		if failure != nil {
			done(nil, failure)
		} else {
			done(lookup, nil)
		}
	}
	p.start(write.Account, record.DefaultQueryTimeout)
}

func (l *Lookup) prepare() (tableRead, *record.Error) {
	s, write := l.shard, l.write
	l.retired, l.coveredIndex = nil, s.getCoveredIndex()
	view, key := s.getDetachedView(write.Account), dedupe.NewKey(write.ID, record.HashAccount(write.Account))
	needsRequest, recentRequests := s.mayPrecedeBase(key) || s.mayBeEvicted(key), s.listMemtableRequests()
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

// rebaseLookups hands the running lookups the memtables that a manifest through coveredIndex retires.
func (s *Shard) rebaseLookups(retired []*memtable.Memtable, coveredIndex uint64) {
	// Entries that the manifest covers before they are applied never reach a memtable.
	if coveredIndex > s.applied.Index {
		return
	}
	for _, lookup := range s.lookups {
		if lookup.coveredIndex != s.getCoveredIndex() {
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
