package transport

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/worker"
)

const testWorkerCount, testWorkerBytes = 3, 1 << 20

// addWorkers gives the loop and its new workers the real clock, and a demand that only setHolderCount changes.
func (f *fixture) addWorkers() {
	startedAt := time.Now()
	f.loop.Call(func() {
		f.loop.readClock = func() time.Duration { return time.Since(startedAt) }
		f.loop.workers.demand.intervalStartedAt = time.Hour
		f.check(f.loop.AddWorkers(testWorkerCount, testWorkerCount*testWorkerBytes))
	})
}

func (f *fixture) setHolderCount(count int) {
	f.loop.Call(func() { f.loop.workers.demand.holderCount = count })
}

// connectToWorker returns an echoing client whose connection is with a worker.
func (f *fixture) connectToWorker() *session {
	f.Helper()
	f.setHolderCount(testWorkerCount)
	s := f.connect(true, nil, echoFrame)
	f.exchangeFrame(s, 10)
	f.waitUntil("a worker has the connection", func() bool { return s.client.holder.Load() != nil })
	return s
}

func (f *fixture) exchangeFrame(s *session, sizeBytes int) {
	f.Helper()
	frame := generateFrames(sizeBytes)
	written := f.writeAsync(s, frame)
	f.expectBytes(s, frame)
	f.check(<-written)
}

func (f *fixture) waitForReturn(s *session) {
	f.Helper()
	f.waitUntil("the loop has the connection", func() bool { return s.client.worker == nil })
}

// replyJob sends payload to client.
type replyJob struct {
	client      *Client
	payload     []byte
	workerIndex int
	onFinish    func(*replyJob)
}

func (j *replyJob) Run(workerIndex int, replies worker.Replies) {
	j.workerIndex = workerIndex
	sender := replies.GetSender(j.client)
	sender.Commit(appendFrame(sender.Buffer(), j.payload))
}

func (j *replyJob) Finish() { j.onFinish(j) }

func TestConnectionsFollowTheDemand(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		f.addWorkers()
		holders := map[*socketWorker]bool{}
		var s *session
		for range testWorkerCount {
			s = f.connectToWorker()
			holders[s.client.holder.Load()] = true
			f.exchangeFrame(s, 1000)
		}
		f.loop.Call(func() {
			if count := f.loop.CountConnections(); len(holders) != testWorkerCount || count != testWorkerCount {
				f.Errorf("%d workers hold %d connections, expected %d of each", len(holders), count, testWorkerCount)
			}
		})
		f.setHolderCount(0)
		f.exchangeFrame(s, 10)
		f.waitForReturn(s)
		f.exchangeFrame(s, 10)
	})
}

func TestConnectionsSpreadOverTheHolders(t *testing.T) {
	f := newFixture(t, noLimitBytes)
	f.addWorkers()
	var sessions []*session
	for range 2 * testWorkerCount {
		sessions = append(sessions, f.connect(true, nil, echoFrame))
	}
	for _, expected := range [][testWorkerCount]int{{6, 0, 0}, {2, 2, 2}, {3, 3, 0}} {
		f.setHolderCount(len(sessions) / expected[0])
		var actual [testWorkerCount]int
		for deadline := time.Now().Add(testTimeout); actual != expected; {
			for _, s := range sessions {
				f.exchangeFrame(s, 10)
			}
			f.loop.Call(func() {
				for index, link := range f.loop.workers.links {
					actual[index] = len(link.clients)
				}
			})
			if time.Now().After(deadline) {
				t.Fatalf("the workers hold %v connections, expected %v", actual, expected)
			}
		}
	}
}

func TestLargeFrameTakesItsTurnOnTheLoop(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		f.addWorkers()
		s, frame := f.connectToWorker(), generateFrames(4<<20)
		f.check(<-f.writeAsync(s, frame[:1<<20]))
		f.waitUntil("the frame has a turn", func() bool { return s.client.worker == nil && s.connection.hasTurn() })
		f.writeAsync(s, frame[1<<20:])
		f.expectBytes(s, frame)
	})
}

