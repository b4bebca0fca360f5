package admission

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

const testTimeMs = 1_800_000_000_000

func TestRequestIDWindow(t *testing.T) {
	oldestMs, newestMs := testTimeMs-record.RequestIDLifetime.Milliseconds(), testTimeMs+record.MaxRequestIDLead.Milliseconds()
	for timeMs, expected := range map[int64]record.Code{
		0: record.CodeRequestExpired, oldestMs - 1: record.CodeRequestExpired, oldestMs: record.CodeOK,
		newestMs: record.CodeOK, newestMs + 1: record.CodeInvalidArgument, 1<<48 - 1: record.CodeInvalidArgument,
	} {
		var id record.RequestID
		binary.BigEndian.PutUint64(id[:], uint64(timeMs)<<16)
		actual := record.CodeOK
		if failure := CheckRequestID(id, testTimeMs); failure != nil {
			actual = failure.Code
		}
		if actual != expected {
			t.Errorf("timestamp %d: got %v, expected %v", timeMs, actual, expected)
		}
	}
}

func beginTestRequest(c *Controller, shard *Shard, account string, now time.Duration) Request {
	return c.BeginRequest(shard, []byte(account), record.HashAccount([]byte(account)), now)
}

func TestInheritedBytesAreBoundedAndExpire(t *testing.T) {
	var c Controller
	c.AddInherited(120, time.Second)
	for _, test := range []struct {
		now       time.Duration
		freeBytes int64
		expected  *record.Error
	}{{inheritancePeriod, -99, nil}, {inheritancePeriod, -100, errMemoryFull}, {2 * inheritancePeriod, -50, errMemoryFull}} {
		load := Load{BufferBytes: 1000, FreeBufferBytes: 1000, FreeMemtableBytes: test.freeBytes, OverdraftBytes: 100}
		if actual := beginTestRequest(&c, new(Shard), "a", test.now).AdmitWrite(0, &load); actual != test.expected {
			t.Errorf("%+v: got %v", test, actual)
		}
	}
}

// A checkpoint frees memory only 7 s after the write, as with PUTs of 2 s.
func TestImportsLeaveMemoryForOtherAccounts(t *testing.T) {
	const limitBytes, importerCount, checkpointMs = 40 << 20, 5, 7000
	var c Controller
	var shard Shard
	var usedBytes, importedBytes int64
	writtenBytes := make([]int64, 60_000)
	for ms := range writtenBytes {
		write := func(account string, sizeBytes int64) bool {
			load := Load{BufferBytes: 1 << 30, FreeBufferBytes: 1 << 30, FreeMemtableBytes: limitBytes - usedBytes, OverdraftBytes: limitBytes * 3 / 2}
			if beginTestRequest(&c, &shard, account, time.Duration(ms)*time.Millisecond).AdmitWrite(int(sizeBytes), &load) != nil {
				return false
			}
			usedBytes, writtenBytes[ms] = usedBytes+sizeBytes, writtenBytes[ms]+sizeBytes
			return true
		}
		if ms >= checkpointMs {
			usedBytes -= writtenBytes[ms-checkpointMs]
		}
		if write(fmt.Sprint("importer", ms%importerCount), 256<<10) {
			importedBytes += 256 << 10
		}
		if !write(fmt.Sprint("user", min(ms%10, 1)*ms), 1000) {
			t.Fatalf("a light account was refused after %d ms, with %d bytes in use", ms, usedBytes)
		}
	}
	if expected := int64(len(writtenBytes)) / checkpointMs * limitBytes * 3 / 4; importedBytes < expected {
		t.Errorf("%d bytes were imported, expected at least %d", importedBytes, expected)
	}
}

// queueModel is a FIFO link behind one shard.
type queueModel struct {
	controller       Controller
	shard            Shard
	now, drainedAt   time.Duration
	pending          [][2]time.Duration
	costPerSecond    int
	propagationDelay time.Duration
}

// write returns the write's delay, or 0 if it is refused.
func (m *queueModel) write(account string, sizeBytes int) time.Duration {
	if beginTestRequest(&m.controller, &m.shard, account, m.now).AdmitWrite(sizeBytes, &Load{FreeBufferBytes: 1 << 40, FreeMemtableBytes: 1 << 40}) != nil {
		return 0
	}
	m.drainedAt = max(m.drainedAt, m.now) + time.Duration(writeCopyCount*sizeBytes)*time.Second/time.Duration(m.costPerSecond)
	m.pending = append(m.pending, [2]time.Duration{m.now, m.drainedAt + m.propagationDelay})
	return m.drainedAt + m.propagationDelay - m.now
}

