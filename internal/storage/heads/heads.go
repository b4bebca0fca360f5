// Package heads defines a shard's heads: a run that repeats, as of Manifest.HeadsIndex, the row of
// every live account and the table.MaxHeadRowCount highest records of each collection. Together with
// the recent tables, which hold the log after that index, they answer most reads, and their size
// follows the number of accounts and not the shard's age. See journal/heads.md.
//
// A cutoff row marks a collection that has more records. Its name is the successor of the highest one
// that was left out, which no record can have, so no write replaces it. The heads lack no record
// above a collection's highest cutoff. Any record that they hold is current as of HeadsIndex.
package heads

import (
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// Recent tables below a minRecentDivisor-th of a table are cheaper to keep on disk than to replace.
	minRecentDivisor = 16
	// The heads are rewritten once the recent tables have a recentDivisor-th of their size. That adds
	// recentDivisor to the write amplification, and on average half its inverse to the disk space.
	recentDivisor = 6
)

// Urgency says when a shard's heads should be written, for the first time or again.
type Urgency int

// The urgencies.
const (
	NotDue Urgency = iota
	// DueWhenQuiet heads save too little disk space to repeat their PUTs while writes continue.
	DueWhenQuiet
	Due
	// OverdueWhenCacheIsFull heads are smaller than the recent tables that they would replace.
	OverdueWhenCacheIsFull
	// Overdue heads do not wait for the usual interval between two rewrites.
	Overdue
)

// AreTrusted reports whether finished or unfinished heads are known to be right. Nothing reads any others.
// Their last table decides, because a refresh writes all tables in key order, and never builds on untrusted ones.
func AreTrusted(run manifest.Run) bool { return len(run) == 0 || run[len(run)-1].ID.IsTrustedHeads() }

// GetTrusted returns the Heads and HeadsIndex of m, or none unless they are trusted.
func GetTrusted(m *manifest.Manifest) (_ manifest.Run, index uint64) {
	if !AreTrusted(m.Heads) {
		return nil, 0
	}
	return m.Heads, m.HeadsIndex
}

// IsRecent reports whether a table of m.Runs has rows that no trusted heads reflect.
func IsRecent(m *manifest.Manifest, info *table.Info) bool {
	return m.HeadsIndex == 0 || info.MaxIndex > m.HeadsIndex || !AreTrusted(m.Heads)
}

// GetUrgency judges by the disk space that new heads of m would save, unless the present ones are untrusted.
func GetUrgency(m *manifest.Manifest, tableBytes int64) Urgency {
	var recentBytes int64
	var largest manifest.Run
	for _, run := range m.Runs {
		if run.SizeBytes() > largest.SizeBytes() {
			largest = run
		}
		for _, info := range run {
			if IsRecent(m, info) {
				recentBytes += info.SizeBytes()
			}
		}
	}
	isFirst, isSmall := m.HeadsIndex == 0, recentBytes < tableBytes/minRecentDivisor
	switch {
	case !AreTrusted(m.Heads):
		return Overdue
	case recentBytes <= m.Heads.SizeBytes()/recentDivisor || isFirst && (isSmall || isMostlyHeads(largest)):
		return NotDue
	case isSmall:
		return DueWhenQuiet
	// After an upgrade, nearly every read is cold until the first heads exist.
	case isFirst && m.Runs[len(m.Runs)-1][0].IsVersion1():
		return Overdue
	case recentBytes > m.Heads.SizeBytes():
		return OverdueWhenCacheIsFull
	}
	return Due
}

// isMostlyHeads reports whether the heads of run would hold nearly every record, and so only double the stored bytes.
func isMostlyHeads(run manifest.Run) bool {
	var rowCount, headRowCount int64
	for _, info := range run {
		rowCount, headRowCount = rowCount+info.RowCount, headRowCount+info.HeadRowCount
	}
	return 3*headRowCount >= 2*rowCount
}

// EstimateBytes returns the part of the runs of m that is among the highest records of a collection in its table.
func EstimateBytes(m *manifest.Manifest) (sizeBytes int64) {
	for _, run := range m.Runs {
		for _, info := range run {
			if info.IsVersion1() {
				sizeBytes += info.SizeBytes()
			} else {
				sizeBytes += info.SizeBytes() * info.HeadRowCount / max(info.RowCount, 1)
			}
		}
	}
	return sizeBytes
}

// IsCutoff reports whether next is a cutoff row.
func IsCutoff(next *row.Row) bool { return len(next.Name) > 0 && next.Name[len(next.Name)-1] == 0 }

// CountRecordsBelow returns a lower bound of the records below a cutoff row, as of HeadsIndex.
func CountRecordsBelow(cutoff *row.Row) int {
	if len(cutoff.Value) == 0 {
		return 0
	}
	return int(cutoff.Value[0])
}
