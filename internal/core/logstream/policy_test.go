package logstream

import (
	"testing"
	"time"
)

func TestDelaysMeetFlushDeadline(t *testing.T) {
	for latency := time.Duration(0); latency <= 2*FlushDeadline; latency += 10 * time.Millisecond {
		var policy Policy
		policy.RecordLatency(latency)
		if policy.IsTooSlow() {
			continue
		}
		ownerDelay, followerDelay := policy.GetOwnerDelay(), policy.GetFollowerDelay()
		if max(ownerDelay, followerDelay)+latency > FlushDeadline {
			t.Fatalf("latency %v: delays %v and %v miss the deadline", latency, ownerDelay, followerDelay)
		}
		if latency <= 2*time.Second && ownerDelay+latency >= followerDelay {
			t.Fatalf("latency %v: followers start at %v, before the owner's PUT has ended", latency, followerDelay)
		}
		if pendingCount := int(latency/ownerDelay) + 1; pendingCount > maxPendingSegments {
			t.Fatalf("latency %v needs %d PUTs in flight", latency, pendingCount)
		}
	}
}

func TestPolicyRecoversFromSlowPut(t *testing.T) {
	var policy Policy
	policy.RecordLatency(FlushDeadline)
	if !policy.IsTooSlow() {
		t.Error("a PUT that took the whole deadline is not too slow")
	}
	policy.RecordLatency(time.Millisecond)
	if policy.IsTooSlow() || policy.GetOwnerDelay() != minDelay {
		t.Error("after one fast PUT, expected writes to be admitted and still flushed early")
	}
	for range policy.latencies {
		policy.RecordLatency(time.Millisecond)
	}
	if policy.GetOwnerDelay() != maxOwnerDelay {
		t.Errorf("the owner's delay is %v, expected %v", policy.GetOwnerDelay(), maxOwnerDelay)
	}
}

func TestWriterBoundsPendingSegments(t *testing.T) {
	f := newFixture(t)
	for f.writer.CanSubmit() {
		f.submit(0)
		f.executor.Time += time.Second
	}
	if age := f.writer.GetPendingAge(); age != maxPendingSegments*time.Second {
		t.Errorf("the pending age is %v, expected %d s", age, maxPendingSegments)
	}
	f.executor.RunTask(0)
	if !f.writer.CanSubmit() || !f.writer.IsTooSlow() {
		t.Error("after the oldest PUT ended, expected a free slot and a latency that is too slow")
	}
}
