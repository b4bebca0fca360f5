package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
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
	r.Execute(r.NewWrite(header, newPut("long", time.Hour), newPut("short", r.drawDuration(time.Second, 3*time.Second))))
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
