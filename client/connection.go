package client

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// A link with busyCallCount calls in flight writes at most once in minBatchInterval, unless it has
	// a full chunk. Any other link writes at once. See journal/client-batching.md.
	busyCallCount    = 8
	minBatchInterval = 250 * time.Microsecond

	receiveBufferBytes = 64 << 10
)

// serve sends and receives on a connection until it fails, and returns why.
func (l *link) serve(connection *connection) *Error {
	ctx, cancel := context.WithCancelCause(l.lifetime)
	defer cancel(nil)

	l.httpURL.Store(new(connection.httpURL))
	l.mutex.Lock()
	l.disconnect, l.failure, l.largestBatchBytes = cancel, nil, 0
	l.recordProgress()
	l.mutex.Unlock()

	if l.client.options.ManualPolling {
		l.servePolled(ctx, cancel, connection)
	} else {
		l.serveBlocking(ctx, cancel, connection)
	}
	return record.Errorf(record.CodeUnavailable, "connection to %s: %v", l.endpoint, context.Cause(ctx))
}

// serveBlocking sends on this goroutine and receives on another, until ctx ends.
func (l *link) serveBlocking(ctx context.Context, cancel context.CancelCauseFunc, connection net.Conn) {
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	received := make(chan struct{})
	go func() {
		defer close(received)
		cancel(l.receive(connection, new(newReplyBuffer())))
	}()
	cancel(l.send(connection, received))
	<-received
}

// recordProgress notes that the node has responded. It requires the mutex.
func (l *link) recordProgress() {
	l.silentSince, l.isProbed = time.Time{}, false
	if l.calls.owedCount > 0 {
		l.silentSince = time.Now()
	}
}

// send writes whatever has been queued since the previous write.
func (l *link) send(connection net.Conn, received <-chan struct{}) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		source, batch, delay := l.takeDueBatch()
		if source != nil {
			if err := l.writeBatch(connection, source, batch); err != nil {
				return err
			}
			continue
		}
		if delay > 0 {
			timer.Reset(delay)
		}
		select {
		case <-l.sendSignal:
		case <-timer.C:
		case <-received:
			return nil
		}
		timer.Stop()
	}
}

func (l *link) writeBatch(connection net.Conn, source *chunk, batch []byte) error {
	_, err := connection.Write(batch)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.calls.unreference(source)
	return err
}

// takeBatch returns the frames to write and their chunk, or nil. It requires the mutex.
func (l *link) takeBatch() (source *chunk, batch []byte) {
	source, batch = l.calls.takeBatch()
	l.largestBatchBytes = max(l.largestBatchBytes, len(batch))
	return source, batch
}

// takeDueBatch returns the next batch, or else how long to wait for more calls.
func (l *link) takeDueBatch() (source *chunk, batch []byte, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isDelayed = false; l.calls.unsentBytes == 0 {
		return nil, nil, 0
	}
	now := time.Now()
	delay = l.lastBatchTime.Add(minBatchInterval).Sub(now)
	if l.isDelayed = delay > 0 && l.shouldDelayBatch(); l.isDelayed {
		return nil, nil, delay
	}
	if source, batch = l.takeBatch(); l.calls.unsentBytes == 0 {
		l.lastBatchTime = now
	}
	return source, batch, 0
}

// shouldDelayBatch requires the mutex.
func (l *link) shouldDelayBatch() bool {
	return l.calls.inFlightCount >= busyCallCount && l.calls.unsentBytes < chunkBytes
}

// answeredCall is a reply with either its call, or only the request if the call needs no more than
// its callback. It has neither if the reply is late.
type answeredCall struct {
	wire.Reply
	timing  Timing
	call    *call
	request request
}

// replyBuffer is the state of a connection's receiver between reads.
type replyBuffer struct {
	// received is an incomplete frame, in standard unless it is longer than that.
	received, standard []byte
	answers            []answeredCall
	// timing belongs to the next reply.
	timing Timing
}

func newReplyBuffer() replyBuffer {
	standard := make([]byte, 0, receiveBufferBytes)
	return replyBuffer{received: standard, standard: standard}
}

// keep retains the unparsed end of received, with room for a frame of frameBytes.
func (b *replyBuffer) keep(unparsed []byte, frameBytes int) {
	switch {
	case frameBytes <= receiveBufferBytes:
		b.received = append(b.standard, unparsed...)
	case frameBytes != cap(b.received) || len(unparsed) != len(b.received):
		b.received = append(make([]byte, 0, frameBytes), unparsed...)
	}
}

// receive delivers replies until a read fails.
func (l *link) receive(connection net.Conn, b *replyBuffer) error {
	for {
		readBytes, readErr := connection.Read(b.received[len(b.received):cap(b.received)])
		if readBytes > 0 {
			b.received = b.received[:len(b.received)+readBytes]
			if err := l.deliverFrames(b); err != nil {
				return err
			}
		}
		if readErr != nil {
			return readErr
		}
	}
}

// deliverFrames consumes the complete frames in b.
func (l *link) deliverFrames(b *replyBuffer) error {
	unparsed, nextFrameBytes, answers := b.received, 0, b.answers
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
		if answers, err = l.parseFrame(b, answers, frameType, unparsed[wire.HeaderBytes:frameBytes]); err != nil {
			return err
		}
		unparsed = unparsed[frameBytes:]
	}
	l.deliver(answers)
	clear(answers)
	b.answers = answers[:0]
	b.keep(unparsed, nextFrameBytes)
	return nil
}

func (l *link) parseFrame(b *replyBuffer, answers []answeredCall, frameType wire.FrameType, payload []byte) ([]answeredCall, error) {
	switch frameType {
	case wire.FrameReply:
		reply, err := wire.ParseReply(payload)
		answers, b.timing = append(answers, answeredCall{Reply: reply, timing: b.timing}), Timing{}
		return answers, err
	case wire.FrameTiming:
		var err error
		_, b.timing, err = wire.ParseTiming(payload)
		return answers, err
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
	var successCount int64
	for index := range answers {
		if l.calls.answer(&answers[index]); answers[index].Failure == nil {
			successCount++
		}
	}
	l.budget.successCount.Add(successCount)
	l.resumeDeferred()
	l.recordProgress()
	if l.isDelayed && !l.shouldDelayBatch() {
		l.sendSignal.notify()
	}
	l.mutex.Unlock()
	for index := range answers {
		answer := &answers[index]
		if answer.call == nil {
			answer.request.invokeCallback(answer.Body, nil)
		} else if answer.call.timing = answer.timing; answer.Failure == nil {
			answer.call.finish(answer.Body, nil)
		} else {
			l.client.handleRefusal(answer.call, l, answer.Failure)
		}
	}
}
