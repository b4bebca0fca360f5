package core

import (
	"cmp"
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/storage"
)

// MinSafeErasureDelay is the time of a flush and of an erasure's sequential requests, at 500 ms each.
const MinSafeErasureDelay = 25 * time.Second

// SelectLogTiming returns the Storage.CheckpointAge and the TrimInterval with which a deleted account leaves the log
// in under half of erasureDelay. The rest is slack for faults. Zero arguments select the defaults.
//
// A segment has entries of all shards of its node, so a deleted account stays in it until each of them has a
// checkpoint, or for 9/8 of the age, and then until the next trim. See journal/decisions/erasure-deadline.md.
func SelectLogTiming(maxCheckpointAge, erasureDelay time.Duration) (checkpointAge, trimInterval time.Duration) {
	delay := max(cmp.Or(erasureDelay, storage.DefaultErasureDelay), MinSafeErasureDelay)
	checkpointAge = min(cmp.Or(maxCheckpointAge, storage.DefaultCheckpointAge), delay/3)
	return checkpointAge, min(logstream.DefaultTrimInterval, checkpointAge, delay/18)
}
