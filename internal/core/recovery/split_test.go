package recovery

import (
	"testing"

	"github.com/wuhollow/qshard/internal/core/shardlog"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Only a durable entry may be checkpointed, and each part must have an entry that no finished part had.
func TestPartsEndOnlyAtDurableEntries(t *testing.T) {
	const finishedIndex, durableIndex, endIndex = 10, 20, 30
	getPosition := func(index uint64) record.Position { return record.Position{Epoch: 1, Index: index} }
	for missingIndex := range uint64(endIndex + 1) {
		r := &Recovery{manager: &Manager{config: Config{MaxAssemblyBytes: 100}}, attempt: &attempt{
			responses: responses{durable: getPosition(durableIndex)}, split: split{finishedIndex: finishedIndex},
			end: getPosition(endIndex), assembly: &assembly{chain: shardlog.NewChain(getPosition(missingIndex))},
		}}
		r.assembly.memory = r.manager.memory.reserve(0)
		if r.shouldSplit() {
			t.Errorf("an empty assembly is split at index %d", missingIndex)
		}
		r.assembly.memory.take(100)
		if expected := finishedIndex < missingIndex && missingIndex <= durableIndex; r.shouldSplit() != expected {
			t.Errorf("shouldSplit is %t at index %d, expected %t", !expected, missingIndex, expected)
		}
	}
}
