package evaluation

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

// mayBeEvicted reports whether the request may be among the applied entries although the index lacks it.
func (e *Evaluator) mayBeEvicted(key dedupe.Key) bool {
	return key.TimeMs() <= e.maxRequestTimeMs && key.TimeMs() < max(e.requests.EvictedBeforeMs(), e.omittedBeforeMs)
}

// memtableRequests is the requests of one memtable at one instant, with their entries.
type memtableRequests struct {
	requests []dedupe.Request
	entries  []record.Entry
}

func (e *Evaluator) listMemtableRequests() (requests []memtableRequests) {
	state := e.store.GetState()
	for _, frozen := range state.Frozen {
		requests = append(requests, memtableRequests{frozen.Requests(), frozen.Entries()})
	}
	if state.Active != nil {
		requests = append(requests, memtableRequests{state.Active.Requests(), state.Active.Entries()})
	}
	return requests
}

// searchMemtables passes over all requests, so it belongs in a task.
func searchMemtables(memtables []memtableRequests, key dedupe.Key) reader.StoredRequest {
	for _, m := range memtables {
		index := slices.IndexFunc(m.requests, func(request dedupe.Request) bool { return request.Key == key })
		if index >= 0 {
			outcome := m.requests[index].Outcome
			results, _ := outcome.FindResults(m.entries)
			return reader.StoredRequest{Outcome: outcome, Results: bytes.Clone(results), IsFound: true}
		}
	}
	return reader.StoredRequest{}
}

// findResults returns the results of an applied request: from its entry, or from its row once a checkpoint covers that.
func (e *Evaluator) findResults(
	write *record.Write, key dedupe.Key, outcome dedupe.Outcome, lookup *Lookup,
) ([]byte, error) {
	for _, m := range e.listMemtableRequests() {
		if results, isFound := outcome.FindResults(m.entries); isFound {
			return bytes.Clone(results), checkSums(write, results)
		}
	}
	var stored reader.StoredRequest
	var err error
	switch m := e.store.GetState().Manifest; {
	case lookup != nil && (lookup.request.IsFound || lookup.isIndexedRequest):
		stored = lookup.request
	case m == nil:
		err = reader.ErrWouldBlock
	default:
		stored, err = findStoredRequest(e.reads.BeginSource(), m, write, key)
	}
	if err == nil && !stored.IsFound {
		err = errRequestExpired
	} else if err == nil {
		err = checkSums(write, stored.Results)
	}
	return stored.Results, err
}

// checkSums detects the results of adds that went with their account: by its erasure, or on the way to a standby.
func checkSums(write *record.Write, results []byte) error {
	if len(results) == 0 && write.HasOperation(record.OperationAdd) {
		return errResultsErased
	}
	return nil
}

// findRequest leaves out the results of a request that the index has.
func (e *Evaluator) findRequest(
	write *record.Write, key dedupe.Key, lookup *Lookup,
) (result reader.StoredRequest, err error) {
	requests := e.requests
	if key.TimeMs() <= e.maxRequestTimeMs {
		result.Outcome, result.IsFound = requests.Find(e.scope, key)
		if result.IsFound {
			return result, nil
		}
		if key.TimeMs() < requests.ForgottenBeforeMs() {
			return result, errRequestExpired
		}
	}
	switch {
	case key.TimeMs() < e.sourceHorizonMs:
		return result, record.NewHorizonError(key.TimeMs(), e.sourceHorizonMs)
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
	return findStoredRequest(e.reads.BeginSource(), m, write, key)
}

// mayPrecedeBase reports whether the request may be among the entries that were never applied here.
func (e *Evaluator) mayPrecedeBase(key dedupe.Key) bool {
	return key.TimeMs() <= e.baseRequestTimeMs
}

func findStoredRequest(
	source *reader.Source, m *manifest.Manifest, write *record.Write, key dedupe.Key,
) (reader.StoredRequest, error) {
	if key.TimeMs() < m.HorizonMs {
		return reader.StoredRequest{}, errRequestExpired
	}
	stored, err := reader.FindRequest(source, m, key)
	if _, isRejection := stored.Outcome.GetRejection(); stored.IsFound && !isRejection && write.HasResults() {
		stored.Results, err = reader.FindResults(source, m, key, write.Account)
	}
	return stored, err
}
