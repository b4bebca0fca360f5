package sim

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// deleteRepeatedly deletes an account more often than its shard can flush.
func deleteRepeatedly(c *Cluster) {
	c.client.Start(c.NewWrite(record.WriteHeader{Account: []byte("other"), DeleteAccount: true}), time.Second)
	c.After(50*time.Millisecond, func() { deleteRepeatedly(c) })
}

// The load keeps the nodes from erasing early because they are idle, and no other checkpoint is due.
func TestErasureKeepsItsDeadlineUnderLoad(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{4 * time.Second, 30 * time.Second} {
		for seed := range uint64(8) {
			settings := NewSettings(3)
			settings.Seed, settings.Storage.ErasureDelay, settings.Storage.CheckpointAge = seed, delay, 2*delay
			settings.Storage.HistoryRetention = time.Hour
			c := startCluster(t, settings)
			r := &run{Cluster: c, load: startWorkload(c)}
			c.RunFor(3 * delay)
			if seed%2 == 1 {
				deleteRepeatedly(c)
			}
			r.requireErasure(false, false)
		}
	}
}
