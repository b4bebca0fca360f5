package transport

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/worker"
)

// maxLookupImbalance is by how many lookups the holder of their clients' connections may be behind another worker,
// before that one runs them. Their replies then take a further copy and hand-off.
const maxLookupImbalance = 32

// workerPool is the event loop's state of its workers.
type workerPool struct {
	links []*workerLink
	// maxHeldBytes is what the connections of one worker may hold, and what the loop may relay to it in an iteration.
	maxHeldBytes int
	demand       demand
	// moving has the clients that may go to a worker at the end of this iteration, and started its jobs.
	moving  []*Client
	started []*job
	running sync.WaitGroup
	// isPolling tells the workers that they hold connections, and that the loop has its full batch delay. The
	// padding keeps it in their caches.
	_         [64]byte
	isPolling atomic.Bool
	// replyInterval is the least time between two writes of a worker to one connection.
	replyInterval atomic.Int64
	_             [64]byte
}

// workerLink is the event loop's state of one worker.
type workerLink struct {
	worker  *socketWorker
	clients map[*Client]struct{}
	// stayingCount of clients are not recalled.
	stayingCount int
	// lookupCount counts those of the unfinished jobs that it runs.
	lookupCount int
	// delivery is nil until this iteration has something for the worker.
	delivery  *delivery
	needsWake bool
}

// delivery is what an iteration of the event loop has for a worker, which handles the fields in this order.
type delivery struct {
	attached []*Client
	output   worker.Output
	recalled []*Client
}

// job is a worker.Job on its way: to its runner, then to the holder of its clients' connections, and back to the loop.
type job struct {
	worker.Job
	runner *workerLink
	// holder is nil for the loop.
	holder      *socketWorker
	lookupCount int
	// output has the replies to the clients that were not with the last thread that had the job.
	output worker.Output
}

var (
	deliveries = sync.Pool{New: func() any { return new(delivery) }}
	jobs       = sync.Pool{New: func() any { return new(job) }}
)

// AddWorkers gives the loop count workers, which may hold up to maxHeldBytes of the clients' memory together. It
// precedes Run. Each worker keeps a processor of the Go runtime while it is busy.
func (l *Loop) AddWorkers(count, maxHeldBytes int) error {
	l.workers.maxHeldBytes = maxHeldBytes / max(count, 1)
	for index := range count {
		w, err := newSocketWorker(l, index)
		if err != nil {
			return err
		}
		l.workers.links = append(l.workers.links, &workerLink{worker: w, clients: map[*Client]struct{}{}})
		l.workers.running.Go(w.run)
	}
	return nil
}

// GetGroup implements worker.Pool.
func (l *Loop) GetGroup(client wire.Sender) int {
	if c, ok := client.(*Client); ok && c.worker != nil && !c.isRecalled {
		return c.worker.worker.index + 1
	}
	return 0
}

// Start implements worker.Pool. It requires a worker.
func (l *Loop) Start(work worker.Job, group, lookupCount int) {
	p, j := &l.workers, jobs.Get().(*job)
	j.Job, j.lookupCount = work, lookupCount
	j.runner = p.selectRunner()
	if group > 0 {
		holder := p.links[group-1]
		if j.holder = holder.worker; holder.lookupCount <= j.runner.lookupCount+maxLookupImbalance {
			j.runner = holder
		}
	}
	j.runner.lookupCount += lookupCount
	p.started = append(p.started, j)
}

func (j *job) finish() {
	j.output.Flush(nil)
	j.runner.lookupCount -= j.lookupCount
	j.Finish()
	j.Job, j.runner, j.holder = nil, nil, nil
	jobs.Put(j)
}

func (w *workerLink) getDelivery() *delivery {
	if w.delivery == nil {
		w.delivery = deliveries.Get().(*delivery)
	}
	return w.delivery
}

func (w *workerLink) enqueue(function func()) {
	w.needsWake = w.worker.loop.posted.enqueue(function) || w.needsWake
}

// selectRunner returns the holder with the fewest lookups. Other workers take only what all holders would delay.
func (p *workerPool) selectRunner() *workerLink {
	selected := p.links[0]
	for index, link := range p.links {
		isEligible := index < p.demand.holderCount || selected.lookupCount > maxLookupImbalance
		if isEligible && link.lookupCount < selected.lookupCount {
			selected = link
		}
	}
	return selected
}

// selectHolder requires a positive demand.holderCount.
func (p *workerPool) selectHolder() *workerLink {
	holders := p.links[:p.demand.holderCount]
	return slices.MinFunc(holders, func(a, b *workerLink) int { return a.stayingCount - b.stayingCount })
}

// hasExcessClients reports whether one of link's clients belongs elsewhere.
func (p *workerPool) hasExcessClients(link *workerLink) bool {
	return link.worker.index >= p.demand.holderCount || link.stayingCount > p.selectHolder().stayingCount*9/8+1
}

// send posts all deliveries before any job, whose replies could otherwise pass them by way of another worker.
func (p *workerPool) send() {
	for _, link := range p.links {
		if d := link.delivery; d != nil {
			link.delivery = nil
			link.enqueue(func() { link.worker.handleDelivery(d) })
		}
	}
	for _, j := range p.started {
		runner := j.runner.worker
		j.runner.enqueue(func() { runner.jobs.Push(j) })
	}
	clear(p.started)
	p.started = p.started[:0]
	for _, link := range p.links {
		if link.needsWake {
			link.needsWake = false
			link.worker.loop.posted.wake()
		}
	}
}

func (p *workerPool) setPolling(isPolling bool) {
	if p.isPolling.Load() != isPolling {
		p.isPolling.Store(isPolling)
	}
}

func (p *workerPool) moveClients() {
	for _, c := range p.moving {
		c.maybeMove()
	}
	clear(p.moving)
	p.moving = p.moving[:0]
}

// countHeldBytes returns what the workers' connections held at the end of their last iterations.
func (p *workerPool) countHeldBytes() (totalBytes int) {
	for _, link := range p.links {
		totalBytes += int(link.worker.heldBytes.Load())
	}
	return totalBytes
}

// close lets the workers write what they have been sent, and then closes their connections.
func (p *workerPool) close() {
	for _, link := range p.links {
		link.worker.loop.Post(link.worker.loop.Stop)
	}
	p.running.Wait()
	for _, link := range p.links {
		link.worker.loop.closePoller()
		for c := range link.clients {
			c.connection.socket.Close()
		}
	}
}
