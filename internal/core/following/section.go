package following

import (
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
)

// sectionWriter builds the entries for one of the standby's shards.
type sectionWriter struct {
	standbyShard record.ShardID
	shardCount   int

	section pull.Section
	// position and timeUs are those of the next entry, and sent is the position after the section so far.
	position, sent record.SourcePosition
	timeUs         int64
	// encoded ends with the section's entries.
	encoded []byte
}

func (w *sectionWriter) hasAccount(accountHash uint64) bool {
	return record.SelectShard(accountHash, w.shardCount) == w.standbyShard
}

func (w *sectionWriter) addEntry(kind record.EntryKind, body []byte) {
	start := len(w.encoded)
	w.encoded = record.AppendSourceEntry(w.encoded, kind, w.timeUs, &w.position, body)
	w.section.Entries, w.sent = append(w.section.Entries, w.encoded[start:]), w.position
}

// finish ends the section at position. An idle shard gets no entry.
func (w *sectionWriter) finish() {
	if w.position != w.sent {
		w.addEntry(record.EntrySource, nil)
	}
}

// moveTo sets the position's next index. Past the index that it relies on, a replay is complete.
func (w *sectionWriter) moveTo(nextIndex uint64) {
	if w.position.NextIndex = nextIndex; nextIndex > w.position.ReliedIndex {
		w.position.Phase, w.position.ReliedIndex = record.SourceFollowing, 0
	}
}
