package transport

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestPostedFunctionsRunInOrder(t *testing.T) {
	const postCount = 2000
	f := newFixture(t, noLimitBytes)
	var counts [4]int
	var posters sync.WaitGroup
	for poster := range counts {
		posters.Go(func() {
			for index := range postCount {
				f.loop.Post(func() {
					if counts[poster] == index {
						counts[poster]++
					}
				})
			}
		})
	}
	posters.Wait()
	f.waitUntil("all have run in order", func() bool {
		return counts == [4]int{postCount, postCount, postCount, postCount}
	})
}

func TestStopCancelsTasksAndClosesConnections(t *testing.T) {
	f, cancelled := newFixture(t, noLimitBytes), make(chan struct{})
	s := f.connect(true, nil, echoFrame)
	f.loop.Post(func() {
		f.loop.Spawn(func(ctx context.Context) func() {
			<-ctx.Done()
			close(cancelled)
			return func() { t.Error("a completion ran after Stop") }
		})
		f.loop.Stop()
	})
	<-cancelled
	if _, err := io.ReadAll(s.remote); err != nil || len(s.closed) != 0 {
		t.Errorf("got error %v and %d closes, expected a silent close", err, len(s.closed))
	}
	if f.loop.Post(func() {}) || f.loop.Call(func() { t.Error("a call ran after Stop") }) {
		t.Error("a stopped loop accepted a function")
	}
}

// A caller that gets false closes the socket that its function would have attached.
func TestCallReportsFunctionThatRanJustBeforeStop(t *testing.T) {
	for range 200 {
		loop, err := NewLoop(noLimitBytes)
		if err != nil {
			t.Fatal(err)
		}
		var callers sync.WaitGroup
		for range 16 {
			callers.Go(func() {
				hasRun := false
				if result := loop.Call(func() { hasRun = true; loop.Stop() }); result != hasRun {
					t.Errorf("Call returned %v, but hasRun is %v", result, hasRun)
				}
			})
		}
		if err := loop.Run(func() time.Duration { return 0 }); err != nil {
			t.Error(err)
		}
		callers.Wait()
	}
}

func TestReadyClientsShareOneIterationsInput(t *testing.T) {
	const clientCount, payloadBytes, frameCount = 8, 1000, 60
	f := newFixture(t, noLimitBytes)
	bytesByIteration, totalCount := map[time.Duration]int{}, 0
	var sessions []*session
	for range clientCount {
		sessions = append(sessions, f.connect(true, nil, func(_ *session, payload []byte) error {
			bytesByIteration[f.loop.Now()] += len(payload)
			totalCount++
			return nil
		}))
	}
	// The loop is blocked during the writes, so it then finds all clients ready.
	f.loop.Call(func() {
		for _, s := range sessions {
			if err := <-f.writeAsync(s, generateFrames(slices.Repeat([]int{payloadBytes}, frameCount)...)); err != nil {
				t.Error(err)
			}
		}
	})
	f.waitUntil("all frames are delivered", func() bool { return totalCount == clientCount*frameCount })
	largest := slices.Max(slices.Collect(maps.Values(bytesByIteration)))
	if largest > readBytes+clientCount*payloadBytes {
		t.Errorf("one iteration read %d bytes, expected about %d at most", largest, readBytes)
	}
}

func TestPeerIsReadInFirstIterationBehindManyClients(t *testing.T) {
	const clientCount = maxEventCount + 50
	f, clientFrameCount, precedingCount := newFixture(t, noLimitBytes), 0, -1
	var sessions []*session
	for range clientCount {
		sessions = append(sessions, f.connect(true, nil, func(*session, []byte) error {
			clientFrameCount++
			return nil
		}))
	}
	sessions = append(sessions, f.connect(false, nil, func(*session, []byte) error {
		precedingCount = clientFrameCount
		return nil
	}))
	f.loop.Call(func() {
		for _, s := range sessions {
			_, err := s.remote.Write(generateFrames(1))
			for count := 0; count < 1 && (err == nil || errors.Is(err, unix.EINTR)); {
				count, err = unix.Poll([]unix.PollFd{{Fd: int32(s.connection.socket.fd), Events: unix.POLLIN}}, -1)
			}
			if err != nil {
				t.Error(err)
			}
		}
	})
	f.waitUntil("all frames are read", func() bool { return clientFrameCount == clientCount && precedingCount >= 0 })
	if precedingCount > maxEventCount {
		t.Errorf("the peer was read after %d clients, expected at most %d", precedingCount, maxEventCount)
	}
}

func TestFrameSentDuringPauseIsHandledAtLaterTime(t *testing.T) {
	f := newFixture(t, 1<<20)
	var sentAt, handledAt time.Duration
	s := f.connect(true, nil, func(*session, []byte) error {
		handledAt = f.loop.Now()
		return nil
	})
	var err error
	// The pause, the request and its read fall within one iteration.
	f.loop.Call(func() {
		f.now += 1100 * time.Millisecond
		sentAt = f.now
		_, err = s.remote.Write(appendFrame(nil, []byte("request")))
		for deadline := time.Now().Add(testTimeout); err == nil && s.frameCount == 0 && time.Now().Before(deadline); {
			s.connection.read()
		}
	})
	f.check(err)
	if handledAt < sentAt {
		t.Errorf("Now is %v for a frame that was sent at %v", handledAt, sentAt)
	}
}

func TestSlowPostedFunctionsRunInOrderAcrossIterations(t *testing.T) {
	const functionCount = 20
	f, countsByIteration := newFixture(t, noLimitBytes), map[uint64]int{}
	var order []int
	f.loop.Call(func() {
		for index := range functionCount {
			f.loop.Post(func() {
				order = append(order, index)
				countsByIteration[f.loop.iterationTime.Count()]++
				f.now += saturationInterval * 2 / 3
			})
		}
	})
	f.loop.Call(func() {})
	if len(order) != functionCount || !slices.IsSorted(order) || len(countsByIteration) != functionCount/2 {
		t.Errorf("functions %v ran in %d iterations, expected %d in order, two in each iteration",
			order, len(countsByIteration), functionCount)
	}
}