func TestWorkersShareTheLimitOnUnreadReplies(t *testing.T) {
	const limitBytes, replyBytes = 2 * testWorkerCount * testWorkerBytes, 64 << 10
	f := newFixture(t, limitBytes)
	f.addWorkers()
	light, heavy := f.connectToWorker(), f.connectToWorker()
	sendReplies := func(s *session, count int) (maxBacklogBytes int) {
		for index := 0; index < count && len(s.closed) == 0; index++ {
			f.loop.Call(func() {
				s.send(make([]byte, replyBytes))
				maxBacklogBytes = max(maxBacklogBytes, s.client.Backlog())
			})
		}
		return maxBacklogBytes
	}
	sendReplies(light, testWorkerBytes/replyBytes)
	f.waitUntil("a worker holds replies", func() bool { return f.loop.workers.countHeldBytes() > testWorkerBytes/4 })
	if backlogBytes := sendReplies(heavy, 2*limitBytes/replyBytes); backlogBytes < limitBytes/2 {
		t.Errorf("the backlog reached %d bytes, expected it to approach the limit of %d", backlogBytes, limitBytes)
	}
	if cause := f.waitForClose(heavy); !errors.Is(cause, errSlowClient) || len(light.closed) > 0 {
		t.Errorf("got %v, expected %v for only the heavier client", cause, errSlowClient)
	}
}

