package reader

import (
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// View is one account at one instant.
type View struct {
	// Memtables are the parts of the account in memory, the newest first. Only the last may have a
	// deletion, which then hides all tables.
	Memtables []memtable.Account
	// Manifest is nil if the tables are unknown. A read that needs them then fails with ErrWouldBlock.
	Manifest *manifest.Manifest
}

// AddMemtable appends the account's part of a memtable that is older than those added before.
func (v *View) AddMemtable(source *memtable.Memtable, key *memtable.AccountKey) {
	if v.hidesTables() {
		return
	}
	if part, isPresent := source.FindAccount(key); isPresent {
		v.Memtables = append(v.Memtables, part)
	}
}

func (v *View) hidesTables() bool {
	return len(v.Memtables) > 0 && v.Memtables[len(v.Memtables)-1].DeletionIndex != 0
}

// visitRuns calls visit, the newest run first, for each run with visible rows of key.Account,
// until it returns true. The metadata is that of run.FindTable(key). With a keyHash, which must be
// that of key, it may also skip runs that lack key, and visit others without the account row.
func (v *View) visitRuns(s *Source, key *row.Key, keyHash *uint64, visit func(manifest.Run, *table.Metadata, row.Row) (isDone bool, err error)) error {
	if v.hidesTables() {
		return nil
	}
	if v.Manifest == nil {
		return ErrWouldBlock
	}
	if len(v.Manifest.Runs) > 1 {
		s.prefetchRuns(v.Manifest.Runs, key, keyHash)
	}
	for index, run := range v.Manifest.Runs {
		metadata, err := s.loadFirstMetadata(v.Manifest.Runs[index:], key)
		if err != nil {
			return err
		}
		// The filter is faster than the directory, but says nothing about deletions.
		isFiltered := metadata != nil && keyHash != nil && metadata.Info.MaxDeletionIndex == 0
		if metadata == nil || isFiltered && !metadata.MayContain(*keyHash) {
			continue
		}
		// A false positive of the filter costs a GET only in a task, which therefore asks both.
		var account row.Row
		if (!isFiltered || s.canBlock()) && !metadata.FindAccount(key.Account, &account) {
			continue
		}
		if isDone, err := visit(run, metadata, account); isDone || err != nil || account.DeletionIndex != 0 {
			return err
		}
	}
	return nil
}

// loadFirstMetadata returns the metadata of runs[0].FindTable(key), or nil. If that takes a GET,
// the other runs share the round.
func (s *Source) loadFirstMetadata(runs []manifest.Run, key *row.Key) (*table.Metadata, error) {
	first := runs[0].FindTable(key)
	if first == nil {
		return nil, nil
	}
	if metadata := s.findMetadata(first); metadata != nil {
		return metadata, nil
	}
	if !s.canBlock() {
		return nil, ErrWouldBlock
	}
	var tables []*table.Info
	for _, run := range runs {
		if info := run.FindTable(key); info != nil {
			tables = append(tables, info)
		}
	}
	loaded, err := s.LoadMetadata(tables...)
	if err != nil {
		return nil, err
	}
	return loaded[0], nil
}

// FindRevision returns the revision of account, which is zero if the account is absent or deleted.
func (v *View) FindRevision(s *Source, account []byte) (record.Position, error) {
	var newest row.Row
	var err error
	if len(v.Memtables) > 0 {
		newest = v.Memtables[0].GetAccountRow()
	} else {
		err = v.visitRuns(s, &row.Key{Account: account}, nil, func(_ manifest.Run, _ *table.Metadata, found row.Row) (bool, error) {
			newest = found
			return true, nil
		})
	}
	if newest.IsDeletedAccount() {
		return record.Position{}, err
	}
	return newest.Revision, err
}

// FindRecord returns the record of key. Its revision is zero if there is none.
func (v *View) FindRecord(s *Source, key *row.Key) (found row.Row, err error) {
	isFound := false
	for index := 0; index < len(v.Memtables) && !isFound; index++ {
		isFound = v.Memtables[index].FindRow(key, &found)
	}
	if !isFound {
		keyHash := key.Hash()
		err = v.visitRuns(s, key, &keyHash, func(_ manifest.Run, metadata *table.Metadata, _ row.Row) (_ bool, err error) {
			isFound, err = s.findRow(metadata, key, keyHash, &found)
			return isFound, err
		})
	}
	if !isFound || found.IsTombstone {
		return row.Row{}, err
	}
	return found, err
}

func (s *Source) findRow(metadata *table.Metadata, key *row.Key, keyHash uint64, dst *row.Row) (bool, error) {
	blockIndex, mayContain := metadata.FindBlock(key, keyHash)
	if !mayContain {
		return false, nil
	}
	block, err := s.loadBlock(Span{metadata, blockIndex, blockIndex + 1}, false, 0)
	return err == nil && block.FindRow(key, dst), err
}

// FindRequest returns the outcome of a request that the tables of m hold.
func FindRequest(s *Source, m *manifest.Manifest, request dedupe.Key) (outcome dedupe.Outcome, isFound bool, err error) {
	key := request.GetRowKey()
	var tables []*table.Info
	for _, run := range m.Runs {
		if info := run.FindTable(&key); info != nil && request.TimeMs() <= info.MaxRequestTimeMs {
			tables = append(tables, info)
		}
	}
	loaded, err := s.LoadMetadata(tables...)
	for _, metadata := range loaded {
		var found row.Row
		if isFound, err = s.findRow(metadata, &key, key.Hash(), &found); err != nil {
			return outcome, false, err
		}
		if isFound {
			if outcome, err = dedupe.ParseOutcome(&found); err != nil {
				return outcome, false, record.NewCorruptionError(metadata.Info.ID.ObjectKey(), err)
			}
			return outcome, true, nil
		}
	}
	return outcome, false, err
}
