package storage_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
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

func TestChosenRequestIDDoesNotMatchRequestOfOtherAccount(t *testing.T) {
	// This account's hash has the two highest bits of alice's, so both IDs are valid.
	const other = "bob11"
	f := newFixture(t, 1, storage.Config{})
	first := f.newWrite("alice", newPut("1", nil))
	header := first.WriteHeader
	header.Account = []byte(other)
	binary.BigEndian.PutUint64(header.ID[8:],
		binary.BigEndian.Uint64(first.ID[8:])^record.HashAccount(first.Account)^record.HashAccount(header.Account))
	writes := []*record.Write{first, encodeWrite(t, header, newPut("1", nil))}
	var positions []record.Position
	for _, write := range writes {
		f.appendEntry(record.EntryWrite, write.Encoded)
		positions = append(positions, f.log[len(f.log)-1].Position())
		for _, step := range []func(){f.markDurable, f.takeOver, f.checkpoint, f.takeOver} {
			step()
			for index, write := range writes {
				verdict := f.evaluate(write)
				if index >= len(positions) && verdict.Kind != evaluation.VerdictAccept ||
					index < len(positions) && verdict.Position != positions[index] {
					t.Fatalf("the verdict on write %d is %+v, and the log has %v", index, verdict, positions)
				}
			}
		}
	}
}

func TestRetryMatchesRequestRowFromBeforeFinalization(t *testing.T) {
	f := newFixture(t, 1, storage.Config{})
	var writes []*record.Write
	for _, version := range []clusterversion.Version{clusterversion.V5, clusterversion.V6} {
		f.setClusterVersion(version)
		writes = append(writes, f.newWrite("alice", newPut("1", nil)))
		f.appendEntry(record.EntryWrite, writes[len(writes)-1].Encoded)
		f.checkpoint()
		f.takeOver()
		for index, write := range writes {
			if verdict := f.evaluate(write); verdict.Kind != evaluation.VerdictDuplicate {
				t.Fatalf("at version %d the verdict on write %d is %+v, expected a duplicate", version, index, verdict)
			}
		}
	}
}
