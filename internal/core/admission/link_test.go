package admission

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

type modelWrite struct {
	account                           string
	accountHash                       uint64
	sizeBytes                         int
	grant                             Grant
	arrivedAt, startedAt, completedAt time.Duration
}

// queueModel is a FIFO link behind one shard. The writes of one account beyond its share wait without a limit.
type queueModel struct {
	controller       Controller
	shard            Shard
	now, drainedAt   time.Duration
	queued, pending  []modelWrite
	costPerSecond    int
	propagationDelay time.Duration
	// delays, unless nil, collects the latencies of each account.
	delays map[string][]time.Duration
}

func (m *queueModel) write(account string, sizeBytes int) {
	accountHash := beginTestRequest(&m.controller, &m.shard, account, m.now).GetAccountHash()
	w := modelWrite{account: account, accountHash: accountHash, sizeBytes: sizeBytes, arrivedAt: m.now}
	if len(m.queued) > 0 && m.queued[0].account == account || !m.shard.HasCapacity(accountHash) {
		m.queued = append(m.queued, w)
	} else {
		m.startWrite(w)
	}
}

func (m *queueModel) startWrite(w modelWrite) {
	transferTime := time.Duration(writeCopyCount*w.sizeBytes) * time.Second / time.Duration(m.costPerSecond)
	m.drainedAt = max(m.drainedAt, m.now) + transferTime
	request, ample := beginTestRequest(&m.controller, &m.shard, w.account, m.now), Memory{FreeBytes: 1 << 40}
	failure := request.AdmitWrite(w.sizeBytes, &Load{Buffer: ample, Memtables: ample})
	if failure != nil {
		panic(failure)
	}
	w.grant, w.completedAt = request.Start(w.sizeBytes, 0), m.drainedAt+m.propagationDelay
	w.startedAt = m.now
	m.pending = append(m.pending, w)
}

func (m *queueModel) runFor(duration time.Duration, onMillisecond func()) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for ; len(m.pending) > 0 && m.pending[0].completedAt <= m.now; m.pending = m.pending[1:] {
			w := m.pending[0]
			m.shard.Release(w.grant, m.now-w.startedAt)
			if m.delays != nil {
				m.delays[w.account] = append(m.delays[w.account], m.now-w.arrivedAt)
			}
		}
		if m.now%(50*time.Millisecond) == 0 {
			m.shard.Tick(m.now)
		}
		for ; len(m.queued) > 0 && m.shard.HasCapacity(m.queued[0].accountHash); m.queued = m.queued[1:] {
			m.startWrite(m.queued[0])
		}
		onMillisecond()
	}
}

// measureDelays returns the sorted latencies of each account.
func (m *queueModel) measureDelays(duration time.Duration, onMillisecond func()) map[string][]time.Duration {
	m.delays = map[string][]time.Duration{}
	m.runFor(duration, onMillisecond)
	for _, delays := range m.delays {
		slices.Sort(delays)
	}
	return m.delays
}

func TestFloodGetsMostOfLinkAndLeavesShortQueue(t *testing.T) {
	const floodBytes, floodWritesPerMs = 10_000, 10
	m := &queueModel{costPerSecond: 100_000_000, propagationDelay: time.Millisecond}
	offer := func() {
		for range floodWritesPerMs {
			m.write("flood", floodBytes)
		}
		m.write("user", 1000)
	}
	m.runFor(5*time.Second, offer)
	delays := m.measureDelays(60*time.Second, offer)
	utilization := float64(len(delays["flood"])*floodBytes*writeCopyCount) / 60 / float64(m.costPerSecond)
	p99 := delays["user"][len(delays["user"])*99/100]
	if p99 > 20*time.Millisecond || utilization < 0.9 {
		t.Errorf("the other account's p99 is %v, and the flood got %.2f of the link", p99, utilization)
	}
}

func TestDistanceAndPausesLeaveNoQueue(t *testing.T) {
	const distance, pause = 30 * time.Millisecond, 300 * time.Millisecond
	m := &queueModel{costPerSecond: 1_000_000_000, propagationDelay: distance}
	offer := func() { m.write("busy", 20_000) }
	m.runFor(time.Second, offer)
	for range 10 {
		m.drainedAt += pause
		during := m.measureDelays(time.Second, offer)["busy"]
		after := m.measureDelays(time.Second+30*time.Millisecond, offer)["busy"]
		if slices.Max(during) > pause+2*distance || slices.Max(after) > distance+time.Millisecond {
			t.Fatalf("the longest delay is %v around a pause and %v after it", slices.Max(during), slices.Max(after))
		}
	}
}

func TestLoadThatFitsIsNotRefusedWhenBaseDelayRises(t *testing.T) {
	const writesPerMs, sizeBytes, refusalDelay = 9, 1000, MaxDelay / 2
	m := &queueModel{
		costPerSecond: 1500 * writesPerMs * sizeBytes * writeCopyCount, propagationDelay: 3 * time.Millisecond,
	}
	m.runFor(time.Second, func() { m.write("busy", sizeBytes) })
	m.propagationDelay = 25 * time.Millisecond
	delays := m.measureDelays(time.Minute, func() {
		for range writesPerMs {
			m.write("busy", sizeBytes)
		}
	})
	if longest := slices.Max(delays["busy"]); longest > refusalDelay || len(m.queued) > 0 {
		t.Errorf("a write took %v, and %d still wait; expected at most %v and 0", longest, len(m.queued), refusalDelay)
	}
}

// In a storm, round trips grow for reasons that a hot account cannot remove by writing less.
func TestBacklogDrainsWhateverTheBaseDelay(t *testing.T) {
	const writesPerMs, sizeBytes = 9, 1000
	// The backlog of 2 s takes 4 s to drain at the link's capacity.
	for baseDelay, drainTime := range map[time.Duration]time.Duration{
		3 * time.Millisecond: 5 * time.Second, 25 * time.Millisecond: 7 * time.Second,
		150 * time.Millisecond: 12 * time.Second,
	} {
		m := &queueModel{
			costPerSecond: 1500 * writesPerMs * sizeBytes * writeCopyCount, propagationDelay: 3 * time.Millisecond,
		}
		offer := func() {
			for range writesPerMs {
				m.write("busy", sizeBytes)
			}
		}
		m.runFor(time.Second, offer)
		m.propagationDelay = baseDelay
		for range 2000 {
			offer()
		}
		m.runFor(drainTime, offer)
		if longest := slices.Max(m.measureDelays(10*time.Second, offer)["busy"]); longest > baseDelay+time.Millisecond {
			t.Errorf("base delay %v: a write took %v, and %d still wait", baseDelay, longest, len(m.queued))
		}
	}
}

func TestTopNamesBusyAccountsAmongMany(t *testing.T) {
	m := &queueModel{costPerSecond: 1 << 40}
	m.runFor(10*time.Second, func() {
		for index := range 50 {
			m.write(fmt.Sprint(m.now, index), 1000)
		}
		m.write("writer", 1000)
		if m.now%(10*time.Millisecond) == 0 {
			beginTestRequest(&m.controller, &m.shard, "reader", m.now).ChargeRead()
		}
	})
	top := status.SelectTop(m.controller.ListAccountLoads(m.now), 1)
	if len(top) != 2 || top[0].Account != "writer" || math.Abs(top[0].WritesPerSecond-1000) > 20 ||
		top[1].Account != "reader" || math.Abs(top[1].ReadsPerSecond-100) > 5 {
		t.Errorf("got %+v, expected 1000 writes and 100 reads a second", top)
	}
}
