package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/changelog"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// Each of 96 checkpoints has every account, and twelve share a slot of the retention.
func TestErasureRewritesLittleOfOldHistory(t *testing.T) {
	const accountCount, checkpointInterval = 50, 5 * time.Second
	f := newFixture(t, 1, storage.Config{TableBytes: 400 << 10, HistoryRetention: 32 * 12 * checkpointInterval})
	marker := generateBytes(f.random, 100)
	var expected []record.Entry
	for index := range 96 {
		for account := range accountCount {
			value := generateBytes(f.random, 1000)
			if account == 7 {
				copy(value, marker)
			}
			// The merged intervals need replaced versions too.
			f.write(fmt.Sprint(account), newPut(fmt.Sprint(index%5), value))
			if account != 7 {
				expected = append(expected, f.log[len(f.log)-1])
			}
		}
		f.checkpoint()
		f.advance(checkpointInterval - f.now%checkpointInterval)
	}
	before := f.loadManifest().History
	f.write("7")
	expected = append(expected, f.log[len(f.log)-1])
	f.checkpoint()
	f.waitUntil("the account is erased", func() bool { return f.shard.GetErasedIndex() == uint64(len(f.log)) })
	var rewrittenBytes int64
	isKept := f.loadManifest().CollectTableIDs()
	for _, info := range before.ListTables() {
		if !isKept[info.ID] {
			rewrittenBytes += info.SizeBytes()
		}
	}
	totalBytes := manifest.Run(before.ListTables()).SizeBytes()
	if rewrittenBytes > totalBytes/4 || f.hasStoredBytes(marker) {
		t.Errorf("the erasure rewrote %d of the history's %d bytes, expected at most a quarter and no marker left",
			rewrittenBytes, totalBytes)
	}
	f.takeOver()
	f.markDurable()
	query := changelog.Query{MaxCount: 1000, MaxBytes: 1 << 20}
	f.waitUntil("all changes are read", func() bool {
		page, _ := f.shard.ReadChanges(query)
		query.AfterIndex = max(query.AfterIndex, page.EndIndex)
		for _, entry := range page.Entries {
			if describeChange(entry) != describeChange(expected[0]) {
				t.Fatalf("the change is %.100s, expected %.100s", describeChange(entry), describeChange(expected[0]))
			}
			expected = expected[1:]
		}
		return len(expected) == 0
	})
}
