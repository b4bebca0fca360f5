package change

import (
	"encoding/base64"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Positions mean nothing in another cluster, but a switchover and a restore keep commit times. So a cursor's Origin
// follows the times at which its consumer has caught up, and gives a time from which to restart without a gap.

const (
	// MaxUnflushedAge is how old a write may be that a shard in the state CaughtUp has yet to flush.
	MaxUnflushedAge = 30 * time.Second
	// restartMargin leaves as much again for the differences between clocks.
	restartMargin = 2 * MaxUnflushedAge
	// MaxGroupRestartAge bounds the age of the restart time of a group whose consumers keep up. Their polls store an
	// idle partition's cursor once it is 10 s old.
	MaxGroupRestartAge = restartMargin + 15*time.Second
)

// RecordCaughtUp takes a cluster time at or after which each of c's shards has answered with CaughtUp.
func (c *Cursor) RecordCaughtUp(timeUs int64) {
	// Without IsPresent, SinceUs still omits earlier writes, which may not be flushed yet.
	if timeUs > 0 && c.IsResolved() && (c.IsPresent || timeUs-restartMargin.Microseconds() >= c.SinceUs) {
		c.Origin = Origin{SinceUs: timeUs, IsPresent: true}
	}
}

// GetRestartTime returns a time at or before the commit time of every write that the consumer has yet to get.
func (o Origin) GetRestartTime() time.Time {
	sinceUs := o.SinceUs
	if o.IsPresent {
		sinceUs -= restartMargin.Microseconds()
	}
	return time.UnixMicro(max(sinceUs, 1)).UTC()
}

// IsFromCluster reports whether the cluster clusterID has issued c.
func (c *Cursor) IsFromCluster(clusterID string) bool {
	return c.ClusterHash == xxhash.Sum64String(clusterID)
}

// mayChangePartitions reports whether a foreign cursor's accounts may have other partitions among shardCount shards.
// The other cluster's count divides shardCount, and shows only in the length of positions.
func (c *Cursor) mayChangePartitions(positions codec.Decoder, shardCount int) bool {
	for count := max(c.PartitionCount, 1); count <= shardCount/2; count++ {
		if shardCount%count == 0 && count%max(c.PartitionCount, 1) != 0 && c.readPositions(positions, count) != nil {
			return true
		}
	}
	return false
}

// MayChangePartitions is Cursor.mayChangePartitions for the public form of a cursor.
func MayChangePartitions(text string, shardCount int) bool {
	encoded, _ := base64.RawURLEncoding.DecodeString(text)
	d := codec.NewDecoder(encoded[:max(len(encoded)-checksumBytes, 0)])
	c := readCursorHeader(&d)
	return c.mayChangePartitions(d, shardCount)
}

func (c *Cursor) newForeignError(clusterID string, mayChangePartitions bool) *record.Error {
	remedy := "after a switchover or a restore, start again with since"
	if mayChangePartitions {
		remedy = fmt.Sprintf("it has more shards, which moves accounts between partitions, so all %d partitions must "+
			"start again at the earliest of their times; this one's is", c.PartitionCount)
	}
	return record.Errorf(record.CodeCursorExpired, "the cursor does not come from this cluster, which is %s; %s %s",
		clusterID, remedy, c.GetRestartTime().Format(time.RFC3339Nano))
}
