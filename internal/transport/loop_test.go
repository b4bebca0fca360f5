package transport

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"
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
	f.waitUntil("all have run in order", func() bool { return counts == [4]int{postCount, postCount, postCount, postCount} })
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
