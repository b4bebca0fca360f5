package storage_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/compaction"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

const interleavedTableBytes = 1 << 20

// mergeInterleavedValues merges repetitive values of valueBytes with incompressible ones that sort between them.
func mergeInterleavedValues(t *testing.T, valueBytes int) manifest.Run {
	f := newFixture(t, 1, storage.Config{
		TableBytes: interleavedTableBytes, CompactionPolicy: compaction.Policy{GrowthFactor: 1, MaxRunCount: 1},
	})
	values := map[string][]byte{}
	for _, kind := range []string{"bitmap", "thumbnail"} {
		for index := range 100 {
			key := fmt.Sprintf("%03d.%s", index, kind)
			values[key] = generateBytes(f.random, 8192)
			if kind == "bitmap" {
				values[key] = bytes.Repeat(values[key][:1021], valueBytes/1021+1)[:valueBytes]
			}
			f.write("alice", newPut(key, values[key]))
		}
		f.checkpoint()
	}
	f.advance(5 * time.Minute)
	for key, expected := range values {
		page, failure := f.read(newGet("alice", key))
		expectCode(t, failure, record.CodeOK)
		if !bytes.Equal(page.Rows[0].Value, expected) {
			t.Fatalf("the merge has changed the value of %s", key)
		}
	}
	m, report := f.loadManifest(), f.verify()
	if len(m.Runs) != 1 || len(report.Problems) > 0 || report.OrphanCount > 0 {
		t.Fatalf("got %d runs and the report %+v, expected 1 and no problem", len(m.Runs), report)
	}
	return m.Runs[0]
}

func TestMergeEndsTablesByOutputSize(t *testing.T) {
	for _, info := range mergeInterleavedValues(t, 60_000) {
		if info.SizeBytes() > 2*interleavedTableBytes {
			t.Errorf("a table has %d bytes, expected at most %d", info.SizeBytes(), 2*interleavedTableBytes)
		}
	}
}

func TestMergeKeepsLargeValuesCompressed(t *testing.T) {
	if sizeBytes := mergeInterleavedValues(t, 200_000).SizeBytes(); sizeBytes > 2*interleavedTableBytes {
		t.Errorf("the run has %d bytes, expected at most %d", sizeBytes, 2*interleavedTableBytes)
	}
}
