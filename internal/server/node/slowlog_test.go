package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

func TestOnlySlowRequestsAreLogged(t *testing.T) {
	var executor tasktest.Executor
	var connection wiretest.Recorder
	var output strings.Builder
	log := newSlowRequestLog(&connection, time.Second, &executor, slog.New(slog.NewTextHandler(&output, nil)))
	for callID, account := range []string{"fast", "slow", "abandoned"} {
		query := record.Query{Account: []byte(account), Collection: []byte("c"), Key: []byte("k")}
		log.recordRequest(wire.FrameQuery, record.AppendQuery(codec.AppendUint64(nil, uint64(callID)), &query))
	}
	log.recordRequest(wire.FrameWrite,
		record.AppendWriteHeader(codec.AppendUint64(nil, 3), &record.WriteHeader{Account: []byte("writer")}))
	log.Commit(wire.AppendReply(log.Buffer(), 0, nil))
	executor.Time = 2 * time.Second
	log.Commit(wire.AppendReply(wire.AppendErrorReply(log.Buffer(), 1, record.Errorf(record.CodeNotFound, "")), 3, nil))
	log.recordRequest(wire.FrameCancel, codec.AppendUint64(nil, 2))

	for _, expected := range []string{
		"operation=get account=slow duration=2s result=not_found",
		"operation=write account=writer duration=2s result=ok",
		"operation=get account=abandoned duration=2s result=cancelled",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the log lacks %q", expected)
		}
	}
	frames := connection.TakeFrames()
	if strings.Contains(output.String(), "fast") || len(frames) != 3 || len(log.pending) > 0 {
		t.Errorf("got %d replies, %d pending requests and the log\n%s", len(frames), len(log.pending), &output)
	}
}
