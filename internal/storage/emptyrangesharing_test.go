package storage_test

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/memtable"
	"github.com/wuhollow/qshard/internal/storage/reads"
)

func TestDetachedReadsShareAndCountEmptyRanges(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	var deletes []record.Operation
	for index := range 1000 {
		deletes = append(deletes, newPut(formatCounterKey(index), nil))
		deletes[index].Delete = true
	}
	f.write("alice", deletes...)
	query := record.Query{Kind: record.QueryRecords, Account: []byte("alice"), Collection: []byte("posts"), Limit: 9}
	_, failure := f.read(query)
	expectCode(t, failure, record.CodeOK)

	id, get := memtable.NewAccountKey(query.Account).GetID(), record.AppendQuery(nil, new(newGet("alice", "1")))
	detached, sizes := make([]reads.DetachedRead, 3), make([]int64, 3)
	for index := range detached {
		if index == 2 {
			f.write("alice", newPut(formatCounterKey(500), nil))
		}
		f.shard.DetachRead(&detached[index], id, get)
		sizes[index] = f.owner.engine.GetDetachedBytes()
	}
	if sizes[0] == 0 || sizes[1] != sizes[0] || sizes[2] <= sizes[1] {
		t.Errorf("the reads hold %v bytes, expected one clone before the write and one after it", sizes)
	}
	for index := range detached {
		f.shard.ReleaseRead(&detached[index])
	}
	if sizeBytes := f.owner.engine.GetDetachedBytes(); sizeBytes != 0 {
		t.Errorf("the released reads hold %d bytes, expected 0", sizeBytes)
	}
}
