package manifest

import (
	"slices"
	"sort"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// minMemoizedCount is the number of tables from which a run has a table.RunMemo.
const minMemoizedCount = 8

// Run is a non-empty sequence of tables with disjoint, ascending key ranges. It holds at most one
// version of a record, and none that is older than its account's deletion in the same run.
type Run []*table.Info

func readRun(d *codec.Decoder, shard record.ShardID, version uint8) (run Run) {
	for tableCount := d.ReadCount(); tableCount > 0 && !d.Failed(); tableCount-- {
		info := table.ReadInfo(d, shard)
		// One table that outlives the others must not keep the whole stored manifest in memory.
		info.First, info.Last = info.First.Clone(), info.Last.Clone()
		if version > 1 {
			table.ReadInfoExtension(d, info, version)
		}
		if len(run) > 0 && run[len(run)-1].Last.Compare(&info.First) >= 0 {
			d.Fail()
		}
		run = append(run, info)
	}
	return run
}

func readRuns(d *codec.Decoder, shard record.ShardID, version uint8) (runs []Run) {
	for runCount := d.ReadCount(); runCount > 0 && !d.Failed(); runCount-- {
		runs = append(runs, readRun(d, shard, version))
	}
	if slices.ContainsFunc(runs, Run.isEmpty) {
		d.Fail()
	}
	return runs
}

func appendRun(dst []byte, run Run, version uint8) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(run)))
	for _, info := range run {
		dst = table.AppendInfoExtension(table.AppendInfo(dst, info), info, version)
	}
	return dst
}

func appendRuns(dst []byte, runs []Run, version uint8) []byte {
	dst = codec.AppendUvarint(dst, uint64(len(runs)))
	for _, run := range runs {
		dst = appendRun(dst, run, version)
	}
	return dst
}

func (r Run) isEmpty() bool { return len(r) == 0 }

// search returns the index of the first table that does not end before key.
func (r Run) search(key *row.Key) int {
	candidates := row.Interval{End: len(r)}
	if memo := r.getMemo(); memo != nil {
		candidates = memo.FindCandidates(key.Account)
	}
	r = r[candidates.Start:candidates.End]
	return candidates.Start + sort.Search(len(r), func(index int) bool { return r[index].Last.Compare(key) >= 0 })
}

// FindTable returns the table that has the row of key if the run does, and the account row of
// key.Account if the run does. It returns nil if the bounds show that the run has neither.
func (r Run) FindTable(key *row.Key) *table.Info {
	index := r.search(key)
	if index < len(r) && r[index].CoversAccount(key.Account) {
		return r[index]
	}
	if index > 0 && r[index-1].CoversAccount(key.Account) {
		return r[index-1]
	}
	return nil
}

// PrefetchTable takes one step of the dependent loads of FindTable, from step 0 on, and reports whether there is
// another. A caller takes each step for several runs before the next, so that their cache misses overlap.
func (r Run) PrefetchTable(step int, account []byte) (hasNextStep bool) {
	if len(r) >= minMemoizedCount {
		switch step {
		case 0:
			prefetch.Load(&r[0])
			return true
		case 1:
			prefetch.Load(&r[0].RunMemo)
			return true
		}
		memo := r[0].RunMemo
		switch {
		case memo == nil:
			return false
		case step == 2:
			prefetch.Load(memo)
			return true
		case step == 3:
			memo.PrefetchIndex()
			return true
		}
		candidates := memo.FindCandidates(account)
		r, step = r[min(candidates.Start, len(r)-1):], step-4
		r = r[:min(candidates.End-candidates.Start+1, len(r), minMemoizedCount)]
	}
	switch step {
	case 0:
		prefetch.Load(&r[0])
	case 1:
		for _, info := range r {
			prefetch.Load(info)
		}
	case 2:
		for _, info := range r {
			prefetch.LoadBytes(info.First.Account, 1)
			prefetch.LoadBytes(info.Last.Account, 1)
		}
	}
	return step < 2
}

// FindTables returns the tables that overlap bounds.
func (r Run) FindTables(bounds *row.Range) Run {
	rest := r[r.search(&bounds.Start):]
	return rest[:sort.Search(len(rest), func(index int) bool { return rest[index].First.Compare(&bounds.End) >= 0 })]
}

// SizeBytes returns the total size of the tables.
func (r Run) SizeBytes() int64 { return r.Summarize().SizeBytes }

// Summarize returns the totals of the tables. For a large run of a stored manifest it reads no Info, so
// the event loop may call it.
func (r Run) Summarize() (totals table.Totals) {
	if memo := r.getMemo(); memo != nil {
		return memo.Totals
	}
	for _, info := range r {
		totals.Add(info.GetTotals())
	}
	return totals
}

// getMemo returns nil unless r is the very slice that memoize has returned. So no edit can use an outdated memo.
func (r Run) getMemo() *table.RunMemo {
	if len(r) == 0 {
		return nil
	}
	if memo := r[0].RunMemo; memo != nil && len(memo.Tables) == len(r) && &memo.Tables[0] == &r[0] {
		return memo
	}
	return nil
}

// memoize returns a run of equal tables, which has a memo unless it is small.
func (r Run) memoize() Run {
	// Even in a small run, an outdated memo would keep replaced tables in memory.
	if r[0].RunMemo == nil && len(r) < minMemoizedCount || r.getMemo() != nil {
		return r
	}
	first := *r[0]
	memoized := slices.Clip(slices.Concat(Run{&first}, r[1:]))
	first.RunMemo = table.NewRunMemo(memoized, r.Summarize())
	return memoized
}

// Equal reports whether two runs have the same tables.
func (r Run) Equal(other Run) bool {
	return slices.EqualFunc(r, other, func(a, b *table.Info) bool { return a == b || a.ID == b.ID })
}
