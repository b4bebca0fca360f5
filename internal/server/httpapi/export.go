package httpapi

import (
	"errors"
	"net/http"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

const (
	// stallDelay is how long an export whose client is not reading may keep a slot that another waits for.
	stallDelay = 100 * time.Millisecond
	// stallTimeout without progress ends such an export if no memory is left for its buffer to wait in.
	stallTimeout = 2 * time.Second
)

// errNoExportSlot ends an attempt that has sent nothing. The export starts again once it has a slot.
var errNoExportSlot = errors.New("no export slot is free")

// export is the reply to one export request. Once it is longer than a chunk it holds pages, and so
// needs a slot. A client that stops reading loses both to a waiting export, and later resumes.
type export struct {
	chunkedReply
	server  *server
	hasSlot bool
	// stalledSend receives the result of the send that outlasted the slot, for which stalledBytes of
	// the read-ahead budget are reserved.
	stalledSend  chan error
	stalledBytes int64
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
			snapshot.DropPages()
			err = e.waitForSlot()
		}
		if err != nil {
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
		e.buffer = jsonl.AppendRecord(e.buffer, e.exchange.account, stored)
		switch {
		case len(e.buffer) < chunkBytes:
		case !e.tryAcquireSlot():
			return false, errNoExportSlot
		case !e.sendUnlessStalled():
			return false, nil
		}
	}
	return true, nil
}

// sendUnlessStalled returns false if it leaves the send running, so that another export gets the slot.
func (e *export) sendUnlessStalled() bool {
	s, sizeBytes, sent := e.server, int64(cap(e.buffer)), make(chan error, 1)
	go func() { sent <- e.sendBuffer() }()
	ticker := time.NewTicker(stallDelay)
	defer ticker.Stop()
	chunkCount, progressTime := e.exchange.sentChunkCount.Load(), time.Now()
	for {
		select {
		case err := <-sent:
			abortOnError(err)
			return true
		case <-ticker.C:
		}
		if count := e.exchange.sentChunkCount.Load(); count != chunkCount {
			chunkCount, progressTime = count, time.Now()
		}
		switch {
		case s.exportSlots.TryAcquire(0):
			// No other export waits for a slot.
		case s.readAheadBudget.TryAcquire(sizeBytes):
			e.stalledSend, e.stalledBytes = sent, sizeBytes
			return false
		case time.Since(progressTime) >= stallTimeout:
			// This fails only on a connection that is lost already.
			_ = http.NewResponseController(e.exchange.writer).SetWriteDeadline(time.Now())
		default:
			// The kernel may have room for the rest.
			s.liftUnsentLimit(e.exchange)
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
		e.stalledSend = nil
		e.server.readAheadBudget.Release(e.stalledBytes)
		abortOnError(err)
	}
	e.buffer = nil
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
