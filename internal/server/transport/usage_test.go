package transport

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/worker"
)

type sleepingJob struct{ duration time.Duration }

func (j sleepingJob) Run(int, worker.Replies) { time.Sleep(j.duration) }

func (sleepingJob) Finish() {}

func TestUsageHasTheOutputHandoffsAndLookupsOfWorkers(t *testing.T) {
	const jobTime = 20 * time.Millisecond
	f := newFixture(t, noLimitBytes)
	f.addWorkers()
	s := f.connectToWorker()
	f.exchangeFrame(s, 100)
	f.loop.Call(func() { f.loop.Start(sleepingJob{jobTime}, 0, 1) })
	expectedBytes := int64(len(generateFrames(10, 100)))
	f.waitUntil("the usage has both replies, the second request and the job", func() bool {
		usage := f.loop.GetUsage()
		return usage.ClientOutput.SizeBytes == expectedBytes && usage.PeerOutput.WriteCount == 0 &&
			usage.HandoffTime.Count() == 1 && usage.WorkerTimes[status.ActivityLookups] >= jobTime
	})
}
