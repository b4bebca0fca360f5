package storage_test

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

func TestInvalidManifestFailsOnlyItsJob(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	f.write("alice", newPut("1", nil))
	f.checkpoint()
	results := map[string]error{}
	// The first job occupies the swap, so that the others share the next.
	for _, name := range []string{"first", "before", "invalid", "after"} {
		f.shard.CommitEdit(func(next *manifest.Manifest) {
			if name == "invalid" {
				next.Runs = nil
			}
		}, func(err error) { results[name] = err })
	}
	f.expectedInvalidCount = 2
	f.waitUntil("all jobs have ended", func() bool { return len(results) == 4 })
	if !errors.Is(results["invalid"], manifest.ErrInvalid) ||
		errors.Join(results["first"], results["before"], results["after"]) != nil {
		t.Errorf("the results are %v, expected only the invalid job to fail", results)
	}
	f.advance(5 * time.Minute)
	_, failure := f.read(newGet("alice", "1"))
	expectCode(t, failure, record.CodeOK)
}
