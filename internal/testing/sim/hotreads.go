package sim

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// startHotReads repeats one read on a distant client, so that its calls share requests. The other checks end
// at a process's boundary, so this one requires P2 from the submission of a call to its end.
func (w *workload) startHotReads() {
	client := w.NewClient(nil)
	client.Delay = drawMilliseconds(w.random, 20, 100)
	query := record.Query{Kind: record.QueryAccount, Account: drawOne(w.random, w.accounts...)}
	var read func()
	read = func() {
		w.After(w.drawSkewedDuration(time.Second), read)
		if w.isPaused {
			return
		}
		call := w.NewQuery(query)
		s := w.checker.shards[call.shard]
		committed, exemptionCount := s.committed, w.countReadExemptions()
		call.onDone = func() {
			reply := wire.Reply{Body: call.Body, Failure: call.Failure}
			if isResult(&reply) && w.countReadExemptions() == exemptionCount && s.contains(s.committed, committed) {
				w.Coverage[PathClientRead]++
				w.checker.evaluateLog(s, s.committed)
				w.checker.findQueryResult(s, call, committed, s.committed, &reply)
			}
		}
		client.Start(call, time.Second)
	}
	read()
}

// countReadExemptions counts the events after which the guarantees let a read go backward.
func (c *Cluster) countReadExemptions() int {
	return c.Coverage[PathPermittedLoss] + c.Coverage[PathServiceAfterFalseDeath]
}
