package manifest

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// Manifest is a shard's state after a prefix of its log. It is immutable once shared.
type Manifest struct {
	// ClusterID is empty in an absent manifest, and in one of format version 1.
	ClusterID string
	Shard     record.ShardID
	// Epoch is that of the writer. No writer replaces a manifest with a higher one.
	Epoch record.Epoch
	// Sequence counts the versions, so that no two have the same ETag. It is 0 for an absent manifest.
	Sequence   uint64
	Checkpoint record.Checkpoint
	// HorizonMs is the timestamp before which request rows may have been dropped.
	HorizonMs int64
	// ErasedIndex is the log index through which account deletions have been erased from the tables.
	ErasedIndex uint64
	// Runs cover disjoint intervals of the log, the newest first.
	Runs []Run
	// Heads is an earlier release's copy of each account's newest records as of the log index HeadsIndex, which is 0
	// for none. It may be wrong, and no read uses it. See DropHeads.
	Heads      Run
	HeadsIndex uint64
	NextHeads  NextHeads
	// Merges has the unfinished merges, in the order of their runs.
	Merges  []Merge
	History History
	// Source is a standby's position as of Checkpoint.
	Source record.SourcePosition `json:",omitzero"`
	// List, unless nil, stores the first tables of the large runs, which are complete here nevertheless.
	List *TableList
	// ETag is that of the stored object. It is not encoded.
	ETag string
}

// GetObjectKey returns the key of a shard's manifest.
func GetObjectKey(shard record.ShardID) string { return fmt.Sprintf("shards/%d/manifest", shard) }

// ParseObjectKey is the inverse of GetObjectKey.
func ParseObjectKey(key string) (shard record.ShardID, isManifest bool) {
	_, err := fmt.Sscanf(key, "shards/%d/manifest", &shard)
	return shard, err == nil && GetObjectKey(shard) == key
}

// IsDescendantOf reports whether m is the same version as earlier, or can have replaced it.
func (m *Manifest) IsDescendantOf(earlier *Manifest) bool {
	if m.Sequence == earlier.Sequence {
		// Some stores give the same content a new ETag when it is restored.
		return m.ETag == earlier.ETag || bytes.Equal(m.Encode(), earlier.Encode())
	}
	return m.Sequence > earlier.Sequence && m.Epoch >= earlier.Epoch &&
		!earlier.Checkpoint.Position.IsAfter(m.Checkpoint.Position) &&
		(earlier.ClusterID == "" || m.ClusterID == earlier.ClusterID)
}

// Tables iterates over the tables that reads use: those of all runs, the newest run first.
func (m *Manifest) Tables() iter.Seq[*table.Info] {
	return func(yield func(*table.Info) bool) {
		for _, run := range m.Runs {
			for _, info := range run {
				if !yield(info) {
					return
				}
			}
		}
	}
}

// HasHeads reports whether an earlier release has left finished or unfinished heads.
func (m *Manifest) HasHeads() bool { return max(m.HeadsIndex, m.NextHeads.Index) > 0 }

// DropHeads removes them from a copy of a manifest. Each commit does, so nothing else has to keep them current or
// erase accounts from them.
func (m *Manifest) DropHeads() { m.Heads, m.HeadsIndex, m.NextHeads = nil, 0, NextHeads{} }

// ListCurrentTables returns all tables but those that only the history has.
func (m *Manifest) ListCurrentTables() []*table.Info { return slices.Concat(m.listCurrentRuns()...) }

// listCurrentRuns may return empty runs.
func (m *Manifest) listCurrentRuns() []Run {
	runs := slices.Concat(m.Runs, []Run{m.Heads, m.NextHeads.Run})
	for _, merge := range m.Merges {
		runs = append(runs, merge.Output.Main, merge.Output.Overflow)
	}
	return runs
}

// AllTables iterates once over every table that the manifest names.
func (m *Manifest) AllTables() iter.Seq[*table.Info] {
	retained, isRetained := m.History.ListTables(), map[table.ID]bool{}
	for _, info := range retained {
		isRetained[info.ID] = true
	}
	current := slices.DeleteFunc(m.ListCurrentTables(), func(info *table.Info) bool { return isRetained[info.ID] })
	return slices.Values(append(current, retained...))
}

// CollectTableIDs returns the set of AllTables, and the IDs of List and its mirror.
func (m *Manifest) CollectTableIDs() map[table.ID]bool {
	ids := map[table.ID]bool{}
	for info := range m.AllTables() {
		ids[info.ID] = true
	}
	if m.List != nil {
		for _, id := range m.List.ID.ListCopies() {
			ids[id] = true
		}
	}
	return ids
}

// SelectUnnamed returns those of ids that CollectTableIDs lacks, in the same slice. It reads no listed table.
func (m *Manifest) SelectUnnamed(ids []table.ID) []table.ID {
	if len(ids) == 0 {
		return nil
	}
	isUnnamed := map[table.ID]bool{}
	for _, id := range ids {
		isUnnamed[id] = !m.List.hasID(id)
	}
	for _, run := range append(m.getRoot().listCurrentRuns(), m.History.ListTables()) {
		for _, info := range run {
			delete(isUnnamed, info.ID)
		}
	}
	return slices.DeleteFunc(ids, func(id table.ID) bool { return !isUnnamed[id] })
}

// ListDropped returns what CollectTableIDs has for previous, and lacks for m.
func (m *Manifest) ListDropped(previous *Manifest) (ids []table.ID) {
	if previous.List == m.List {
		previous = previous.getRoot()
	}
	for info := range previous.AllTables() {
		ids = append(ids, info.ID)
	}
	if previous.List != nil {
		ids = append(ids, previous.List.ID.ListCopies()...)
	}
	return m.SelectUnnamed(ids)
}

// Totals are sums over the tables of a manifest.
type Totals struct {
	TableCount, SizeBytes, RowCount int64
	// HasUnerasedDeletion is true if a table may hold bytes of a deleted account.
	HasUnerasedDeletion bool
	// FirstExpiryMs is as in table.Info.
	FirstExpiryMs int64
}

// ComputeTotals returns the sums over all tables. The event loop may call it.
func (m *Manifest) ComputeTotals() Totals {
	totals := m.summarize()
	return Totals{
		totals.TableCount, totals.SizeBytes, totals.RowCount, totals.MaxDeletionIndex > m.ErasedIndex,
		totals.FirstExpiryMs,
	}
}

// summarize visits only the tables of the history, and of the runs that may share one with it.
func (m *Manifest) summarize() (totals table.Totals) {
	retained := map[table.ID]*table.Info{}
	for _, info := range m.History.ListTables() {
		retained[info.ID] = info
	}
	for _, run := range m.listCurrentRuns() {
		summary := run.Summarize()
		totals.Add(summary)
		for index := 0; index < len(run) && len(retained) > 0 && summary.MaxIndex > m.History.StartIndex; index++ {
			delete(retained, run[index].ID)
		}
	}
	for _, info := range retained {
		totals.Add(info.GetTotals())
	}
	return totals
}
