package evaluation

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// mayBeEvicted reports whether the request may be among the applied entries although the index lacks it.
func (e *Evaluator) mayBeEvicted(key dedupe.Key) bool {
	return key.TimeMs() <= e.maxRequestTimeMs && key.TimeMs() < max(e.requests.EvictedBeforeMs(), e.omittedBeforeMs)
}

// memtableRequests is the requests of a shard's memtables at one instant.
type memtableRequests [][]dedupe.Request

func (e *Evaluator) listMemtableRequests() (requests memtableRequests) {
	state := e.store.GetState()
	for _, frozen := range state.Frozen {
		requests = append(requests, frozen.Requests())
	}
	if state.Active != nil {
		requests = append(requests, state.Active.Requests())
	}
	return requests
}

// findRequest passes over all requests, so it belongs in a task.
func (m memtableRequests) findRequest(key dedupe.Key) requestResult {
	for _, requests := range m {
		index := slices.IndexFunc(requests, func(request dedupe.Request) bool { return request.Key == key })
		if index >= 0 {
			return requestResult{requests[index].Outcome, true}
		}
	}
	return requestResult{}
}

// requestResult is the outcome of a request, if the log has one.
type requestResult struct {
	outcome dedupe.Outcome
	isFound bool
}

func (e *Evaluator) findRequest(key dedupe.Key, lookup *Lookup) (result requestResult, err error) {
	requests := e.requests
	if key.TimeMs() <= e.maxRequestTimeMs {
		result.outcome, result.isFound = requests.Find(e.scope, key)
		if result.isFound {
			return result, nil
		}
		if key.TimeMs() < requests.ForgottenBeforeMs() {
			return result, errRequestExpired
		}
	}
	switch {
	case e.mayBeEvicted(key) && (lookup == nil || lookup.evictedCount != requests.EvictedCount()):
		return result, reader.ErrWouldBlock
	case e.mayBeEvicted(key):
		// The index has any request that was applied since the lookup began.
		return lookup.request, nil
	case !e.mayPrecedeBase(key):
		return result, nil
	case lookup != nil:
		// The entries through base never change, so this part of a lookup is never stale.
		return lookup.request, nil
	}
	m := e.store.GetState().Manifest
	if m == nil {
		return result, reader.ErrWouldBlock
	}
	return findStoredRequest(e.reads.BeginSource(), m, key)
}

// mayPrecedeBase reports whether the request may be among the entries that were never applied here.
func (e *Evaluator) mayPrecedeBase(key dedupe.Key) bool {
	return key.TimeMs() <= e.baseRequestTimeMs
}

func findStoredRequest(source *reader.Source, m *manifest.Manifest, key dedupe.Key) (result requestResult, err error) {
	if key.TimeMs() < m.HorizonMs {
		return result, errRequestExpired
	}
	result.outcome, result.isFound, err = reader.FindRequest(source, m, key)
	return result, err
}
