package reader

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/heads"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// ListAccounts returns the page of a QueryAccounts over immutable memtables and the resident tables
// of m. It reads no data block. The Source must be able to block.
func ListAccounts(
	s *Source, memtables []*memtable.Memtable, m *manifest.Manifest, query *record.Query,
) ([]byte, error) {
	bounds := &row.Range{Start: row.Key{Account: row.GetSuccessor(query.Account)}, End: row.Everything.End}
	var inputs []row.Iterator
	for _, source := range memtables {
		inputs = append(inputs, source.IterateAccounts(bounds.Start.Account))
		if err := s.yield(); err != nil {
			return nil, err
		}
	}
	runs := []manifest.Run{m.Heads}
	for _, run := range m.Runs {
		runs = append(runs, slices.DeleteFunc(slices.Clone(run), func(info *table.Info) bool {
			return !heads.IsRecent(m, info)
		}))
	}
	var firstTables []*table.Info
	for _, run := range runs {
		if tables := run.FindTables(bounds); len(tables) > 0 {
			firstTables, inputs = append(firstTables, tables[0]), append(inputs, iterateAccounts(s, tables, bounds))
		}
	}
	var err error
	for index := 0; index < len(firstTables) && err == nil; index++ {
		_, err = s.loadKeyPartition(firstTables[index], &bounds.Start, func() []*table.Info {
			return firstTables[index+1:]
		})
	}
	w, accounts := pageWriter{source: s, limit: query.Limit}, row.Merge(inputs, false)
	for err == nil && !w.hasMore {
		var next *row.Row
		next, err = accounts.Next()
		if next == nil {
			break
		}
		err = w.countWork(1)
		if err == nil && !next.IsDeletedAccount() {
			err = w.add(&record.Row{Key: next.Account, Revision: next.Revision})
		}
	}
	return w.finish(err)
}

// iterateAccounts returns the account rows of consecutive tables, each account once.
func iterateAccounts(s *Source, tables manifest.Run, bounds *row.Range) row.Iterator {
	return row.Concatenate(len(tables), func(index int) (row.Iterator, error) {
		info, rest := tables[index], *bounds
		if index > 0 {
			rest.Start.Account = row.GetSuccessor(tables[index-1].Last.Account)
		}
		if bytes.Compare(info.Last.Account, rest.Start.Account) < 0 {
			return nil, nil
		}
		root, err := s.loadRoot(info, func() []*table.Info { return nil })
		if err != nil {
			return nil, err
		}
		return root.IterateAccounts(&rest, func(index int) (*table.Partition, error) {
			return s.loadPartition(info, root.GetLocation(index))
		}), nil
	})
}
