package following

import (
	"context"
	"time"

	"github.com/wuhollow/qshard/internal/task"
)

const (
	// workBytesPerSecond is shared by all standbys, and takes about a quarter of the loop.
	workBytesPerSecond = 128 << 20
	// maxBurst of work may run at once when the loop returns late to waiting jobs. An idle time earns none.
	maxBurst = 10 * time.Millisecond
	// maxQueueDelay is well within the timeout of a pull.
	maxQueueDelay  = 500 * time.Millisecond
	maxQueuedBytes = 512 << 10
)

// pacedJob gets exactly one call of run or refuse.
type pacedJob struct {
	// run returns the size of its work.
	run       func() (workBytes int)
	refuse    func()
	sizeBytes int
	queuedAt  time.Duration
}

// pacer spreads jobs over the iterations of the loop. A flush makes a second of writes available at once, and clients'
// calls would otherwise wait while all of that is sent. See journal/decisions/standby-follows-source.md.
type pacer struct {
	executor task.Executor
	// jobs wait for a sleeping task, of which there is one exactly while they are not empty.
	jobs        []pacedJob
	queuedBytes int
	// workDoneAt is when the work so far is within the rate.
	workDoneAt time.Duration
}

func (p *pacer) submit(job pacedJob) {
	if p.queuedBytes > maxQueuedBytes {
		job.refuse()
		return
	}
	job.queuedAt = p.executor.Now()
	if p.jobs, p.queuedBytes = append(p.jobs, job), p.queuedBytes+job.sizeBytes; len(p.jobs) == 1 {
		p.workDoneAt = max(p.workDoneAt, job.queuedAt)
		p.runDueJobs()
	}
}

func (p *pacer) runDueJobs() {
	now := p.executor.Now()
	p.workDoneAt = max(p.workDoneAt, now-maxBurst)
	for len(p.jobs) > 0 && p.workDoneAt <= now {
		job := p.jobs[0]
		p.jobs[0] = pacedJob{}
		p.jobs, p.queuedBytes = p.jobs[1:], p.queuedBytes-job.sizeBytes
		if now-job.queuedAt > maxQueueDelay {
			job.refuse()
		} else {
			p.workDoneAt += time.Duration(job.run()) * time.Second / workBytesPerSecond
		}
	}
	if delay := p.workDoneAt - now; len(p.jobs) > 0 {
		p.executor.Spawn(func(ctx context.Context) func() {
			if p.executor.Sleep(ctx, delay) != nil {
				return nil
			}
			return p.runDueJobs
		})
	}
}
