package storage

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/erasure"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// GetErasedIndex returns a log index through which no table that this owner knows of has bytes of a
// deleted account.
func (s *Shard) GetErasedIndex() uint64 { return s.erasures.progress.GetErasedIndex() }

// GetSettledIndex returns the log index through which the manifests of a shard have had no deleted account for a
// SettlingTime, so that every PUT of a table with one has expired. A later owner's observations count too.
func (e *Engine) GetSettledIndex(shard record.ShardID) uint64 {
	e.observeRewrittenIndex(shard, 0)
	return e.settlings[shard].GetIndex()
}

func (e *Engine) observeRewrittenIndex(shard record.ShardID, index uint64) {
	if e.settlings[shard] == nil {
		e.settlings[shard] = &erasure.Settling{}
	}
	e.settlings[shard].Advance(index, e.executor.Now(), e.SettlingTime)
}

// IsInherited reports whether an earlier ownership has checkpointed index, and so may have erased through it.
func (s *Shard) IsInherited(index uint64) bool { return index <= s.base.Position.Index }

// IsErasedIndexUnknown reports whether a new owner has yet to learn if its predecessor had erased through index.
func (s *Shard) IsErasedIndexUnknown(index uint64) bool {
	return s.GetErasedIndex() == 0 && index > 0 && (s.manifest == nil || s.erasures.rewrittenIndex >= index)
}

// ExpediteErasure ends the delays that batch listings and deletions, because each takeover restarts them.
func (s *Shard) ExpediteErasure() {
	s.collection.dueAt = 0
	if s.erasures.progress.IsAwaitingGarbage(s.garbage.Counts) {
		s.engine.garbage.Expedite()
	}
}

func (s *Shard) advanceErasedIndex() {
	if s.loads.isNeeded || s.getCorruption() != nil || s.collection.isUnfinished() || s.hasUnfinishedCommit() {
		return
	}
	index := s.erasures.rewrittenIndex
	for _, pinned := range s.collection.pinned {
		index = min(index, pinned.rewrittenIndex)
	}
	s.erasures.progress.Advance(index, s.garbage.Counts)
}

// CheckStoredTables tells done whether the stored tables are free of what account had before deletion, whose
// index GetErasedIndex must have reached. That index alone proves nothing: if the deletion was lost, or the cluster
// restored from an earlier backup, another entry has it. And a table that this owner does not know is from a late
// PUT, may hold the account, and is collected. So is an obsolete copy of the manifest.
func (s *Shard) CheckStoredTables(
	account []byte, deletion record.Position, done func(isErased bool, failure *record.Error),
) {
	if s.manifest == nil {
		done(false, s.describeCheckFailure(errors.New("its manifest is not loaded")))
		return
	}
	s.findUnerasedRow(account, deletion, func(isFound bool, err error) {
		switch {
		case err != nil:
			done(false, s.describeCheckFailure(err))
		case isFound:
			done(false, record.Errorf(record.CodeNotFound, "the account has no deletion at revision %s, and "+
				"still has earlier data; if a loss or a restore has undone the deletion, repeat it", deletion))
		default:
			s.checkUnknownTables(done)
		}
	})
}

func (s *Shard) describeCheckFailure(err error) *record.Error {
	return record.Errorf(record.CodeUnavailable, "shard %d cannot check its tables for an erasure: %v", s.id, err)
}

func (s *Shard) checkUnknownTables(done func(areAllKnown bool, failure *record.Error)) {
	e, known, m := s.engine, map[table.ID]bool{}, s.manifest
	s.addUnnamedTables(known)
	e.executor.Spawn(func(ctx context.Context) func() {
		objects, err := e.client.WithMaxAttempts(1).List(ctx, manifest.GetShardPrefix(s.id))
		obsoleteKeys, _ := m.FindCopies(objects)
		unnamed := integrity.AuditTables(m, objects, ^record.Epoch(0)).Unreferenced
		return func() {
			if s.failure != nil {
				err = s.failure
			}
			if err != nil {
				done(false, s.describeCheckFailure(err))
				return
			}
			s.addUnnamedTables(known)
			unknown := s.manifest.SelectUnnamed(slices.DeleteFunc(unnamed, func(id table.ID) bool { return known[id] }))
			areAllKnown := len(unknown)+len(obsoleteKeys) == 0
			if !areAllKnown {
				s.collection.isNeeded, s.collection.dueAt = true, 0
			}
			done(areAllKnown, nil)
		}
	})
}

// addUnnamedTables adds the tables beside the manifest's that GetErasedIndex accounts for. That excludes orphans.
func (s *Shard) addUnnamedTables(known map[table.ID]bool) {
	for _, id := range s.listUncommittedTables() {
		known[id] = true
	}
	for _, pinned := range s.collection.pinned {
		known[pinned.id] = true
	}
	if s.garbage.Deleted >= s.collection.orphanEndCount {
		for _, id := range s.engine.garbage.ListTables(&s.garbage) {
			known[id] = true
		}
	}
}

func (s *Shard) listUncommittedTables() (ids []table.ID) {
	for _, uncommitted := range s.commits.uncommitted {
		ids = append(ids, uncommitted.id)
	}
	return ids
}

// PurgeShard removes what this node has left of the accounts that a shard deleted through erasedIndex: cached
// tables, and those that its ended ownerships never committed. It tells done whether nothing remains.
func (e *Engine) PurgeShard(shard record.ShardID, erasedIndex uint64, done func(isPurged bool)) {
	switch {
	case slices.ContainsFunc(e.closed, func(s *Shard) bool { return s.id == shard }):
		e.garbage.Expedite()
		done(false)
	case e.config.Cache == nil:
		done(true)
	default:
		e.enqueuePurge(cachePurge{shard: shard, erasedIndex: erasedIndex, done: done})
	}
}

// ListCacheErasedIndexes returns, for each of shardCount shards, the log index through which this node's cached
// tables have no deleted account. It is math.MaxUint64 if there are none, and for an open shard, whose owner calls
// PurgeShard.
func (e *Engine) ListCacheErasedIndexes(shardCount int) []uint64 {
	state, indexes := &e.warming, make([]uint64, shardCount)
	if e.config.Cache != nil && state.erasedIndexes == nil {
		return indexes
	}
	for shard := range record.ShardID(shardCount) {
		index, isCached := state.erasedIndexes[shard]
		if !isCached {
			index = math.MaxUint64
		}
		indexes[shard] = index
	}
	for _, id := range state.writing {
		indexes[id.Shard] = 0
	}
	for _, s := range e.shards {
		indexes[s.id] = math.MaxUint64
	}
	return indexes
}
