package storage

import (
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

// A shard of a standby cluster has a position in its source's log: that of its last entry with one, or else that in its
// manifest. See journal/decisions/standby-follows-source.md.

// AppendFromSource adds a copy of a record.AppendSourceEntry as the next entry of the log, at position, and returns it.
func (s *Shard) AppendFromSource(position record.Position, entry record.Entry) record.Entry {
	entry = record.SetSourceEntryPosition(s.allocateEntry(len(entry)), entry, position, s.timeUs)
	s.applyEntry(entry)
	return entry
}

func (s *Shard) maybeNoteSource(entry record.Entry) {
	if entry.HasSource() {
		s.source = entry.GetSource()
		s.evaluator.SetSourceHorizon(s.source.HorizonMs)
	}
}

// GetSource returns the position after the applied entries, unless that needs a manifest which is not loaded.
func (s *Shard) GetSource() (_ record.SourcePosition, isKnown bool) {
	if s.source.Phase == record.SourceUnknown && s.manifest != nil {
		return s.manifest.Source, s.failure == nil
	}
	return s.source, s.failure == nil && s.source.Phase != record.SourceUnknown
}

// IsSourceComplete reports whether the shard is known to have a prefix of each account's writes. The manifest says so,
// and thus no loss takes it back.
func (s *Shard) IsSourceComplete() bool {
	m := s.getReadManifest()
	return m != nil && m.Source.Phase == record.SourceFollowing
}

// GetSourceHistoryStartUs returns the commit time after which the shard has every write. It requires IsSourceComplete.
func (s *Shard) GetSourceHistoryStartUs() int64 { return s.getReadManifest().History.StartTimeUs }

// maybeCompleteSource asks for the checkpoint that makes the shard complete.
func (s *Shard) maybeCompleteSource() {
	if s.source.Phase == record.SourceFollowing && s.manifest.Source.Phase != record.SourceFollowing &&
		s.checkpoints.requestedIndex <= s.getCoveredIndex() {
		s.RequestCheckpoint(s.applied.Index)
	}
}

// GetLastTimeUs returns the last commit time, or 0.
func (s *Shard) GetLastTimeUs() int64 { return s.timeUs }

// CheckDeletionCapacity returns the refusal that the deletion of an account would get now, or nil.
func (s *Shard) CheckDeletionCapacity() *record.Error {
	if s.mustRefuseDeletions() {
		return errTooManyDeletions
	}
	return nil
}

// ReadTables runs read in a task, on the shard's own manifest, and again if a table was replaced meanwhile. It then
// calls done. All such reads together get the GETs of one account.
func (s *Shard) ReadTables(
	caller reads.Caller, timeout time.Duration, read func(*reader.Source, *manifest.Manifest) error,
	done func(*record.Error),
) {
	prepare := func() (reads.TableRead, *record.Error) {
		m := s.manifest
		return func(source *reader.Source) error { return read(source, m) }, nil
	}
	s.reads.StartTask(&reads.Task{Caller: caller, NeedsOwnManifest: true, Prepare: prepare, Done: done}, nil, timeout)
}

// mayHoldCopy reports whether memtables, which follow m, may have a source's records that are no writes at their commit
// times. No history may show those.
func mayHoldCopy(m *manifest.Manifest, memtables []*memtable.Memtable) bool {
	return m.Source.Phase != record.SourceFollowing &&
		slices.ContainsFunc(memtables, func(frozen *memtable.Memtable) bool { return frozen.GetLastSource() != nil })
}

// advanceSource moves the position in next past memtables, with which next.Checkpoint ends.
func advanceSource(next *manifest.Manifest, memtables []*memtable.Memtable) {
	if mayHoldCopy(next, memtables) {
		// A copy has no deletions, so even one without any record replaces a part of the source's history.
		next.History.StartTimeUs = max(next.History.StartTimeUs, next.Checkpoint.TimeUs)
	}
	for _, frozen := range memtables {
		if last := frozen.GetLastSource(); last != nil {
			next.Source = last.GetSource()
			next.HorizonMs = max(next.HorizonMs, next.Source.HorizonMs)
		}
	}
}
