package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func newTestWriteCall(t *testing.T, now time.Time) *call {
	k, err := newWriteCall(&Write{Account: "alice", DeleteAccount: true}, now)
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func TestErrorBetweenAttempts(t *testing.T) {
	// lostReply stands for an attempt that ends with no reply.
	const lostReply = record.CodeOK
	for _, test := range []struct {
		attempts []record.Code
		expected error
	}{
		{nil, ErrUnavailable},
		{[]record.Code{record.CodeNotOwner}, ErrUnavailable},
		{[]record.Code{record.CodeUnavailable, record.CodeBufferFull}, ErrBufferFull},
		{[]record.Code{record.CodeBufferFull, record.CodeUnavailable}, ErrUnavailable},
		{[]record.Code{lostReply, record.CodeBufferFull}, ErrOutcomeUnknown},
		{[]record.Code{record.CodeOutcomeUnknown, record.CodeNotOwner, record.CodeUnavailable}, ErrOutcomeUnknown},
	} {
		k := newTestWriteCall(t, time.Now())
		for _, code := range test.attempts {
			if k.beginAttempt(); code == lostReply {
				k.recordInterruption(nil)
			} else {
				k.recordRefusal(record.Errorf(code, "refused"))
			}
		}
		if err := k.abandon(nil, context.Canceled); !errors.Is(err, test.expected) || !errors.Is(err, context.Canceled) {
			t.Errorf("after %v the error is %v, expected %v", test.attempts, err, test.expected)
		}
		if k.beginAttempt() {
			t.Errorf("after %v an abandoned call began an attempt", test.attempts)
		}
	}
}

func TestRequestIDIsRenewedOnlyIfOldAndUnused(t *testing.T) {
	start := time.Now()
	k := newTestWriteCall(t, start)
	getID := func() record.RequestID { return record.ViewWrite(k.frame[requestHeaderBytes:]).ID }
	firstID := getID()
	if k.maybeRenewRequestID(start.Add(requestIDRenewalAge / 2)); getID() != firstID {
		t.Error("a fresh ID was renewed")
	}
	later := start.Add(2 * requestIDRenewalAge)
	if k.maybeRenewRequestID(later); !getID().IsValid() || getID().TimeMs() != later.UnixMilli() {
		t.Errorf("the renewed ID is %x, expected a UUIDv7 of time %d", getID(), later.UnixMilli())
	}
	secondID := getID()
	k.beginAttempt()
	k.recordInterruption(nil)
	if k.maybeRenewRequestID(later.Add(time.Hour)); getID() != secondID {
		t.Error("the ID was renewed after an ambiguous attempt")
	}
}

func FuzzDecodeReplies(f *testing.F) {
	f.Add(record.AppendPageTrailer(record.AppendRow(nil, &record.Row{Key: []byte("1")}), record.Position{}, 0, true))
	f.Add(record.AppendPageTrailer(nil, record.Position{}, 0, true))
	f.Fuzz(func(t *testing.T, body []byte) {
		if page, err := decodePage("posts", false, body, nil); err == nil && page.Cursor != "" && len(page.Records) == 0 {
			t.Error("an empty page has a cursor")
		}
		if _, err := decodeRecord("posts", "1", body, nil); err != nil && !errors.Is(err, ErrUnavailable) {
			t.Errorf("the error of a read is %v, expected unavailable", err)
		}
		if _, err := decodeRevision(body, nil); err != nil && !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("the error of a write is %v, expected outcome_unknown", err)
		}
	})
}
