package node

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/task"
)

// slowRequestLog is the Sender of a client connection that logs each read and write whose reply
// is committed more than threshold after the event loop received it.
type slowRequestLog struct {
	wire.Sender
	threshold time.Duration
	executor  task.Executor
	logger    *slog.Logger
	// pending is keyed by call ID.
	pending map[uint64]pendingRequest
	// committedBytes is the length of the last result of Buffer.
	committedBytes int
}

type pendingRequest struct {
	receivedAt         time.Duration
	operation, account string
}

var queryOperations = map[record.QueryKind]string{
	record.QueryRecord: "get", record.QueryRecords: "list", record.QueryExport: "export",
}

func newSlowRequestLog(
	sender wire.Sender, threshold time.Duration, executor task.Executor, logger *slog.Logger,
) *slowRequestLog {
	return &slowRequestLog{
		Sender: sender, threshold: threshold, executor: executor, logger: logger, pending: map[uint64]pendingRequest{},
	}
}

// recordRequest takes a payload that has at least a call ID.
func (l *slowRequestLog) recordRequest(frameType wire.FrameType, payload []byte) {
	callID, body := binary.LittleEndian.Uint64(payload), payload[callIDBytes:]
	switch frameType {
	case wire.FrameWrite:
		l.pending[callID] = pendingRequest{l.executor.Now(), "write", string(record.ViewWrite(body).Account)}
	case wire.FrameQuery:
		if query, err := record.ParseQuery(body); err == nil && query.Kind != record.QueryWait {
			l.pending[callID] = pendingRequest{
				l.executor.Now(), cmp.Or(queryOperations[query.Kind], "query"), string(query.Account),
			}
		}
	case wire.FrameCancel:
		// A caller that times out gets no reply.
		l.finishRequest(callID, "cancelled")
	default:
	}
}

// Buffer implements wire.Sender.
func (l *slowRequestLog) Buffer() []byte {
	buffer := l.Sender.Buffer()
	l.committedBytes = len(buffer)
	return buffer
}

// Commit implements wire.Sender.
func (l *slowRequestLog) Commit(buffer []byte) {
	for frames := buffer[l.committedBytes:]; len(frames) > 0; {
		frameType, payloadBytes, _ := wire.ParseHeader(frames, len(frames))
		reply, err := wire.ParseReply(frames[wire.HeaderBytes:][:payloadBytes])
		if frameType == wire.FrameReply && err == nil {
			l.finishRequest(reply.CallID, cmp.Or(reply.Failure, &record.Error{Code: record.CodeOK}).Code.String())
		}
		frames = frames[wire.HeaderBytes+payloadBytes:]
	}
	l.Sender.Commit(buffer)
}

func (l *slowRequestLog) finishRequest(callID uint64, result string) {
	request, isPending := l.pending[callID]
	delete(l.pending, callID)
	if duration := l.executor.Now() - request.receivedAt; isPending && duration > l.threshold {
		l.logger.Warn("slow request", "operation", request.operation,
			"account", request.account, "duration", duration, "result", result)
	}
}
