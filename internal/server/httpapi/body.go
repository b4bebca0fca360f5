package httpapi

import (
	"bytes"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// smallBodyBytes has a budget of its own, so large uploads never delay ordinary writes.
const smallBodyBytes = 16 << 10

// smallBodyPool has buffers with one spare byte, which tells a small body from a large one.
var smallBodyPool = sync.Pool{New: func() any { return new([smallBodyBytes + 1]byte) }}

// consumeBody passes the request's body to consume, which must not retain it.
func (s *server) consumeBody(x *exchange, maxBytes int64, consume func(body []byte) error) error {
	declaredBytes := x.request.ContentLength
	if declaredBytes > maxBytes {
		return record.Errorf(record.CodeTooLarge, "the body has %d bytes, the limit is %d", declaredBytes, maxBytes)
	}
	if x.embedded != nil {
		return consume(x.embedded.body)
	}
	if mayHaveIgnoredBody(x.request) {
		return newInvalidArgumentError("a body in HTTP/1.0 needs Content-Length")
	}
	encoding := strings.Join(x.request.Header["Content-Encoding"], ", ")
	if encoding != "" && !strings.EqualFold(encoding, "identity") {
		return newInvalidArgumentError("Content-Encoding is %.64q, expected none", encoding)
	}
	small := smallBodyPool.Get().(*[smallBodyBytes + 1]byte)
	defer smallBodyPool.Put(small)
	head, err := fillBuffer(&x.upload, small[:0])
	if err != nil {
		return err
	}
	if len(head) <= memoryPerConnectionBytes/smallBodyDivisor {
		// That much is the connection's own, so no request that waits for a shard or the bucket can hold it.
		return consume(head)
	}
	if len(head) <= smallBodyBytes {
		// Only a complete body takes a share, so slow uploads cannot exhaust this budget.
		share := bodyShare{source: &s.smallBodyBudget}
		defer share.release()
		if err := share.acquire(x, int64(len(head)), head); err != nil {
			return err
		}
		return consume(head)
	}

	reservedBytes := declaredBytes
	if declaredBytes < 0 {
		reservedBytes = maxBytes
	}
	share := bodyShare{source: &s.bodyBudget}
	defer share.release()
	if err := share.acquire(x, reservedBytes, head); err != nil {
		return err
	}
	x.upload.heldBudget, x.upload.shareDeadline = share.source, time.Now().Add(x.upload.timeout)
	body := bytes.NewBuffer(append(make([]byte, 0, max(declaredBytes, 0)+bytes.MinRead), head...))
	if _, err := body.ReadFrom(io.LimitReader(&x.upload, maxBytes+1-int64(len(head)))); err != nil {
		return newBodyError(err)
	}
	if int64(body.Len()) > maxBytes {
		return record.Errorf(record.CodeTooLarge, "the body has more than %d bytes, which is the limit", maxBytes)
	}
	if err := share.chargeLateLookup(x, body.Bytes()); err != nil {
		return err
	}
	return consume(body.Bytes())
}

// bodyShare is what a request holds of a bodyBudget.
type bodyShare struct {
	source                 *bodyBudget
	sizeBytes, lookupBytes int64
}

// acquire waits for sizeBytes, for a body that starts with head. The caller calls release even after an error.
func (b *bodyShare) acquire(x *exchange, sizeBytes int64, head []byte) (err error) {
	if x.mayNeedBucket != nil && x.mayNeedBucket(head) {
		b.lookupBytes, err = b.source.lookupBudget.acquireBytes(x, sizeBytes, "reads and conditional writes")
		if err != nil {
			return err
		}
	}
	b.sizeBytes, err = b.source.acquireBytes(x, sizeBytes, "requests")
	return err
}

// chargeLateLookup covers a condition that follows the head. It cannot wait, because it holds what plain writes need.
func (b *bodyShare) chargeLateLookup(x *exchange, body []byte) error {
	if b.lookupBytes > 0 || x.mayNeedBucket == nil || !x.mayNeedBucket(body) {
		return nil
	}
	lookups := b.source.lookupBudget
	sizeBytes := min(b.sizeBytes, lookups.size)
	if !lookups.TryAcquire(sizeBytes) {
		return lookups.refuseBody(x, "reads and conditional writes")
	}
	b.lookupBytes = sizeBytes
	return nil
}

func (b *bodyShare) release() {
	b.source.Release(b.sizeBytes)
	if b.lookupBytes > 0 {
		b.source.lookupBudget.Release(b.lookupBytes)
	}
}

// acquireBytes waits for sizeBytes, or for all of a smaller budget. holders is the plural of its requests.
func (b budget) acquireBytes(x *exchange, sizeBytes int64, holders string) (acquiredBytes int64, _ error) {
	sizeBytes = min(sizeBytes, b.size)
	if b.TryAcquire(sizeBytes) {
		return sizeBytes, nil
	}
	if err := b.Acquire(x.startTimeout(), sizeBytes); err != nil {
		return 0, b.refuseBody(x, holders)
	}
	return sizeBytes, nil
}

func (b budget) refuseBody(x *exchange, holders string) error {
	return x.newRefusal(record.CodeBufferFull,
		"other %s hold this node's %d bytes for their bodies of this size", holders, b.size)
}

// withoutBody wraps a mutation that takes no body, where a condition or dry_run would go unnoticed.
// Some libraries send an empty JSON object with every request.
func (s *server) withoutBody(handle func(*exchange) error) func(*exchange) error {
	return func(x *exchange) error {
		if x.request.ContentLength == 0 {
			return handle(x)
		}
		return s.consumeBody(x, smallBodyBytes, func(body []byte) error {
			if text := string(bytes.TrimSpace(body)); text != "" && text != "{}" {
				return newInvalidArgumentError(
					"this request takes no body; its conditions and options are headers and query parameters")
			}
			return handle(x)
		})
	}
}

// fillBuffer reads until buffer is at its capacity or body ends. io.ReadFull would give the same
// error for a short body as for a truncated one.
func fillBuffer(body io.Reader, buffer []byte) ([]byte, error) {
	for len(buffer) < cap(buffer) {
		readBytes, err := body.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+readBytes]
		if err == io.EOF {
			break
		}
		if err != nil {
			return nil, newBodyError(err)
		}
	}
	return buffer, nil
}
