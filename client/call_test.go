package client

import (
	"errors"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func FuzzDecodeReplies(f *testing.F) {
	f.Add(record.AppendPageTrailer(record.AppendRow(nil, &record.Row{Key: []byte("1")}), record.Position{}, 0, true))
	f.Add(record.AppendPageTrailer(nil, record.Position{}, 0, true))
	f.Fuzz(func(t *testing.T, body []byte) {
		reply := nodeReply{body: body}
		page, err := decodePage("posts", false, reply, nil)
		if err == nil && page.Cursor != "" && len(page.Records) == 0 {
			t.Error("an empty page has a cursor")
		}
		if _, err := decodeRecord("posts", "1", reply, nil); err != nil && !errors.Is(err, ErrUnavailable) {
			t.Errorf("the error of a read is %v, expected unavailable", err)
		}
		if _, err := decodeRevision(reply, nil, false); err != nil && !errors.Is(err, ErrOutcomeUnknown) {
			t.Errorf("the error of a write is %v, expected outcome_unknown", err)
		}
	})
}

func TestAtomicReadsGetTheWholeTimeoutOfTheirCall(t *testing.T) {
	get := newGetQuery("alice", "posts", "1")
	atomic := record.Query{Kind: record.QueryAtomic, Account: get.Account, Key: record.AppendAtomicRead(nil, get)}
	for expected, query := range map[time.Duration]record.Query{0: get, record.MaxQueryTimeout: atomic} {
		k, err := newQueryCall(&query, time.Now().Add(time.Hour))
		if err != nil {
			t.Fatal(err)
		}
		sent, err := record.ParseQuery(k.Frame[len(newCall(wire.FrameQuery).Frame):])
		if err != nil || sent.Timeout != expected {
			t.Errorf("kind %d has timeout %v and error %v, expected %v", query.Kind, sent.Timeout, err, expected)
		}
	}
}
