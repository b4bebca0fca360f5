package reader

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// ListAccounts returns the page of a QueryAccounts over immutable memtables and the runs
// of m. It reads no data block. The Source must be able to block.
// A QueryIntactAccounts skips damaged metadata, and what the bucket lacks of lostTables.
func ListAccounts(
	s *Source, memtables []*memtable.Memtable, m *manifest.Manifest, query *record.Query, lostTables []table.ID,
) ([]byte, error) {
	bounds := &row.Range{Start: row.Key{Account: row.GetNextName(query.Account)}, End: row.Everything.End}
	s.lostTables = lostTables
	skipsDamage := query.Kind == record.QueryIntactAccounts
	var inputs []row.Iterator
	for _, source := range memtables {
		inputs = append(inputs, source.IterateAccounts(bounds.Start.Account))
		if err := s.yield(); err != nil {
			return nil, err
		}
	}
	var firstTables []*table.Info
	var layers []*accountLayer
	for _, run := range m.Runs {
		switch tables := run.FindTables(bounds); {
		case len(tables) == 0:
		case skipsDamage:
			damage := &accountDamage{lostTables: lostTables}
			layers = append(layers, &accountLayer{rows: iterateAccounts(s, tables, bounds, damage), damage: damage})
		default:
			firstTables = append(firstTables, tables[0])
			inputs = append(inputs, iterateAccounts(s, tables, bounds, nil))
		}
	}
	var err error
	for index := 0; index < len(firstTables) && err == nil; index++ {
		_, err = s.loadKeyPartition(firstTables[index], &bounds.Start, func() []*table.Info {
			return firstTables[index+1:]
		})
	}
	w, accounts := pageWriter{source: s, limit: query.Limit}, row.Merge(inputs, false)
	if skipsDamage {
		accounts = mergeIntactAccounts(slices.Insert(layers, 0, &accountLayer{rows: accounts}))
	}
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

// iterateAccounts returns the account rows of consecutive tables, each account once. damage may be nil.
func iterateAccounts(s *Source, tables manifest.Run, bounds *row.Range, damage *accountDamage) row.Iterator {
	return row.Concatenate(len(tables), func(index int) (row.Iterator, error) {
		info, rest := tables[index], *bounds
		if index > 0 {
			rest.Start.Account = row.GetNextName(tables[index-1].Last.Account)
		}
		if bytes.Compare(info.Last.Account, rest.Start.Account) < 0 {
			return nil, nil
		}
		root, err := s.loadRoot(info, func() []*table.Info { return nil })
		if err != nil {
			return nil, damage.skipRange(err, info.First.Account, info.Last.Account)
		}
		return root.IterateAccounts(&rest, func(index int) (*table.Partition, error) {
			partition, err := s.loadPartition(info, root.GetLocation(index))
			if err == nil {
				return partition, nil
			}
			first, last := info.First.Account, info.Last.Account
			if index > 0 {
				first = root.GetLastKey(index - 1).Account
			}
			if index < root.Count()-1 {
				last = root.GetLastKey(index).Account
			}
			return nil, damage.skipRange(err, first, last)
		}), nil
	})
}
