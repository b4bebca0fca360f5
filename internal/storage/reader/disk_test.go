package reader_test

import (
	"bytes"
	"fmt"
	"testing"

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
	readCount int
}

func (d *countingDisk) ReadAt(name string, data []byte, offset int64) error {
	d.readCount++
	return d.FileSystem.ReadAt(name, data, offset)
}

func TestPageTakesItsValuesInOneDiskRead(t *testing.T) {
	s, builder := newShard(t, 1, 0, 0), table.NewBuilder(table.ID{Number: 1}, 32<<10, 0)
	builder.SeparateKeys()
	next := row.Row{Key: row.Key{Account: []byte("alice")}, Revision: record.Position{Epoch: 1, Index: 1}}
	builder.Add(&next)
	for index := range 60 {
		next.Collection, next.Name = []byte("posts"), fmt.Appendf(nil, "%04d", index)
		next.Value = bytes.Repeat(next.Name, 250)
		builder.Add(&next)
	}
	info, object := builder.Finish()
	_, err := s.store.Put(t.Context(), info.ID.ObjectKey(), object, "")
	s.check(err)
	view := reader.View{Manifest: &manifest.Manifest{Runs: []manifest.Run{{info}}}}
	for _, isReverse := range []bool{false, true} {
		disk := new(countingDisk)
		c, err := cache.New(cache.Config{DiskLimitBytes: 1 << 20, FileSystem: disk})
		s.check(err)
		c.AddTable(t.Context(), cache.NewTable{Info: info, Object: object})
		request := reader.Request{Query: &record.Query{
			Kind: record.QueryRecords, Account: next.Account, Collection: next.Collection,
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
