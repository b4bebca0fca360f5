package table

import "github.com/wuhollow/qshard/internal/storage/row"

// infoOverheadBytes covers an Info and its share of a run and an interval.
const infoOverheadBytes = 320

// Totals has the sums and maximums of the Infos of some tables.
type Totals struct {
	TableCount, SizeBytes, RowCount, HeadRowCount int64
	// MemoryBytes is the size of the Infos themselves.
	MemoryBytes                int64
	MaxIndex, MaxDeletionIndex uint64
	MaxRequestTimeMs           int64
	// HasVersion1 and HasPreVersion3 say that IsVersion1, or PrecedesVersion3, holds for any table.
	HasVersion1, HasPreVersion3 bool
}

// Add includes other in t.
func (t *Totals) Add(other Totals) {
	t.TableCount += other.TableCount
	t.SizeBytes += other.SizeBytes
	t.RowCount += other.RowCount
	t.HeadRowCount += other.HeadRowCount
	t.MemoryBytes += other.MemoryBytes
	t.MaxIndex = max(t.MaxIndex, other.MaxIndex)
	t.MaxDeletionIndex = max(t.MaxDeletionIndex, other.MaxDeletionIndex)
	t.MaxRequestTimeMs = max(t.MaxRequestTimeMs, other.MaxRequestTimeMs)
	t.HasVersion1 = t.HasVersion1 || other.HasVersion1
	t.HasPreVersion3 = t.HasPreVersion3 || other.HasPreVersion3
}

// GetTotals returns the Totals of one table.
func (i *Info) GetTotals() Totals {
	memoryBytes := infoOverheadBytes
	for _, key := range [...]*row.Key{&i.First, &i.Last} {
		memoryBytes += len(key.Account) + len(key.Collection) + len(key.Name)
	}
	return Totals{
		TableCount: 1, SizeBytes: i.SizeBytes(), RowCount: i.RowCount, HeadRowCount: i.HeadRowCount,
		MemoryBytes: int64(memoryBytes), MaxIndex: i.MaxIndex, MaxDeletionIndex: i.MaxDeletionIndex,
		MaxRequestTimeMs: i.MaxRequestTimeMs, HasVersion1: i.IsVersion1(), HasPreVersion3: i.PrecedesVersion3(),
	}
}

// RunPrefix memoizes the Totals of consecutive tables. It is immutable.
type RunPrefix struct {
	Tables []*Info
	Totals
}
