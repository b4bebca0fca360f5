package table

import "github.com/wuhollow/qshard/internal/storage/row"

// infoOverheadBytes covers an Info and its share of a run and an interval.
const infoOverheadBytes = 400

// Totals has the sums and maximums of the Infos of some tables.
type Totals struct {
	TableCount, SizeBytes, RowCount int64
	// MemoryBytes is the size of the Infos themselves.
	MemoryBytes                     int64
	MaxIndex, MaxDeletionIndex      uint64
	MaxRequestTimeMs, FirstExpiryMs int64
	// outdatedVersions has bit v set if PrecedesVersion(v) holds for any table.
	outdatedVersions uint8
}

// Add includes other in t.
func (t *Totals) Add(other Totals) {
	t.TableCount += other.TableCount
	t.SizeBytes += other.SizeBytes
	t.RowCount += other.RowCount
	t.MemoryBytes += other.MemoryBytes
	t.MaxIndex = max(t.MaxIndex, other.MaxIndex)
	t.MaxDeletionIndex = max(t.MaxDeletionIndex, other.MaxDeletionIndex)
	t.MaxRequestTimeMs = max(t.MaxRequestTimeMs, other.MaxRequestTimeMs)
	t.FirstExpiryMs = SelectFirstExpiry(t.FirstExpiryMs, other.FirstExpiryMs)
	t.outdatedVersions |= other.outdatedVersions
}

// SelectFirstExpiry returns the earlier of two times, of which 0 stands for never.
func SelectFirstExpiry(aMs, bMs int64) int64 {
	if aMs == 0 || bMs == 0 {
		return aMs + bMs
	}
	return min(aMs, bMs)
}

// PrecedesVersion reports whether Info.PrecedesVersion holds for any table.
func (t Totals) PrecedesVersion(version int) bool { return t.outdatedVersions>>version&1 != 0 }

// GetTotals returns the Totals of one table.
func (i *Info) GetTotals() Totals {
	memoryBytes := infoOverheadBytes
	for _, key := range [...]*row.Key{&i.First, &i.Last} {
		memoryBytes += len(key.Account) + len(key.Collection) + len(key.Name)
	}
	var outdatedVersions uint8
	for version := Version4; i.PrecedesVersion(version); version-- {
		outdatedVersions |= 1 << version
	}
	return Totals{
		TableCount: 1, SizeBytes: i.SizeBytes(), RowCount: i.RowCount,
		MemoryBytes: int64(memoryBytes), MaxIndex: i.MaxIndex, MaxDeletionIndex: i.MaxDeletionIndex,
		MaxRequestTimeMs: i.MaxRequestTimeMs, FirstExpiryMs: i.FirstExpiryMs, outdatedVersions: outdatedVersions,
	}
}

// RunMemo has the Totals and an index of a run. It is immutable.
type RunMemo struct {
	Tables []*Info
	Totals
	lastAccounts namePrefixes
}

// NewRunMemo takes the Totals of tables, which must be in the order of their keys.
func NewRunMemo(tables []*Info, totals Totals) *RunMemo {
	return &RunMemo{tables, totals, newNamePrefixes(func(yield func([]byte) bool) {
		for _, info := range tables {
			if !yield(info.Last.Account) {
				return
			}
		}
	})}
}

// PrefetchIndex precedes FindCandidates.
func (m *RunMemo) PrefetchIndex() { m.lastAccounts.prefetch() }

// FindCandidates returns the Tables that may end within account. It reads no Info, each of which would miss the
// processor's caches. All earlier tables end before the account, and all later ones after it.
func (m *RunMemo) FindCandidates(account []byte) row.Interval {
	return m.lastAccounts.findCandidates(account)
}
