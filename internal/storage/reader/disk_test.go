package reader_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/cache/cachetest"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

type countingDisk struct {
	cachetest.FileSystem
	readCount, readBytes int
}

func (d *countingDisk) ReadAt(name string, data []byte, offset int64) error {
	d.readCount++
	d.readBytes += len(data)
	return d.FileSystem.ReadAt(name, data, offset)
}

// buildPostTable returns a table of alice's posts.
func buildPostTable(recordCount int, makeValue func(key []byte) []byte) (*table.Info, []byte) {
	builder := table.NewBuilder(table.ID{Number: 1}, 32<<10, 0)
	builder.SetVersion(table.Version3)
	next := row.Row{Key: row.Key{Account: []byte("alice")}, Revision: record.Position{Epoch: 1, Index: 1}}
	builder.Add(&next)
	for index := range recordCount {
		next.Collection, next.Name = []byte("posts"), fmt.Appendf(nil, "%04d", index)
		next.Value = makeValue(next.Name)
		builder.Add(&next)
	}
	return builder.Finish()
}

func TestLargeBlockIsReservedBeforeItIsRead(t *testing.T) {
	info, object := buildPostTable(2, func([]byte) []byte {
		value := make([]byte, record.MaxValueBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		return value
	})
	disk := new(countingDisk)
	c, err := cache.New(cache.Config{DiskLimitBytes: 16 << 20, FileSystem: disk})
	if err != nil {
		t.Fatal(err)
	}
	c.AddTable(t.Context(), cache.NewTable{Info: info, Object: object})
	pool := reader.NewPool(reader.Limits{MemoryBytes: record.MaxValueBytes * 7 / 2})
	view := reader.View{Manifest: &manifest.Manifest{Runs: []manifest.Run{{info}}}}
	for index, expected := range []error{nil, reader.ErrOverloaded} {
		disk.readBytes = 0
		query := record.Query{
			Kind: record.QueryRecord, Account: []byte("alice"), Collection: []byte("posts"),
			Key: fmt.Appendf(nil, "%04d", index),
		}
		source := reader.NewSource(t.Context(), bucket.Client{}, c, pool)
		_, _, err := view.AppendPage(nil, source, reader.Request{Query: &query})
		if !errors.Is(err, expected) || (disk.readBytes > record.MaxValueBytes) != (expected == nil) {
			t.Errorf("read %d took %d bytes from disk and gave %v, expected %v", index, disk.readBytes, err, expected)
		}
	}
}

func TestPageTakesItsValuesInOneDiskRead(t *testing.T) {
	s := newShard(t, 1, 0, 0)
	info, object := buildPostTable(60, func(key []byte) []byte { return bytes.Repeat(key, 250) })
	_, err := s.store.Put(t.Context(), info.ID.ObjectKey(), object, "")
	s.check(err)
	view := reader.View{Manifest: &manifest.Manifest{Runs: []manifest.Run{{info}}}}
	for _, isReverse := range []bool{false, true} {
		disk := new(countingDisk)
		c, err := cache.New(cache.Config{DiskLimitBytes: 1 << 20, FileSystem: disk})
		s.check(err)
		c.AddTable(t.Context(), cache.NewTable{Info: info, Object: object})
		request := reader.Request{Query: &record.Query{
			Kind: record.QueryRecords, Account: []byte("alice"), Collection: []byte("posts"),
			Limit: 50, Reverse: isReverse,
		}}
		expected, _, err := view.AppendPage(nil, s.newSource(nil), request)
		s.check(err)
		actual, _, err := view.AppendPage(nil, s.newSource(c), request)
		s.check(err)
		if !bytes.Equal(actual, expected) {
			t.Errorf("with Reverse %t, the page from disk differs from the bucket's", isReverse)
		}
		// They are the root, the partition, the keys and the values.
		if disk.readCount != 4 || len(s.store.keys) != 0 {
			t.Errorf("the page took %d disk reads and %d GETs, expected 4 and 0", disk.readCount, len(s.store.keys))
		}
	}
}
