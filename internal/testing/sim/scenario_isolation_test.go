package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// One account's reads need six times the node's link. All calls together need 156% of its processor, and the
// other accounts' writes 52%.
func TestHotAccountStarvesNoOtherAccountOfDistantClient(t *testing.T) {
	const duration, maxLatency = 8 * time.Second, 4 * time.Second
	const readsPerWrite, stepsPerWrite = 2, 200
	delaysMs := []int{10, 10, 20, 75}
	l := startClientLoad(t, 3, 1, len(delaysMs))
	l.ClientTraffic.BytesPerSecond, l.ClientTraffic.FrameTime = 6<<20, 260*time.Microsecond
	l.Execute(l.NewPut("hot", "k", strings.Repeat("v", 10_000)))
	for index, delayMs := range delaysMs {
		l.clients[index].Delay = time.Duration(delayMs) * time.Millisecond
	}
	results, value, pendingCount := make([]loadResult, len(l.clients)), strings.Repeat("v", 1000), 0
	for endAt := l.now + duration; l.now < endAt && l.Err() == nil; l.RunFor(2 * time.Millisecond) {
		for index, client := range l.clients {
			for range readsPerWrite {
				// A condition that never holds keeps the reads from sharing requests.
				read := l.NewGet("hot", "k")
				read.query.IfNotRevision = record.Position{Index: l.random.Uint64()}
				client.Start(read, FailoverDeadline)
			}
			call, startedAt := l.NewPut("u"+strconv.Itoa(l.random.IntN(2000)), "k", value), l.now
			call.onDone = func() {
				pendingCount--
				results[index].latencies = append(results[index].latencies, l.now-startedAt)
				if !call.IsOK() {
					results[index].failureCount++
				}
			}
			pendingCount++
			client.Start(call, FailoverDeadline)
			l.stepCount -= stepsPerWrite
		}
	}
	l.RunUntil(2*FailoverDeadline, func() bool { return pendingCount == 0 })
	if pendingCount > 0 || l.Err() != nil {
		t.Fatalf("the run ended with %d pending writes", pendingCount)
	}
	for index, result := range results {
		longest := slices.Max(result.latencies)
		t.Logf("client %d: p99 %v, maximum %v", index, result.getP99(), longest)
		if result.failureCount > 0 || longest > maxLatency {
			t.Errorf("client %d: %d writes failed, and one took %v, expected none and at most %v",
				index, result.failureCount, longest, maxLatency)
		}
	}
}
