package sim

import (
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// erasureFaults are the faults of one erasure in shard 0.
type erasureFaults struct {
	*run
	target *Process
	// repairs has a nil element for each fault that has ended.
	repairs    []func()
	isRepaired bool
}

func isSlotKey(key string) bool {
	_, _, isSlot := parseSlotKey(key)
	return isSlot
}

func isTableKey(key string) bool {
	_, isTable := table.ParseObjectKey(key)
	return isTable
}

// startErasureFaults draws a subset of the faults.
func (r *run) startErasureFaults() *erasureFaults {
	participants := r.GetConfig(0).Participants()
	// The owner and the successor have tables on their disks.
	caching := []clustermap.Incarnation{r.GetConfig(0).Owner(), r.GetMap().GetSuccessor(0)}
	targets := r.findProcesses(drawOne(r.random, participants[:], caching, caching))
	f := &erasureFaults{run: r, target: drawOne(r.random, targets...)}
	// Each further fault is more likely to hide a missing wait than to show one.
	faults := []func(){
		f.failTablePuts, f.failOverdueFlush, f.failOverdueFlush, f.delaySupersession, f.interruptTarget,
		f.interruptTarget, f.failShardReads, f.ignoreDeletions, f.denyExpiringPuts,
	}
	for _, index := range r.random.Perm(len(faults))[:drawOne(r.random, 1, 1, 2, 3)] {
		faults[index]()
	}
	return f
}

// addRepair calls repair in repairAll.
func (f *erasureFaults) addRepair(repair func()) { f.repairs = append(f.repairs, repair) }

// scheduleRepair calls repair after delay, or in repairAll if that comes first.
func (f *erasureFaults) scheduleRepair(delay time.Duration, repair func()) {
	index := len(f.repairs)
	f.addRepair(repair)
	f.After(delay, func() { f.repairFault(index) })
}

func (f *erasureFaults) repairFault(index int) {
	if repair := f.repairs[index]; repair != nil {
		f.repairs[index] = nil
		repair()
	}
}

func (f *erasureFaults) repairAll() {
	f.isRepaired = true
	for index := range f.repairs {
		f.repairFault(index)
	}
}

// drawDelay returns up to count settling times.
func (f *erasureFaults) drawDelay(count int) time.Duration {
	return f.drawDuration(0, time.Duration(count)*f.Settings.getSettlingTime())
}

// failPuts makes processes repeat the PUTs that isAffected selects, so their last expiry follows the deletion by far.
func (f *erasureFaults) failPuts(duration time.Duration, isAffected func(*BucketRequest) bool) {
	action := drawOne(f.random, Drop, LoseReply, ApplyLate)
	rule := f.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodPut && isAffected(request) {
			return action
		}
		return Pass
	})
	rule.drawHoldTime = func() time.Duration { return f.drawDelay(1) }
	f.scheduleRepair(duration, rule.Remove)
}

func (f *erasureFaults) failTablePuts() {
	f.failPuts(f.drawDelay(1), func(request *BucketRequest) bool { return isTableKey(request.Key) })
}

// failOverdueFlush leaves the target or a follower with entries of which it does not learn that they are durable, and
// fails its segments: all, or those with values.
func (f *erasureFaults) failOverdueFlush() {
	startAt, isForAll := f.now+f.drawDuration(pollInterval, 3*pollInterval), f.drawChance(0.7)
	p := drawOne(f.random, append(f.GetFollowers(0), f.target)...)
	f.scheduleRepair(f.drawDelay(2), f.InterceptFrames(func(frame *Frame) Action {
		if f.now >= startAt && frame.To == p && frame.Type >= wire.FrameAppend && frame.Epoch != 0 {
			return Drop
		}
		return Pass
	}).Remove)
	f.failPuts(f.drawDelay(3), func(request *BucketRequest) bool {
		return request.Process == p && isSlotKey(request.Key) && (isForAll || len(listMarkers(request.Data)) > 0)
	})
}

// delaySupersession is failOverdueFlush, and keeps the start of any later epoch out of the bucket. The failing
// process then remains a holder after its eviction.
func (f *erasureFaults) delaySupersession() {
	f.failOverdueFlush()
	f.failPuts(f.drawDelay(3), func(request *BucketRequest) bool {
		return isSlotKey(request.Key) && len(f.GetMap().Shards[0].ListUnsuperseded()) > 1
	})
}

// interruptTarget stalls the target, or ends it. Its node then returns with the disk that it has now.
func (f *erasureFaults) interruptTarget() {
	p, disk := f.target, f.target.disk.Clone()
	f.After(drawOne(f.random, f.drawDuration(0, time.Second), f.drawDelay(1)), func() {
		switch {
		case f.isRepaired || p.isEnded:
		case f.drawChance(0.4):
			f.addRepair(f.stallProcess(p))
		default:
			drawOne(f.random, p.Crash, p.CrashSilently)()
			f.addRepair(func() {
				p.Node.Disk = disk
				p.Node.Restart()
				// A manifest would tell the new process which of its files are obsolete.
				f.After(f.drawDuration(0, 2*logstream.FlushDeadline), f.dropShardReads().Remove)
			})
		}
	})
}

// failShardReads keeps the caches of all but the owner from following the manifest.
func (f *erasureFaults) failShardReads() { f.addRepair(f.dropShardReads().Remove) }

func (f *erasureFaults) dropShardReads() *Rule {
	return f.InterceptRequests(func(request *BucketRequest) Action {
		if request.Method == MethodGet && strings.HasPrefix(request.Key, "shards/0/") &&
			request.Process != f.GetOwner(0) {
			return Drop
		}
		return Pass
	})
}

// ignoreDeletions makes the bucket confirm deletions of segments, or of tables, without applying them.
func (f *erasureFaults) ignoreDeletions() {
	f.bucket.ignoresDeletion = drawOne(f.random, isSlotKey, isTableKey)
	f.scheduleRepair(f.drawDelay(3), func() { f.bucket.ignoresDeletion = nil })
}

// denyExpiringPuts lets a policy refuse the PUTs that have an expiry, with the status of an expired one. It begins
// after the deletion, which would otherwise be refused.
func (f *erasureFaults) denyExpiringPuts() {
	startAt := f.now + logstream.FlushDeadline + f.drawDelay(1)
	endAt := startAt + f.drawDelay(2)
	f.bucket.deniesPut = func(put sentPut) bool {
		isDenied := put.expiryMs != 0 && !f.isRepaired && startAt <= f.now && f.now < endAt
		if isDenied {
			put.Process.lastDisturbedAt = f.now
		}
		return isDenied
	}
}
