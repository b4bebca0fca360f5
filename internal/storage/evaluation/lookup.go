package evaluation

import (
	"math"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
	"github.com/wuhollow/qshard/internal/storage/row"
)

const (
	// maxLookupParallelism bounds the tasks among which a lookup divides its conditions.
	maxLookupParallelism = 16
	// staleIndex is the coveredIndex of no shard.
	staleIndex = math.MaxUint64
)

// Lookup is what Evaluate needs from the tables for one write, as of the checkpoint at coveredIndex or later.
// Writes since then are in the memtables. See progress for the checkpoints while it runs.
type Lookup struct {
	// BucketWait is the duration of the lookup's attempts that made GETs.
	BucketWait time.Duration

	evaluator *Evaluator
	write     *record.Write
	// next is the revision of the entry after startIndex.
	next       record.Revision
	startIndex uint64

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

	// task and progress are those of a running Prefetch.
	task         *reads.Task
	progress     *progress
	coveredIndex uint64
	// searchedIndex, unless 0, is the end of the frozen memtables that a DetachedLookup has searched.
	searchedIndex uint64
}

// Prefetch reads what Evaluate needs for write, and calls done later, on the loop. The bytes of write must
// never change. next is as for Evaluate. After a failure, the next call with the same conditions resumes.
func (e *Evaluator) Prefetch(write *record.Write, next record.Revision, done func(*Lookup, *record.Error)) {
	lookup := &Lookup{evaluator: e, write: write, next: next, startIndex: e.store.GetState().Applied.Index}
	e.lookups = append(e.lookups, lookup)
	lookup.task = &reads.Task{Prepare: lookup.prepare, Done: func(failure *record.Error) {
		e.lookups = slices.DeleteFunc(e.lookups, func(other *Lookup) bool { return other == lookup })
		if failure == nil {
			lookup.progress.copyResults(lookup)
		}
		lookup.releaseProgress(failure != nil)
		lookup.evictedCount, lookup.BucketWait = e.requests.EvictedCount(), lookup.task.GetBucketWait()
		lookup.write, lookup.task = nil, nil
		if failure != nil {
			done(nil, failure)
		} else {
			done(lookup, nil)
		}
	}}
	e.reads.StartTask(lookup.task, write.Account, record.DefaultQueryTimeout)
}

func (l *Lookup) releaseProgress(isInterrupted bool) {
	if l.progress != nil {
		l.evaluator.progress.release(l.progress, isInterrupted)
		l.progress = nil
	}
}

// acquireProgress keeps that of the previous attempt, unless it is stale.
func (l *Lookup) acquireProgress(state *reads.State) {
	if l.progress != nil && l.progress.coveredIndex == state.CoveredIndex {
		return
	}
	l.releaseProgress(false)
	created := newProgress(l.write)
	created.scope, created.coveredIndex = l.evaluator.scope, state.CoveredIndex
	created.next, created.startIndex = l.next, state.Applied.Index
	created.next.Position.Index += state.Applied.Index - l.startIndex
	l.progress = l.evaluator.progress.acquire(created)
}

func (l *Lookup) prepare() (reads.TableRead, *record.Error) {
	e, write, state := l.evaluator, l.write, l.evaluator.store.GetState()
	l.acquireProgress(&state)
	view, key := l.task.AcquireView(), dedupe.NewKey(write.ID, record.HashAccount(write.Account))
	_, l.isIndexedRequest = e.requests.Find(e.scope, key)
	isProbe := write.ID == record.RequestID{}
	needsRequest := !isProbe && (l.isIndexedRequest || e.mayPrecedeBase(key) || e.mayBeEvicted(key))
	var recentRequests []memtableRequests
	if needsRequest {
		recentRequests = e.listMemtableRequests()
	}
	clock, p, next := e.reads.GetExpiryClock(), l.progress, l.progress.getNextRevision(state.Applied.Index)
	return func(source *reader.Source) (err error) {
		if needsRequest {
			// No memtable of another account may stay reachable during a GET.
			l.request, recentRequests = searchMemtables(recentRequests, key), nil
		}
		if needsRequest && !l.request.IsFound {
			l.request, err = findStoredRequest(source, view.Manifest, write, key)
		}
		if err == nil && hasAccountCondition(write) {
			l.accountRevision, err = view.FindRevision(source, write.Account)
		}
		// The repeat of an applied request needs no condition.
		if err == nil && !l.request.IsFound {
			err = l.expiry.search(source, &view, write, l.accountRevision, clock.DueMs)
		}
		if err == nil {
			err = p.findRecords(source, &view, next, clock.DeletableMs)
		}
		return err
	}, nil
}

// findRecords is task code. It searches for the conditions that no other attempt has.
func (p *progress) findRecords(source *reader.Source, view *reader.View, next record.Revision, nowMs int64) error {
	conditions := p.listUnsearched()
	if len(conditions) == 0 {
		return nil
	}
	// Adjacent keys go to one task, since they tend to share blocks.
	groups := slices.Collect(slices.Chunk(conditions, (len(conditions)+maxLookupParallelism-1)/maxLookupParallelism))
	return source.RunParallel(len(groups), func(source *reader.Source, groupIndex int) (err error) {
		var search recordSearch
		for _, c := range groups[groupIndex] {
			var stored recordState
			var firstRecord row.Row
			if p.isSearched(c) {
				continue
			} else if c.kind != record.OperationAppend {
				stored, err = readRecordState(source, view, new(c.getKey(p.account)), c.kind)
			} else {
				if bounds := c.getAppendRange(p.account, next); !search.covers(&bounds) {
					search.bounds = bounds
					search.found, err = view.FindFirstRecord(source, &search.bounds, nowMs)
				}
				firstRecord = search.found
			}
			if err != nil {
				return err
			}
			p.saveResult(c, stored, firstRecord)
		}
		return nil
	})
}

// RebaseLookups gives the lookups' progress the memtables that a manifest through coveredIndex retires.
func (e *Evaluator) RebaseLookups(retired []*memtable.Memtable, coveredIndex uint64) {
	state := e.store.GetState()
	// Entries that the manifest covers before they are applied never reach a memtable.
	if coveredIndex > state.Applied.Index {
		return
	}
	rebase := func(p *progress) {
		if p.coveredIndex != state.CoveredIndex {
			return
		}
		for _, frozen := range retired {
			if !p.rebase(frozen, state.Applied.Index) {
				p.coveredIndex = staleIndex
				return
			}
		}
		p.coveredIndex = coveredIndex
	}
	for _, lookup := range e.lookups {
		if p := lookup.progress; p != nil && !p.isShared() {
			rebase(p)
		}
	}
	for _, p := range e.progress.shared {
		if p.scope == e.scope {
			rebase(p)
		}
	}
}
