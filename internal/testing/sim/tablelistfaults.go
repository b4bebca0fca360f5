package sim

import (
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// These auxiliary runs have a shard whose table list is replaced at almost every merge.

func configureTableLists(s *Settings, random *rand.Rand) {
	configureLargeAccounts(s, random)
	s.Storage.MinListedTableCount, s.Storage.TableBytes, s.Storage.CheckpointAge = 2, 4096, time.Second
	s.Storage.HistoryRetention = drawOne(random, 0, longRetention)
}

// replaceTableList writes until the manifest names another list, and returns the keys of the previous one, which may be
// empty, and of that one. It returns no key if that takes too long.
func (a largeAccount) replaceTableList() (previousKey, nextKey string) {
	getKey := func() string {
		if list := a.checker.shards[0].manifest.List; list != nil {
			return list.ID.ObjectKey()
		}
		return ""
	}
	previousKey = getKey()
	isReplaced := func() bool { return getKey() != previousKey && getKey() != "" }
	for end := a.now + readyTimeout; a.now < end && a.violation == nil; {
		a.Execute(a.newRangeWrite(0, largeAccountKeyCount/2, 0))
		if a.RunUntil(2*a.Settings.Storage.CheckpointAge, isReplaced) {
			return previousKey, getKey()
		}
	}
	return "", ""
}

// storeTwoTableLists returns the key of a list that was just replaced, and that of the next one.
func (r *run) storeTwoTableLists() (account largeAccount, previousKey, nextKey string) {
	account = largeAccount{r, []byte(r.FindAccount(0, 0))}
	if r.waitUntilSettled() {
		account.replaceTableList()
		previousKey, nextKey = account.replaceTableList()
	}
	r.Coverage.countIf(PathReplacedTableList, previousKey != "")
	return account, previousKey, nextKey
}

// removeTableList removes the mirror too.
func (c *Cluster) removeTableList(id table.ID) {
	for _, copyID := range id.ListCopies() {
		c.RemoveObject(copyID.ObjectKey())
	}
}

// loseTableList requires that a replaced list, which has users' keys, goes with the replaced tables, and that the owner
// replaces a lost one before a later owner needs it.
func (r *run) loseTableList() {
	account, previousKey, _ := r.storeTwoTableLists()
	if previousKey == "" {
		return
	}
	timeout := r.Settings.Storage.CollectionDelay + 3*time.Second
	if !r.RunUntil(timeout, func() bool { return r.GetObject(previousKey) == nil }) {
		r.failf("erasure", "the table list %s remains %v after its replacement", previousKey, timeout)
	}
	r.RunFor(r.Settings.Storage.IdleDelay + 5*time.Second)
	list := r.checker.shards[0].manifest.List
	if list == nil {
		return
	}
	r.removeTableList(list.ID)
	r.Execute(account.newRangeWrite(0, 1, 0))
	r.RunFor(2 * bucket.AuditInterval)
	r.crashAllProcesses()
	r.restartAllNodes()
	query := record.Query{Kind: record.QueryExport, Account: account.name, Limit: record.MaxPageLimit}
	if call := r.Execute(r.NewQuery(query)); !call.IsOK() {
		r.failf("P5", "a read failed %v after the loss of %s: %v", 2*bucket.AuditInterval, list.ID.ObjectKey(),
			call.Failure)
	}
}

// exchangeTableLists starts a cluster on a list that has its predecessor's content, whose tables still exist.
func (r *run) exchangeTableLists() {
	r.applyToRequests(Drop, func(request *BucketRequest) bool { return request.Method == MethodDelete })
	account, previousKey, nextKey := r.storeTwoTableLists()
	if previousKey == "" {
		return
	}
	r.crashAllProcesses()
	r.RunFor(time.Second)
	id, _ := table.ParseObjectKey(nextKey)
	for _, copyID := range id.ListCopies() {
		r.SetObject(copyID.ObjectKey(), r.GetObject(previousKey))
	}
	r.restartAllNodes()
	account.export()
}
