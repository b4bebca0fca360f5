package storage_test

import (
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/dedupe"
	"github.com/wuhollow/qshard/internal/storage/evaluation"
	"github.com/wuhollow/qshard/internal/storage/reader"
)

func TestRequestIDsLeaveMemoryForWrites(t *testing.T) {
	const limitBytes = 64 << 10
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes})
	// The IDs of these 50 s would take twice the limit.
	for range 50 {
		for range 50 {
			f.write("alice", newPut("1", nil))
		}
		f.markDurable()
		f.advance(time.Second)
		if f.owner.engine.FreeBytes() <= 0 {
			t.Fatalf("the memory is full after %v: %+v", f.now, f.owner.engine.GetStats())
		}
	}
	for index := 0; index < len(f.log); index += 111 {
		verdict := f.evaluate(new(f.log[index].Write()))
		if verdict.Kind != evaluation.VerdictDuplicate || verdict.Position != f.log[index].Position() {
			t.Fatalf("the verdict on the retry of write %d is %+v, expected a duplicate", index, verdict)
		}
	}
}

func TestReusedRequestIDIsRefusedForChecksummedValues(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	header := f.newWrite("alice", newPut("1", nil)).WriteHeader
	// All values of one length that end with their own CRC-32C give a write the same CRC-32C.
	newWrite := func(payload string) *record.Write {
		return encodeWrite(t, header, newPut("1", codec.AppendUint32([]byte(payload), codec.Checksum([]byte(payload)))))
	}
	f.appendEntry(record.EntryWrite, newWrite("first").Encoded)
	for _, step := range []func(){f.markDurable, f.takeOver, f.checkpoint, f.takeOver} {
		step()
		expectCode(t, f.evaluate(newWrite("other")).Failure, record.CodeInvalidArgument)
		if verdict := f.evaluate(newWrite("first")); verdict.Kind != evaluation.VerdictDuplicate {
			t.Fatalf("the verdict on the retry is %+v, expected a duplicate", verdict)
		}
	}
}

// A bucket of cluster version 3 has such rows.
func TestRetryMatchesRequestRowWithCRCDigest(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	write := f.newWrite("alice", newPut("1", nil))
	position := record.Position{Epoch: f.epoch, Index: uint64(len(f.log)) + 1}
	f.log = append(f.log, record.NewWriteEntry(nil, position, write.ID.TimeMs()*1000, write.Encoded))
	f.shard.ApplyWithCRCDigest(f.log[len(f.log)-1])
	f.checkpoint()
	stored, err := reader.FindRequest(reader.NewSource(t.Context(), f.getAuditClient(), nil, nil),
		f.loadManifest(), dedupe.NewKey(write.ID, record.HashAccount(write.Account)))
	if err != nil || stored.Outcome.Digest != write.Digest() {
		t.Fatalf("FindRequest returned %v and the digest %x, expected %x", err, stored.Outcome.Digest, write.Digest())
	}
	f.takeOver()
	if verdict := f.evaluate(write); verdict.Kind != evaluation.VerdictDuplicate || verdict.Position != position {
		t.Fatalf("the verdict on the retry is %+v, expected a duplicate of %v", verdict, position)
	}
	expectCode(t, f.evaluate(encodeWrite(t, write.WriteHeader, newPut("2", nil))).Failure, record.CodeInvalidArgument)
}
