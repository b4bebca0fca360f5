package reads

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// accountListDivisor of the reads' memory limit bounds what lists of accounts copy from memtables.
const accountListDivisor = 2

// prepareAccountList is prepare for a QueryAccounts. Its copies grow with the memtables and not with the page,
// so it waits for their memory before it makes them. It then returns nil.
func (r *PendingRead) prepareAccountList() TableRead {
	s := r.shard
	s.store.IndexLayers()
	state := s.store.GetState()
	if neededBytes := state.countAccountListBytes(); neededBytes > r.accountListBytes {
		acquire := s.node.accountLists.Acquire
		if r.accountListBytes > 0 {
			acquire = s.node.accountLists.AcquireUrgently
		}
		r.releaseAccountList()
		// The memtables may grow during the wait.
		r.accountListBytes = neededBytes + neededBytes/4
		acquire(r.accountListBytes, func() { r.task.Attempt(nil) })
		return nil
	}
	memtables, m := slices.Clone(state.Frozen), state.Manifest
	if state.Active != nil {
		memtables = append(memtables, state.Active.Snapshot())
	}
	r.task.pinAllMemtables()
	query := r.query
	if len(query.Account) == 0 {
		query.Account = record.FirstUserAccountCursor
	}
	return func(source *reader.Source) (err error) {
		r.page, err = reader.ListAccounts(source, memtables, m, &query, r.lostTables)
		return err
	}
}

// addLostTable reports whether failure names one more table that a QueryIntactAccounts can skip.
func (r *PendingRead) addLostTable(failure *record.Error) bool {
	if r.query.Kind != record.QueryIntactAccounts || failure == nil || failure.Code != record.CodeDataCorrupt {
		return false
	}
	id, isTable := table.ParseObjectKey(failure.ObjectKey)
	if !isTable || slices.Contains(r.lostTables, id) {
		return false
	}
	r.lostTables = append(r.lostTables, id)
	return true
}

func (r *PendingRead) releaseAccountList() {
	if r.accountListBytes > 0 {
		r.shard.node.accountLists.Release(r.accountListBytes)
		r.accountListBytes = 0
	}
}

func (s *State) countAccountListBytes() (sizeBytes int64) {
	for _, frozen := range s.Frozen {
		sizeBytes += frozen.GetAccountIteratorBytes()
	}
	if s.Active != nil {
		sizeBytes += s.Active.GetAccountIteratorBytes() + s.Active.GetSnapshotBytes()
	}
	return sizeBytes
}
