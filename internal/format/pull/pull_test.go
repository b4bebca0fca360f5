package pull

import (
	"reflect"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

var examplePosition = record.SourcePosition{
	Phase: record.SourceReplaying, NextIndex: 2, LossEpoch: 3, Timeline: 1 << 63, MaxEpoch: 5, ReliedIndex: 6,
	HorizonMs: 7, LossTimeMs: 8, CopiedKey: "key",
}

func newExampleRequest() *Request {
	return &Request{
		SourceID: "source", StandbyID: "standby", Handover: record.HandoverForced, ShardCount: 8, MaxBytes: 100,
		Cursors: []Cursor{{Shard: 7, Position: examplePosition}, {Shard: 1}},
	}
}

func encodeWrite(account string, operation record.Operation) []byte {
	header := record.WriteHeader{ID: record.RequestID{1}, Account: []byte(account), OperationCount: 1}
	return record.AppendOperation(record.AppendWriteHeader(nil, &header), &operation)
}

func newEntry(kind record.EntryKind, body []byte) record.Entry {
	return record.AppendSourceEntry(nil, kind, 99, &examplePosition, body)
}

var examplePut = record.Operation{Collection: []byte("c"), Key: []byte("k"), Value: []byte("v"), ExpiresAtMs: 9}

func newExampleReply() *Reply {
	write := record.ViewWrite(encodeWrite("a", examplePut))
	return &Reply{Source: Source{"source", 4, 3}, Sections: []Section{
		{State: change.HasMore, Age: time.Second, HasAge: true, IsFinal: true, Entries: []record.Entry{
			newEntry(record.EntryWrite, write.Encoded), newEntry(record.EntryWrite, write.EncodeAsDeletion()),
			newEntry(record.EntryCheck, write.EncodeAsCheck()), newEntry(record.EntrySource, nil),
		}},
		{State: change.Failed, Failure: record.Errorf(record.CodeCursorExpired, "expired")},
	}}
}

func TestMessagesRoundTrip(t *testing.T) {
	request, reply := newExampleRequest(), newExampleReply()
	if actual, err := ParseRequest(AppendRequest(nil, request)); err != nil || !reflect.DeepEqual(actual, request) {
		t.Errorf("the request became %+v and %v, expected %+v", actual, err, request)
	}
	if actual, err := ParseReply(AppendReply(nil, reply), 2); err != nil || !reflect.DeepEqual(actual, reply) {
		t.Errorf("the reply became %+v and %v, expected %+v", actual, err, reply)
	}
}

func TestInvalidRequestsAreRefused(t *testing.T) {
	for name, edit := range map[string]func(*Request){
		"shard beyond the count":  func(r *Request) { r.ShardCount = 7 },
		"position without index":  func(r *Request) { r.Cursors[0].Position.NextIndex = 0 },
		"copy beside other pulls": func(r *Request) { r.Cursors[0].Position.Phase = record.SourceCopying },
		"unknown phase":           func(r *Request) { r.Cursors[0].Position.Phase = record.SourceFollowing + 1 },
		"unknown handover":        func(r *Request) { r.Handover = record.HandoverPromotion + 1 },
		"too many cursors":        func(r *Request) { r.Cursors = make([]Cursor, MaxCursorCount+1) },
	} {
		request := newExampleRequest()
		edit(request)
		if _, err := ParseRequest(AppendRequest(nil, request)); err == nil {
			t.Errorf("%s: the request was accepted", name)
		}
	}
}

func TestInvalidEntriesAreRefused(t *testing.T) {
	write := encodeWrite("a", examplePut)
	for name, entry := range map[string]record.Entry{
		"empty":              {},
		"start entry":        newEntry(record.EntryStart, nil),
		"position with body": newEntry(record.EntrySource, write),
		"short rejection":    newEntry(record.EntryRejection, write[:4]),
		"truncated write":    newEntry(record.EntryWrite, write[:len(write)-1]),
		"no account":         newEntry(record.EntryWrite, encodeWrite("", examplePut)),
		"no key":             newEntry(record.EntryWrite, encodeWrite("a", record.Operation{Collection: []byte("c")})),
		"no position":        record.AppendSourceEntry(nil, record.EntrySource, 1, new(record.SourcePosition), nil),
	} {
		reply := &Reply{Sections: []Section{{Entries: []record.Entry{entry}}}}
		if _, err := ParseReply(AppendReply(nil, reply), 1); err == nil {
			t.Errorf("%s: the reply was accepted", name)
		}
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(AppendRequest(nil, newExampleRequest()))
	f.Add(AppendReply(nil, newExampleReply()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request, err := ParseRequest(encoded); err == nil {
			again, err := ParseRequest(AppendRequest(nil, request))
			if err != nil || !reflect.DeepEqual(again, request) {
				t.Errorf("request %+v became %+v with error %v", request, again, err)
			}
		}
		if reply, err := ParseReply(encoded, 2); err == nil {
			if again, err := ParseReply(AppendReply(nil, reply), 2); err != nil || !reflect.DeepEqual(again, reply) {
				t.Errorf("reply %+v became %+v with error %v", reply, again, err)
			}
		}
	})
}

// FuzzSourceEntry reads a valid entry as a standby's log does.
func FuzzSourceEntry(f *testing.F) {
	for _, entry := range newExampleReply().Sections[0].Entries {
		f.Add([]byte(entry))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		entry, position := record.Entry(encoded), record.Position{Epoch: 1, Index: 2}
		if record.ValidateSourceEntry(entry) != nil {
			return
		}
		placed := record.SetSourceEntryPosition(nil, entry, position, 5)
		if placed.Position() != position || placed.GetSource() != entry.GetSource() ||
			placed.TimeUs() != max(entry.TimeUs(), 5) {
			t.Errorf("entry %x became %x at %v", entry, placed, position)
		}
		if placed.Kind() == record.EntryWrite {
			write, count := placed.Write(), 0
			for range write.Operations() {
				count++
			}
			if write.GetRequestDigest(); count != write.OperationCount {
				t.Errorf("entry %x has %d operations, expected %d", entry, count, write.OperationCount)
			}
		}
	})
}