func (m *queueModel) runFor(duration time.Duration, onMillisecond func()) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for ; len(m.pending) > 0 && m.pending[0][1] <= m.now; m.pending = m.pending[1:] {
			m.shard.RecordDelay(m.now - m.pending[0][0])
		}
		if m.now%windowDuration == 0 {
			m.shard.Tick(m.now)
		}
		onMillisecond()
	}
}

func TestFloodGetsMostOfLinkAndLeavesShortQueue(t *testing.T) {
	const floodBytes, floodWritesPerMs = 10_000, 10
	m := &queueModel{costPerSecond: 100_000_000, propagationDelay: time.Millisecond}
	var delays []time.Duration
	var admittedCount int
	offer := func() {
		for range floodWritesPerMs {
			admittedCount += int(min(m.write("flood", floodBytes), 1))
		}
		delays = append(delays, m.write("user", 1000))
	}
	m.runFor(5*time.Second, offer)
	delays, admittedCount = nil, 0
	m.runFor(60*time.Second, offer)
	slices.Sort(delays)
	utilization := float64(admittedCount*floodBytes*writeCopyCount) / 60 / float64(m.costPerSecond)
	if p99 := delays[len(delays)*99/100]; delays[0] == 0 || p99 > 60*time.Millisecond || utilization < 0.75 {
		t.Errorf("the other account's delays are from %v (0 is a refusal) to a p99 of %v, and the flood got %.2f of the link", delays[0], p99, utilization)
	}
	t.Log(delays[len(delays)*99/100], utilization)
	m.runFor(2*time.Second+2*windowDuration, func() {})
	if m.shard.share != 0 {
		t.Errorf("the share is %v after the flood, expected no limit", m.shard.share)
	}
}

func TestDistanceAndPausesRefuseNothing(t *testing.T) {
	m := &queueModel{costPerSecond: 1_000_000_000, propagationDelay: 30 * time.Millisecond}
	for range 10 {
		m.runFor(time.Second, func() {
			if m.write("busy", 20_000) == 0 {
				t.Fatalf("a write was refused at %v", m.now)
			}
		})
		m.drainedAt += 300 * time.Millisecond
	}
}

// On a network that is tunnelled in user space, a round trip grows with traffic well below the capacity.
func TestLoadThatFitsIsNotRefusedAndItsBacklogDrains(t *testing.T) {
	const writesPerMs, sizeBytes = 9, 1000
	for _, backlogCount := range []int{0, 2000 * writesPerMs} {
		m := &queueModel{costPerSecond: 1500 * writesPerMs * sizeBytes * writeCopyCount, propagationDelay: 3 * time.Millisecond}
		m.runFor(time.Second, func() { m.write("busy", sizeBytes) })
		m.propagationDelay = 25 * time.Millisecond
		drainedBy := m.now + time.Duration(min(backlogCount, 1))*12*time.Second
		m.runFor(time.Minute, func() {
			for backlogCount += writesPerMs; backlogCount > 0 && len(m.pending) < 500*writesPerMs && m.write("busy", sizeBytes) != 0; {
				backlogCount--
			}
			if backlogCount > 0 && m.now >= drainedBy {
				t.Fatalf("%d writes are still refused at %v", backlogCount, m.now)
			}
		})
	}
}

func TestTopNamesBusyAccountsAmongMany(t *testing.T) {
	m := &queueModel{costPerSecond: 1 << 40}
	m.runFor(10*time.Second, func() {
		for index := range 50 {
			m.write(fmt.Sprint(m.now, index), 1000)
		}
		m.write("writer", 1000)
		if m.now%(10*time.Millisecond) == 0 && beginTestRequest(&m.controller, &m.shard, "reader", m.now).AdmitRead(0) != nil {
			t.Fatal("a read was refused")
		}
	})
	top := status.SelectTop(m.controller.ListAccountLoads(m.now), 1)
	if len(top) != 2 || top[0].Account != "writer" || math.Abs(top[0].WritesPerSecond-1000) > 20 || top[1].Account != "reader" || math.Abs(top[1].ReadsPerSecond-100) > 5 {
		t.Errorf("got %+v, expected 1000 writes and 100 reads a second", top)
	}
}
