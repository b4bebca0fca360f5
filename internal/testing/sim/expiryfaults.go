package sim

import (
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func (r *run) offsetAllClocks(offset time.Duration) {
	for _, n := range r.Nodes {
		n.ClockOffset = offset
	}
	r.RunFor(r.drawDuration(2*time.Second, 4*time.Second))
}

// expireUnderWrongClocks sets all nodes' clocks far ahead and then back, which the median cannot outvote. The first
// must delete no record, and the second must let no import store an expired one.
func (r *run) expireUnderWrongClocks() {
	if !r.waitUntilSettled() {
		return
	}
	header := record.WriteHeader{Account: []byte(r.FindAccount(0, 0))}
	newPut := func(key string, expiresIn time.Duration) record.Operation {
		return record.Operation{
			Collection: []byte(defaultCollection), Key: []byte(key), ExpiresInMs: expiresIn.Milliseconds(),
		}
	}
	readRecord := func(key string) *Call { return r.Execute(r.NewGet(string(header.Account), key)) }
	r.Execute(r.NewWrite(header, newPut("long", time.Hour),
		newPut("short", r.drawDuration(time.Second, 3*time.Second))))
	imported := newPut("short", 0)
	for _, row := range readRecord("short").GetRows() {
		imported.ExpiresAtMs = row.ExpiresAtMs
	}
	r.RunFor(maxExpiresIn)

	r.offsetAllClocks(r.drawDuration(2*time.Hour, 24*time.Hour))
	r.Wait(r.Send(r.GetOwner(0), r.NewGet(string(header.Account), "long")))
	// The request IDs of the right time are still accepted.
	r.offsetAllClocks(-r.drawDuration(45*time.Second, 55*time.Second))
	if r.drawChance(0.5) {
		r.GetOwner(0).Crash()
	}
	r.Execute(r.NewWrite(header, imported))
	if failure := readRecord("long").Failure; failure != nil && failure.Code == record.CodeNotFound {
		r.failf("P1", "the nodes' fast clocks have expired a record, although the bucket's was right")
	}
}

func configureOwnClocks(s *Settings, _ *rand.Rand) { s.usesOwnClocks = true }

// expireUnderOneWrongClock gives only the owner a wrong clock: first by less than the error at which commit times
// ignore it, and then by minutes, while it receives messages from no other.
func (r *run) expireUnderOneWrongClock() {
	if !r.waitUntilSettled() {
		return
	}
	account, owner := r.FindAccount(0, 0), r.GetOwner(0).Node
	putExpiring := func(expiresIn time.Duration) {
		r.Execute(r.NewWrite(record.WriteHeader{Account: []byte(account)}, record.Operation{
			Collection: []byte(defaultCollection), Key: []byte("key"), ExpiresInMs: expiresIn.Milliseconds(),
		}))
	}
	pollRecord := func(duration time.Duration) {
		for end := r.now + duration; r.now < end && r.violation == nil; r.RunFor(pollInterval) {
			r.Send(owner.Process, r.NewGet(account, "key"))
		}
	}
	putExpiring(2 * time.Second)
	offset := r.drawDuration(time.Second/2, time.Second)
	owner.ClockOffset = drawOne(r.random, offset, -offset)
	pollRecord(3 * time.Second)

	putExpiring(5 * time.Minute)
	r.stopAllNodes()
	owner.ClockOffset = r.drawDuration(6*time.Minute, 14*time.Minute)
	permitHeartbeats := faultSequence{r}.dropFrames(func(frame *Frame) bool {
		return frame.Type == wire.FrameHeartbeat && frame.To.Node == owner
	})
	r.restartAllNodes()
	pollRecord(sequenceTimeout)
	permitHeartbeats()
	if call := r.Execute(r.NewGet(account, "key")); call.Failure != nil && call.Failure.Code == record.CodeNotFound {
		r.failf("P1", "the clock of %v alone has expired a record", owner)
	}
}
