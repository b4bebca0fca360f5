package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// queryChangedKeys sends the calls of two backfills beside the load: deletions with their markers, also before a
// finalization, and queries for what has changed since they began.
func (r *run) queryChangedKeys() {
	r.load = startWorkload(r.Cluster)
	if !r.waitUntilSettled() {
		return
	}
	r.scheduleFinalization()
	nowUs := originMs*1000 + r.now.Microseconds()
	startTimesUs := []int64{nowUs, nowUs - time.Second.Microseconds()}
	// The load leaves the last accounts alone, so their deletions reach the tables.
	accounts := [][]byte{drawOne(r.random, r.load.accounts...)}
	for index := range 2 {
		accounts = append(accounts, []byte(r.FindAccount(r.drawShard(), maxShardAccountCount+1+index)))
	}
	for range 40 {
		account, sinceUs := drawOne(r.random, accounts...), drawOne(r.random, startTimesUs...)
		if r.drawChance(0.2) {
			r.Execute(r.NewWrite(record.WriteHeader{Account: account, DeleteAccount: true}, record.Operation{
				Collection: []byte(record.BackfillMarkerCollection),
				Key:        []byte(record.FormatDeletionMarkerKey(sinceUs)), Delete: true,
			}))
		}
		r.Coverage.countIf(PathChangedKeys, r.Execute(r.NewQuery(record.Query{
			Kind: record.QueryChangedKeys, Account: account, AtUs: sinceUs, Limit: record.MaxPageLimit,
		})).IsOK())
		r.RunFor(r.drawSkewedDuration(time.Second))
	}
}

// matchesChangedKeys reports whether reply has the keys of past, and names its deletion unless the querying backfill
// made that. A record that had expired by the query's time is unchanged, unless its delete is among unmarked.
func (s *shardHistory) matchesChangedKeys(
	past accountPast, unmarked []record.Row, query *record.Query, reply *wire.Reply,
) bool {
	changed := slices.DeleteFunc(past.changed, func(change record.Row) bool {
		then, _ := findRow(past.rows, change.Collection, change.Key)
		expiry, _ := findRow(past.expiries, change.Collection, change.Key)
		_, isUnmarked := findRow(unmarked, change.Collection, change.Key)
		return change.Revision == expiry.Revision && hasExpired(then, query.AtUs/1000) && !isUnmarked
	})
	deletionIndex := past.deletion.Index
	if deletion := s.entries[past.deletion]; deletion != nil {
		for _, operation := range deletion.write.Operations() {
			if bytes.Equal(operation.Key, []byte(record.FormatDeletionMarkerKey(query.AtUs))) {
				deletionIndex = 0
			}
		}
	}
	page, err := record.ParsePage(reply.Body, nil)
	return reply.Failure == nil && err == nil && page.Snapshot == deletionIndex &&
		slices.EqualFunc(page.Rows, changed, areRowsEqual)
}