func TestWorkerStopsReadingWhileTheLoopIsBehind(t *testing.T) {
	const frameCount = 20_000
	f := newFixture(t, noLimitBytes)
	f.addWorkers()
	s := f.connectToWorker()
	var frames []byte
	for range frameCount {
		frames = appendFrame(frames, make([]byte, 1000))
	}
	var written <-chan error
	f.loop.Call(func() {
		s.onFrame, s.frameCount = func(*session, []byte) error { return nil }, 0
		written = f.writeAsync(s, frames)
		w := s.client.worker.worker
		for w.unhandledBytes.Load() < maxUnhandledBytes {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(50 * time.Millisecond)
		if sizeBytes := w.unhandledBytes.Load(); sizeBytes > 2*maxUnhandledBytes {
			t.Errorf("the worker has read %d bytes, expected at most %d", sizeBytes, 2*maxUnhandledBytes)
		}
	})
	f.check(<-written)
	f.waitUntil("all frames have arrived", func() bool { return s.frameCount == frameCount })
}

func TestEitherSideClosesAWorkersConnection(t *testing.T) {
	f := newFixture(t, noLimitBytes)
	f.addWorkers()
	s := f.connectToWorker()
	f.check(s.remote.Close())
	if cause := f.waitForClose(s); !errors.Is(cause, io.EOF) {
		t.Errorf("got %v, expected %v", cause, io.EOF)
	}

	s = f.connectToWorker()
	f.loop.Call(s.client.Close)
	if _, err := s.remote.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || len(s.closed) > 0 {
		t.Errorf("got %v and %d calls of HandleClose, expected %v and none", err, len(s.closed), io.EOF)
	}

	s = f.connectToWorker()
	f.loop.Call(func() { s.onFrame = func(*session, []byte) error { return os.ErrInvalid } })
	f.writeAsync(s, append(generateFrames(10), generateFrames(10)...))
	if cause := f.waitForClose(s); !errors.Is(cause, os.ErrInvalid) {
		t.Errorf("got %v, expected %v", cause, os.ErrInvalid)
	}
	f.waitUntil("no connection is left", func() bool { return f.loop.CountConnections() == 0 })
	if s.frameCount != 2 || len(s.closed) > 0 {
		t.Errorf("got %d frames and %d more calls of HandleClose, expected 2 and none", s.frameCount, len(s.closed))
	}
}

func TestStopSendsTheLastRepliesOfWorkers(t *testing.T) {
	f := newFixture(t, noLimitBytes)
	f.addWorkers()
	s := f.connectToWorker()
	f.loop.Call(func() {
		s.send([]byte("last"))
		f.loop.Stop()
	})
	if output, err := io.ReadAll(s.remote); err != nil || string(output[wire.HeaderBytes:]) != "last" {
		t.Errorf("got %q and the error %v, expected the last reply", output, err)
	}
}

func TestWorkerVerifiesChecksums(t *testing.T) {
	f := newFixture(t, noLimitBytes)
	f.addWorkers()
	f.setHolderCount(testWorkerCount)
	s, frame := f.connect(true, nil, echoFrame), wire.AddClientChecksums(generateFrames(10), 0)
	f.loop.Call(func() { s.connection.hasChecksums = true })
	for range 2 {
		f.check(<-f.writeAsync(s, frame))
		f.expectBytes(s, frame)
		f.waitUntil("a worker has the connection", func() bool { return s.client.holder.Load() != nil })
	}
	frame[wire.HeaderBytes] ^= 1
	f.writeAsync(s, frame)
	if cause := f.waitForClose(s); !errors.Is(cause, ErrDamagedFrame) || s.frameCount != 2 {
		t.Errorf("got %v after %d frames, expected %v after 2", cause, s.frameCount, ErrDamagedFrame)
	}
}

func TestJobsOfOneConnectionUseAllWorkers(t *testing.T) {
	const jobCount = 4 * testWorkerCount
	f := newFixture(t, noLimitBytes)
	f.addWorkers()
	s, jobCounts := f.connectToWorker(), map[int]int{}
	f.loop.Call(func() {
		for range jobCount {
			job := &replyJob{client: s.client, payload: []byte("a"), onFinish: func(j *replyJob) {
				jobCounts[j.workerIndex]++
			}}
			f.loop.Start(job, f.loop.GetGroup(s.client), maxLookupImbalance)
		}
	})
	for range jobCount {
		f.expectBytes(s, appendFrame(nil, []byte("a")))
	}
	f.waitUntil("each worker has finished a job", func() bool { return len(jobCounts) == testWorkerCount })
}

func TestHolderCountFollowsTheLoad(t *testing.T) {
	var pool workerPool
	for range 4 {
		pool.links = append(pool.links, &workerLink{worker: &socketWorker{loop: new(Loop)}})
	}
	now := time.Duration(0)
	for _, step := range []struct {
		name                                   string
		duration                               time.Duration
		loopPercent, socketPercent, jobPercent int
		frameCount, expectedCount              int
	}{
		{"one caller that awaits each reply", time.Second, 90, 0, 0, 1, 0},
		{"a loop that keeps up", time.Second, 70, 0, 100, 20, 0},
		{"a busy loop", demandInterval, 90, 0, 0, 20, 1},
		{"a worker has its sockets", time.Second, 40, 30, 0, 20, 1},
		{"a spike", demandInterval, 50, 50, 150, 20, 3},
		{"a short pause", holderCountPeriod / 2, 0, 0, 0, 0, 3},
		{"all workers are busy", time.Second, 50, 100, 300, 20, 4},
		{"the load has fallen", time.Second, 30, 10, 100, 20, 0},
		{"a busy loop again", time.Second, 90, 0, 0, 20, 1},
		{"one caller again", time.Second, 60, 30, 0, 1, 0},
	} {
		// frameCount is that of two iterations.
		const period = time.Millisecond
		for range step.duration / period / 2 {
			pool.demand.frameCount += step.frameCount
			for range 2 {
				now += period
				w := pool.links[0].worker
				w.loop.usage.times[status.ActivityInput].Add(int64(period) * int64(step.socketPercent) / 100)
				w.loop.usage.times[status.ActivityLookups].Add(int64(period) * int64(step.jobPercent) / 100)
				pool.recordIteration(now-period*time.Duration(step.loopPercent)/100, now)
			}
		}
		if count := pool.demand.holderCount; count != step.expectedCount {
			t.Errorf("%s: %d holders, expected %d", step.name, count, step.expectedCount)
		}
	}
}
