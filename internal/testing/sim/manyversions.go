package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// seekVersionCount exceeds the versions of one key that a read of the past scans before it seeks.
const seekVersionCount = 1100

func configureManyVersions(s *Settings, random *rand.Rand) {
	configureLargeAccounts(s, random)
	s.ClusterVersion, s.Storage.CheckpointAge = clusterversion.Oldest, time.Second
	s.Storage.TableBytes, s.Storage.MergeRangeBytes, s.CacheMemoryBytes = 1<<16, 0, 1<<22
}

// readAmongManyVersions overwrites one record before and after a finalization, so that merges leave it versions of both
// formats. It then exports past states, and continues a difference whose cursor is that record.
func (r *run) readAmongManyVersions() {
	if !r.waitUntilSettled() {
		return
	}
	account, history := largeAccount{r, []byte(r.FindAccount(0, 0))}, r.checker.shards[0]
	var timesUs []int64
	// overwrite returns after a checkpoint, and notes the commit times of sampleCount writes.
	overwrite := func(count, sampleCount int) {
		for index := range count {
			call := r.Wait(r.Send(r.GetOwner(0), r.NewPut(string(account.name), "0000", fmt.Sprint(index))))
			if call.IsOK() && r.random.IntN(count) < sampleCount {
				timesUs = append(timesUs, history.entries[call.GetRevision()].TimeUs())
			}
		}
		account.checkpoint(account.newRangeWrite(1, 1, 0))
	}
	first := account.checkpoint(account.newRangeWrite(2, 1, 0))
	if r.violation != nil || first.IsZero() {
		return
	}
	difference := record.Query{
		Kind: record.QueryDifference, Account: account.name, AtUs: history.entries[first].TimeUs(), Limit: 1,
	}
	for range drawOne(r.random, 0, 0, 2, 3) {
		overwrite(1+r.random.IntN(20), 3)
	}
	r.FinalizeUpgrade()
	r.RunUntil(readyTimeout, func() bool { return r.GetMap().ClusterVersion == clusterversion.Newest })
	r.RequireReady()
	overwrite(1+r.random.IntN(20), 1)
	for _, last := range r.Execute(r.NewQuery(difference)).GetRows() {
		difference.Collection, difference.Key, difference.CursorRevision = last.Collection, last.Key, last.Revision
	}
	overwrite(seekVersionCount+r.random.IntN(100), 10)
	for range 4 {
		r.Execute(r.NewQuery(difference))
		for _, timeUs := range timesUs {
			r.Coverage.countIf(PathManyVersions, r.Execute(r.NewQuery(record.Query{
				Kind: record.QueryExport, Account: account.name, AtUs: timeUs, Limit: record.MaxPageLimit,
			})).IsOK())
		}
		overwrite(1+r.random.IntN(20), 1)
	}
}
