package jsonl

import (
	"strconv"
	"time"

	"github.com/wuhollow/qshard/client"
)

// AppendChange appends an element of the change stream.
func AppendChange(dst []byte, change *client.Change) []byte {
	return AppendChangeInParts(dst, change, func(buffer []byte) []byte { return buffer })
}

// AppendChangeInParts is AppendChange, and passes the buffer through drain after each operation.
func AppendChangeInParts(dst []byte, change *client.Change, drain func([]byte) []byte) []byte {
	dst = AppendString(append(dst, `{"kind":`...), change.Kind)
	if change.Kind == client.ChangeLoss {
		dst = strconv.AppendInt(append(dst, `,"shard":`...), int64(change.Shard), 10)
	} else {
		dst = AppendString(append(dst, `,"account":`...), change.Account)
	}
	dst = AppendString(append(dst, `,"revision":`...), change.Revision)
	dst = append(appendTime(append(dst, `,"time":"`...), change.Time), '"')
	if change.Kind != client.ChangeWrite {
		return append(dst, '}')
	}
	dst = append(dst, `,"operations":[`...)
	for index := range change.Operations {
		if index > 0 {
			dst = append(dst, ',')
		}
		dst = drain(appendOperation(dst, &change.Operations[index]))
	}
	return append(dst, "]}"...)
}

// appendTime writes eight decimals, so that times sort as text. The added nanosecond keeps the fast
// standard layout from trimming zeros, and is cut off again.
func appendTime(dst []byte, t time.Time) []byte {
	dst = time.UnixMicro(t.UnixMicro()).Add(time.Nanosecond).UTC().AppendFormat(dst, time.RFC3339Nano)
	return append(dst[:len(dst)-len("1Z")], 'Z')
}

func appendOperation(dst []byte, operation *client.Operation) []byte {
	if operation.Delete {
		dst = append(dst, `{"op":"delete"`...)
	} else {
		dst = append(dst, `{"op":"put"`...)
	}
	dst = AppendString(append(dst, `,"collection":`...), operation.Collection)
	dst = AppendString(append(dst, `,"key":`...), operation.Key)
	if !operation.Delete {
		dst = AppendValue(append(dst, ','), operation.Value)
	}
	return append(appendExpiry(dst, operation.ExpiresAt), '}')
}
