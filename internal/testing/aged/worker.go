package aged

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wuhollow/qshard/client"
)

// contextLifetime is how much later than requestTimeout a call may end.
const contextLifetime = time.Second

// worker runs one request at a time. Reusing its goroutine, context and buffers makes a call cheaper.
type worker struct {
	random *rand.Rand
	timing client.TimingRecorder
	// ctx serves the requests that are scheduled until renewAt.
	ctx     context.Context
	cancel  context.CancelFunc
	renewAt time.Time

	observations []observation
	value        []byte
}

func newWorker() *worker {
	return &worker{random: rand.New(rand.NewPCG(rand.Uint64(), 0)), cancel: func() {}}
}

// beginCall returns a context that reports to w.timing.
func (w *worker) beginCall(scheduledAt time.Time) context.Context {
	if scheduledAt.After(w.renewAt) {
		w.cancel()
		w.renewAt = scheduledAt.Add(contextLifetime)
		w.ctx, w.cancel = context.WithDeadline(client.WithTimingRecorder(context.Background(), &w.timing),
			w.renewAt.Add(requestTimeout))
	}
	w.timing = client.TimingRecorder{}
	return w.ctx
}

// maxIdleWorkerCount ends the goroutines of a past backlog, whose stacks would slow every later collection.
const maxIdleWorkerCount = 4096

// workerPool starts each request at once, on the worker that has become idle last or on a new one.
type workerPool struct {
	goroutines sync.WaitGroup

	mutex    sync.Mutex
	idle     []chan ticket
	isClosed bool
}

func (p *workerPool) start(s *sender, t ticket) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		tickets := p.idle[last]
		p.idle = p.idle[:last]
		p.mutex.Unlock()
		tickets <- t
		return
	}
	p.mutex.Unlock()
	tickets := make(chan ticket, 1)
	tickets <- t
	p.goroutines.Go(func() {
		r := s.newRequest()
		defer func() { r.cancel() }()
		for t := range tickets {
			r.run(t)
			if !p.addIdleWorker(tickets) {
				return
			}
		}
	})
}

// addIdleWorker reports false if the worker must end instead.
func (p *workerPool) addIdleWorker(tickets chan ticket) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkerCount {
		return false
	}
	p.idle = append(p.idle, tickets)
	return true
}

// close waits for the pending requests.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	for _, tickets := range p.idle {
		close(tickets)
	}
	p.mutex.Unlock()
	p.goroutines.Wait()
}
