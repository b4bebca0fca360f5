package client

import (
	"errors"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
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
