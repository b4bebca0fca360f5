package httpapi

import (
	"bytes"
	"errors"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// stallDelay is how long an export whose client is not reading may keep a slot that another waits for.
const stallDelay = 100 * time.Millisecond

// errNoExportSlot ends an attempt that has sent nothing. The export starts again once it has a slot.
var errNoExportSlot = errors.New("no export slot is free")

// export is the reply to one export request. Once it is longer than a chunk it holds pages, and so
// needs a slot. A client that stops reading loses both to a waiting export, and later resumes.
type export struct {
	chunkedReply
	server  *server
	hasSlot bool
	// chunk is a copy of the part of the buffer that is being sent, so that a stalled send keeps no more alive.
	chunk []byte
	// stalledSend receives the result of the send that outlasted the slot. The rest of the buffer follows it, for
	// which stalledBytes of the read-ahead budget are reserved.
	stalledSend  chan error
	stalledBytes int64
	// droppedBytes at the end of the last record had no capacity in that budget, so the record is read again.
	droppedBytes int
	// droppedHash is that of the whole record.
	droppedHash uint64
}

func (s *server) exportAccount(x *exchange) error {
	at, err := x.parseTime("at")
	if err != nil {
		return err
	}
	e := &export{chunkedReply: chunkedReply{exchange: x, contentType: jsonLinesType}, server: s}
	defer e.releaseSlot()
	if err := e.sendSnapshot(at); !errors.Is(err, errNoExportSlot) {
		return err
	}
	if err := e.waitForSlot(); err != nil {
		return err
	}
	return e.sendSnapshot(at)
}

func (e *export) sendSnapshot(at time.Time) error {
	s, x := e.server, e.exchange
	snapshot, err := s.Client.OpenSnapshot(x.startTimeout(), x.account, at)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if isAnswered, err := x.checkPreconditions(snapshot.Revision); isAnswered {
		return err
	}
	for {
		isComplete, err := e.appendRecords(snapshot)
		if isComplete {
			e.finish()
			return nil
		}
		if errors.Is(err, errNoExportSlot) {
			return err
		}
		if err == nil {
			if e.droppedBytes > 0 {
				snapshot.UnreadRecord()
			}
			snapshot.DropPages()
			err = e.waitForSlot()
		}
		if err != nil {
			if e.droppedBytes > 0 {
				e.buffer = append(e.buffer, '\n') // The error gets a line of its own.
			}
			return s.failStream(&e.chunkedReply, err)
		}
	}
}

// appendRecords returns at the end of the snapshot, or when the export must wait for a slot.
func (e *export) appendRecords(snapshot *client.Snapshot) (isComplete bool, _ error) {
	for stored, err := range limitEachWait(e.exchange, snapshot.Records) {
		if err != nil {
			return false, err
		}
		if len(stored.Value) >= chunkBytes && !e.tryAcquireSlot() {
			return false, errNoExportSlot
		}
		recordStart := len(e.buffer)
		e.buffer = jsonl.AppendRecord(e.buffer, e.exchange.account, stored)
		encoded := e.buffer[recordStart:]
		if e.droppedBytes > 0 {
			// A loss can change a past record, whose two versions must not be joined.
			if xxhash.Sum64(encoded) != e.droppedHash {
				panic(http.ErrAbortHandler)
			}
			e.buffer, e.droppedBytes = e.buffer[len(e.buffer)-e.droppedBytes:], 0
		}
		switch {
		case len(e.buffer) < chunkBytes:
		case !e.tryAcquireSlot():
			return false, errNoExportSlot
		case !e.sendUnlessStalled():
			e.droppedHash = xxhash.Sum64(encoded)
			return false, nil
		}
	}
	return true, nil
}

// sendUnlessStalled returns false if it leaves the send of a chunk running, so that another export gets the slot.
// The first chunk includes all of the buffer's earlier records.
func (e *export) sendUnlessStalled() bool {
	s, sent := e.server, make(chan error, 1)
	ticker := time.NewTicker(stallDelay)
	defer ticker.Stop()
	e.beginBody()
	for unsent := e.buffer; len(unsent) > 0; {
		sizeBytes := chunkBytes
		if len(unsent) < 2*chunkBytes {
			sizeBytes = len(unsent)
		}
		e.chunk, unsent = append(e.chunk[:0], unsent[:sizeBytes]...), unsent[sizeBytes:]
		go func(chunk []byte) { sent <- e.exchange.send(chunk) }(e.chunk)
		if e.awaitChunk(sent, ticker) {
			continue
		}
		e.stalledSend, e.buffer = sent, nil
		if s.readAheadBudget.TryAcquire(int64(len(unsent))) {
			e.buffer, e.stalledBytes = bytes.Clone(unsent), int64(len(unsent))
		} else {
			e.droppedBytes = len(unsent)
		}
		return false
	}
	e.buffer = e.buffer[:0]
	return true
}

// awaitChunk returns false at a tick at which another export waits for a slot.
func (e *export) awaitChunk(sent <-chan error, ticker *time.Ticker) (isSent bool) {
	for {
		select {
		case err := <-sent:
			abortOnError(err)
			return true
		case <-ticker.C:
			if !e.server.exportSlots.TryAcquire(0) {
				return false
			}
		}
	}
}

func (e *export) tryAcquireSlot() bool {
	e.hasSlot = e.hasSlot || e.server.exportSlots.TryAcquire(1)
	return e.hasSlot
}

// waitForSlot drops the buffer, which one record can grow to megabytes, since no budget covers the wait.
func (e *export) waitForSlot() (err error) {
	e.releaseSlot()
	if e.stalledSend != nil {
		err := <-e.stalledSend
		if e.stalledSend = nil; err == nil && len(e.buffer) > 0 {
			err = e.sendBuffer()
		}
		e.server.readAheadBudget.Release(e.stalledBytes)
		e.stalledBytes = 0
		abortOnError(err)
	}
	e.buffer, e.chunk = nil, nil
	if e.hasChunks {
		// A reply that has begun cannot be refused. The queue is in order, and each holder progresses or is ended.
		err = e.server.exportSlots.Acquire(e.exchange.getContext(), 1)
	} else {
		err = e.server.exportSlots.acquireSlot(e.exchange, "exports")
	}
	e.hasSlot = err == nil
	return err
}

func (e *export) releaseSlot() {
	if e.hasSlot {
		e.hasSlot = false
		e.server.exportSlots.Release(1)
	}
}
