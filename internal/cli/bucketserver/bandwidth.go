package bucketserver

import (
	"context"
	"io"
	"time"

	"github.com/wuhollow/qshard/internal/task"
)

// stepDuration is the transfer time of the bytes between two waits of a download.
const stepDuration = 5 * time.Millisecond

// pacer limits the rate of one body. A connection carries one body at a time, so that is its bandwidth.
type pacer struct {
	ctx context.Context // A pacer lives within one request, and readers call it.
	// bytesPerSecond is 0 only in the zero pacer.
	bytesPerSecond, sizeBytes int64
	startTime                 time.Time
}

func (r *request) newPacer() *pacer {
	return &pacer{ctx: r.Context(), bytesPerSecond: r.plan.bytesPerSecond, startTime: time.Now()}
}

// getDuration returns the transfer time of the bytes so far.
func (p *pacer) getDuration() time.Duration {
	return time.Duration(float64(p.sizeBytes) / float64(max(p.bytesPerSecond, 1)) * float64(time.Second))
}

// waitForBytes counts sizeBytes, and returns once the bandwidth has allowed them, less than a step early.
func (p *pacer) waitForBytes(sizeBytes int64) {
	p.sizeBytes += sizeBytes
	if remaining := p.getDuration() - time.Since(p.startTime); remaining >= stepDuration/2 {
		_ = task.Goroutines{}.Sleep(p.ctx, remaining) // The next read or write reports a closed connection.
	}
}

func (r *request) paceBody() {
	if r.ContentLength != 0 && r.plan.bytesPerSecond > 0 {
		r.upload = *r.newPacer()
		r.Body = pacedBody{r.Body, &r.upload}
	}
}

type pacedBody struct {
	io.ReadCloser
	pacer *pacer
}

func (b pacedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.pacer.waitForBytes(int64(count))
	return count, err
}

type pacedBlobReader struct {
	blobReader
	pacer *pacer
}

func (r pacedBlobReader) writeRange(destination io.Writer, offset, length int64) error {
	stepBytes := max(r.pacer.bytesPerSecond/int64(time.Second/stepDuration), 1)
	for end := offset + length; offset < end; offset += stepBytes {
		sizeBytes := min(stepBytes, end-offset)
		r.pacer.waitForBytes(sizeBytes)
		if err := r.blobReader.writeRange(destination, offset, sizeBytes); err != nil {
			return err
		}
	}
	return nil
}
