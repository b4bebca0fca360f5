package changefeed

import (
	"bytes"
	"testing"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/changelog"
)

func TestChangeLacksFlagThatOlderConsumersCannotDecode(t *testing.T) {
	encodeWrite := func(condition record.Position) []byte {
		header := record.WriteHeader{Account: []byte("alice"), OperationCount: 1, IfUnchangedAfter: condition}
		return record.AppendOperation(record.AppendWriteHeader(nil, &header),
			&record.Operation{Collection: []byte("posts"), Key: []byte("1"), Value: []byte("hello")})
	}
	condition := record.Position{Epoch: 1, Index: 1}
	entry := record.NewWriteEntry(nil, record.Position{Epoch: 1, Index: 2}, 1, encodeWrite(condition))
	var section change.Section
	p := poll{Request: &change.Request{}}
	p.fillSection(&section, &changelog.Page{Entries: []record.Entry{entry}, EndIndex: 2}, nil)
	if actual, expected := section.Items[0].Write, encodeWrite(record.Position{}); !bytes.Equal(actual, expected) {
		t.Errorf("the change is %x, expected %x", actual, expected)
	}
	if entry.Write().IfUnchangedAfter != condition {
		t.Error("the log entry has lost its condition")
	}
}
