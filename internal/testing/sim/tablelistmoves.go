package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

// moveShardWithoutTableList removes a table list that its owner has just checked, and restarts the followers, so that
// no other process has it. The owner then stops, and must replace the list first, although its next check is slow.
func (r *run) moveShardWithoutTableList() {
	account, _, _ := r.storeTwoTableLists()
	owner, key := r.GetOwner(0), ""
	release := faultSequence{r}.holdRequests(func(request *BucketRequest) bool {
		if request.Process != owner || request.Method != MethodGet {
			return false
		}
		if list := r.checker.shards[0].manifest.List; key == "" && list != nil && request.Key == list.ID.ObjectKey() {
			key = request.Key
			return false
		}
		return request.Key == key
	})
	if !r.RunUntil(2*bucket.AuditInterval, func() bool { return key != "" }) {
		return
	}
	r.RunFor(r.Settings.BucketLatency)
	r.RemoveObject(key)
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
