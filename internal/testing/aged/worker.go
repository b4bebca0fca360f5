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

// workerPool starts each request at once, on the worker that has become idle last or on a new one.
type workerPool struct {
	goroutines sync.WaitGroup

	mutex sync.Mutex
	idle  []chan ticket
	// all belongs to the caller of start.
	all []chan ticket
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
	p.all = append(p.all, tickets)
	p.goroutines.Go(func() {
		r := s.newRequest()
		defer func() { r.cancel() }()
		for t := range tickets {
			r.run(t)
			p.mutex.Lock()
			p.idle = append(p.idle, tickets)
			p.mutex.Unlock()
		}
	})
}

// close waits for the pending requests.
func (p *workerPool) close() {
	for _, tickets := range p.all {
		close(tickets)
	}
	p.goroutines.Wait()
}
