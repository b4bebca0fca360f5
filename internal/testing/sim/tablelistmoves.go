package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// moveShardWithoutTableList removes a table list that its owner has just checked, and restarts the followers, so that
// no other process has it. The owner then stops, and must replace the list first, although its next check is slow.
func (r *run) moveShardWithoutTableList() {
	account, _, _ := r.storeTwoTableLists()
	owner, key := r.GetOwner(0), ""
	var id table.ID
	release := faultSequence{r}.holdRequests(func(request *BucketRequest) bool {
		if request.Process != owner || request.Method != MethodGet {
			return false
		}
		// A check ends with the last copy, and the next begins with the first.
		if list := r.checker.shards[0].manifest.List; key == "" && list != nil {
			if copies := list.ID.ListCopies(); request.Key == copies[len(copies)-1].ObjectKey() {
				id, key = list.ID, list.ID.ObjectKey()
				return false
			}
		}
		return request.Key == key
	})
	if !r.RunUntil(2*bucket.AuditInterval, func() bool { return key != "" }) {
		return
	}
	r.RunFor(r.Settings.BucketLatency)
	r.removeTableList(id)
	for _, follower := range r.GetFollowers(0) {
		follower.Node.Restart()
		r.RequireReady()
	}
	owner.Stop()
	r.RunFor(r.drawDuration(0, 5*time.Second))
	release()
	r.RunUntil(readyTimeout, owner.IsEnded)
	r.Coverage[PathMoveWithoutTableList]++
	r.requireResult(r.Execute(account.newRangeWrite(0, 1, 0)))
	r.requireResult(r.Execute(account.drawRead()))
}
