package clustermap

import (
	"bytes"
	"slices"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// requestSpanMs keeps an ID for its lifetime beside one that is as far ahead as a node admits.
	requestSpanMs = int64((record.RequestIDLifetime + record.MaxRequestIDLead) / 1e6)
	// MaxLoggedRequestCount bounds a RequestLog, which every delta carries.
	MaxLoggedRequestCount = 256
)

// RequestState is what a map says about an operator's request.
type RequestState uint8

// The states of a request. The first two are stored.
const (
	RequestApplied RequestState = iota
	RequestRefused
	// RequestNew is the only state in which a request may apply.
	RequestNew
	// RequestExpired is that of an ID which the log would have dropped.
	RequestExpired
)

// RequestLog has the outcomes of the latest requests of operators, so that each applies once. It is immutable.
type RequestLog struct {
	// HorizonMs exceeds the timestamps of all dropped IDs.
	HorizonMs int64
	// Entries is sorted by ID, and so by timestamp.
	Entries []LoggedRequest
}

// LoggedRequest is an entry of a RequestLog.
type LoggedRequest struct {
	ID    record.RequestID
	State RequestState
}

func (l RequestLog) search(id record.RequestID) (index int, isFound bool) {
	return slices.BinarySearchFunc(l.Entries, id, func(entry LoggedRequest, id record.RequestID) int {
		return bytes.Compare(entry.ID[:], id[:])
	})
}

// GetState returns the state of the request id.
func (l RequestLog) GetState(id record.RequestID) RequestState {
	if index, isFound := l.search(id); isFound {
		return l.Entries[index].State
	}
	if id.TimeMs() < l.HorizonMs {
		return RequestExpired
	}
	return RequestNew
}

// Add returns the log with the outcome of a new request.
func (l RequestLog) Add(id record.RequestID, state RequestState) RequestLog {
	index, _ := l.search(id)
	l.Entries = slices.Insert(slices.Clone(l.Entries), index, LoggedRequest{id, state})
	for len(l.Entries) > MaxLoggedRequestCount || l.Entries[0].ID.TimeMs() < id.TimeMs()-requestSpanMs {
		l.HorizonMs, l.Entries = l.Entries[0].ID.TimeMs()+1, l.Entries[1:]
	}
	return l
}

func appendRequestLog(dst []byte, l RequestLog) []byte {
	dst = codec.AppendUvarint(codec.AppendUint64(dst, uint64(l.HorizonMs)), uint64(len(l.Entries)))
	for _, entry := range l.Entries {
		dst = codec.AppendBool(append(dst, entry.ID[:]...), entry.State == RequestRefused)
	}
	return dst
}

func readRequestLog(d *codec.Decoder) RequestLog {
	l := RequestLog{HorizonMs: int64(d.ReadUint64())}
	for remaining := d.ReadCount(); remaining > 0 && !d.Failed(); remaining-- {
		var entry LoggedRequest
		if copy(entry.ID[:], d.ReadFixed(len(entry.ID))); d.ReadBool() {
			entry.State = RequestRefused
		}
		if index, _ := l.search(entry.ID); index < len(l.Entries) {
			d.Fail()
		}
		l.Entries = append(l.Entries, entry)
	}
	return l
}
