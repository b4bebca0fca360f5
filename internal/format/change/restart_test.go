package change

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Each consumer follows its error's message, in a cluster with a multiple of the shards.
func TestRestartTimesCoverEveryAccount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount := rapid.IntRange(1, 40).Draw(t, "shardCount")
		newShardCount := shardCount * rapid.IntRange(1, 6).Draw(t, "factor")
		partitionCount := rapid.IntRange(1, shardCount).Draw(t, "partitionCount")
		var earliestTime time.Time
		ownTimes, needsEarliest := make([]time.Time, partitionCount), make([]bool, partitionCount)
		for partition := range partitionCount {
			sinceUs := rapid.Int64Range(1, 1e15).Draw(t, "sinceUs")
			cursor, _ := NewCursor("source", shardCount, partition, partitionCount, sinceUs)
			for index := range cursor.Positions {
				cursor.Positions[index].NextIndex = rapid.Uint64Range(0, 3).Draw(t, "index")
			}
			_, err := ParseCursor(cursor.String(), "standby", newShardCount)
			message := err.Error()
			ownTime, err := time.Parse(time.RFC3339Nano, message[strings.LastIndex(message, " ")+1:])
			if err != nil || !ownTime.Equal(cursor.GetRestartTime()) {
				t.Fatalf("%q does not end with %v", message, cursor.GetRestartTime())
			}
			if partition == 0 || ownTime.Before(earliestTime) {
				earliestTime = ownTime
			}
			ownTimes[partition], needsEarliest[partition] = ownTime, strings.Contains(message, "the earliest")
		}
		for newShard := range newShardCount {
			partition := newShard % partitionCount
			since := ownTimes[partition]
			if needsEarliest[partition] {
				since = earliestTime
			}
			if expected := ownTimes[newShard%shardCount%partitionCount]; since.After(expected) {
				t.Fatalf("shard %d starts at %v, but its accounts were consumed up to %v", newShard, since, expected)
			}
		}
	})
}

func TestPartitionsThatKeepTheirAccountsRestartSingly(t *testing.T) {
	for _, test := range []struct{ newShardCount, partitionCount int }{{4096, 3}, {8192, 16}, {12288, 1}} {
		cursor, _ := NewCursor("source", 4096, 0, test.partitionCount, 1)
		_, err := ParseCursor(cursor.String(), "standby", test.newShardCount)
		if !strings.Contains(err.Error(), "start again with since") {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}
