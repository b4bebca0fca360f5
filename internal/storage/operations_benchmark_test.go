package storage_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
)

// BenchmarkLargestWrite measures the event loop's time for a write of the most operations, and its lookup's time. The
// account has an earlier such write in a table, and one in its memtable.
func BenchmarkLargestWrite(b *testing.B) {
	kinds := map[string]record.OperationKind{"puts": record.OperationPlain, "appends": record.OperationAppend}
	for name, kind := range kinds {
		b.Run(name, func(b *testing.B) {
			var loopTime, lookupTime time.Duration
			for b.Loop() {
				f := newFixture(b, 1, storage.Config{MemtableLimitBytes: 1 << 30})
				for round := range 3 {
					operations := make([]record.Operation, record.MaxOperationCount)
					for index := range operations {
						operations[index] = newPut("m/", make([]byte, 100))
						if operations[index].Kind = kind; kind == record.OperationPlain {
							operations[index].Key = fmt.Appendf(nil, "m/%016d%04d", round, index)
						}
					}
					switch loop, lookup := f.timeWrite(f.newWrite("alice", operations...)); round {
					case 0:
						f.checkpoint()
					case 2:
						loopTime, lookupTime = loopTime+loop, lookupTime+lookup
					}
				}
			}
			b.ReportMetric(loopTime.Seconds()*1e3/float64(b.N), "loop-ms")
			b.ReportMetric(lookupTime.Seconds()*1e3/float64(b.N), "lookup-ms")
		})
	}
}

func (f *fixture) timeWrite(write *record.Write) (loopTime, lookupTime time.Duration) {
	start := time.Now()
	verdict := f.shard.Evaluate(write, nil, f.getNextRevision())
	if verdict.Kind == evaluation.VerdictPending {
		lookupStart := time.Now()
		lookup := f.runLookup(write, nil)
		lookupTime = time.Since(lookupStart)
		verdict = f.shard.Evaluate(write, lookup, f.getNextRevision())
	}
	if verdict.Kind != evaluation.VerdictAccept {
		f.tb.Fatalf("the verdict is %+v, expected an acceptance", verdict)
	}
	f.appendEntry(record.EntryWrite, cmp.Or(verdict.Resolved, write).Encoded)
	return time.Since(start) - lookupTime, lookupTime
}
