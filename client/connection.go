package client

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"time"

	"github.com/wuhollow/qshard/internal/codec"
	"github.com/wuhollow/qshard/internal/record"
	"github.com/wuhollow/qshard/internal/wire"
)

const (
	// maxBatchBytes ends a batch of requests. Only its last frame may exceed it.
	maxBatchBytes      = 128 << 10
	receiveBufferBytes = 64 << 10
)

// serve sends and receives on a connection until it fails, and returns why.
func (l *link) serve(connection net.Conn) *Error {
	ctx, cancel := context.WithCancelCause(l.lifetime)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = connection.Close() })

	l.mutex.Lock()
	l.disconnect, l.failure, l.largestFrameBytes = cancel, nil, 0
	l.recordProgress()
	l.mutex.Unlock()

	received := make(chan struct{})
	go func() {
		defer close(received)
		cancel(l.receive(connection))
	}()
	cancel(l.send(connection, received))
	<-received
	return record.Errorf(record.CodeUnavailable, "connection to %s: %v", l.endpoint, context.Cause(ctx))
}

// recordProgress notes that the node has responded. It requires the mutex.
func (l *link) recordProgress() {
	l.silentSince, l.isProbed = time.Time{}, false
	if len(l.inFlight) > 0 || len(l.queued) > 0 {
		l.silentSince = time.Now()
	}
}

// send writes whatever has been queued since the previous write. An idle link therefore adds no
// delay, and a busy one batches.
func (l *link) send(connection net.Conn, received <-chan struct{}) error {
	var batch []byte
	for {
		if batch = l.takeBatch(batch[:0]); len(batch) > 0 {
			if _, err := connection.Write(batch); err != nil {
				return err
			}
			if cap(batch) > 2*maxBatchBytes {
				batch = nil
			}
			continue
		}
		select {
		case <-l.sendSignal:
		case <-received:
			return nil
		}
	}
}

// takeBatch moves calls from the queue into flight, and appends their frames. The frames are copied
// because a call may expire and be reused while the write blocks.
func (l *link) takeBatch(batch []byte) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for ; l.queueStart < len(l.queued) && len(batch) < maxBatchBytes; l.queueStart++ {
		k := l.queued[l.queueStart]
		if !k.beginAttempt() {
			l.memoryBytes -= k.getMemoryBytes()
			continue
		}
		l.lastCallID++
		l.inFlight[l.lastCallID] = k
		l.largestFrameBytes = max(l.largestFrameBytes, len(k.frame))
		binary.LittleEndian.PutUint64(k.frame[wire.HeaderBytes:], l.lastCallID)
		batch = append(batch, k.frame...)
	}
	if l.queueStart >= len(l.queued)/2 {
		l.compactQueue()
	}
	return batch
}

// answeredCall pairs a reply with its call.
type answeredCall struct {
	wire.Reply
	call *call
}

// receive delivers replies until the connection fails.
func (l *link) receive(connection net.Conn) error {
	standardBuffer := make([]byte, receiveBufferBytes)
	buffer := standardBuffer[:0]
	var answers []answeredCall
	for {
		readBytes, err := connection.Read(buffer[len(buffer):cap(buffer)])
		if err != nil {
			return err
		}
		unparsed, nextFrameBytes := buffer[:len(buffer)+readBytes], 0
		for len(unparsed) >= wire.HeaderBytes {
			frameType, payloadBytes, err := wire.ParseHeader(unparsed, wire.MaxPayloadBytes)
			if err != nil {
				return err
			}
			frameBytes := wire.HeaderBytes + payloadBytes
			if len(unparsed) < frameBytes {
				nextFrameBytes = frameBytes
				break
			}
			if answers, err = l.parseFrame(answers, frameType, unparsed[wire.HeaderBytes:frameBytes]); err != nil {
				return err
			}
			unparsed = unparsed[frameBytes:]
		}
		l.deliver(answers)
		clear(answers)
		answers = answers[:0]
		switch {
		case nextFrameBytes <= receiveBufferBytes:
			buffer = append(standardBuffer[:0], unparsed...)
		case nextFrameBytes == cap(buffer) && len(unparsed) == len(buffer)+readBytes:
			buffer = unparsed
		default:
			buffer = append(make([]byte, 0, nextFrameBytes), unparsed...)
		}
	}
}

func (l *link) parseFrame(answers []answeredCall, frameType wire.FrameType, payload []byte) ([]answeredCall, error) {
	switch frameType {
	case wire.FrameReply:
		reply, err := wire.ParseReply(payload)
		return append(answers, answeredCall{Reply: reply}), err
	case wire.FrameMapVersion:
		d := codec.NewDecoder(payload)
		l.client.handleAnnouncement(l, d.ReadUint64())
		return answers, d.Finish()
	default:
		return answers, fmt.Errorf("frame type %d is unexpected", frameType)
	}
}

// deliver takes the lock once for all replies of one read.
func (l *link) deliver(answers []answeredCall) {
	l.mutex.Lock()
	for index := range answers {
		if k := l.inFlight[answers[index].CallID]; k != nil {
			delete(l.inFlight, answers[index].CallID)
			l.memoryBytes -= k.getMemoryBytes()
			answers[index].call = k
		}
	}
	l.recordProgress()
	l.mutex.Unlock()
	for _, answer := range answers {
		switch {
		case answer.call == nil:
		case answer.Failure == nil:
			answer.call.finish(answer.Body, nil)
		default:
			l.client.handleRefusal(answer.call, l, answer.Failure)
		}
	}
}
