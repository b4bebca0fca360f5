package client

import (
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// ReadMany begins with firstReadWindowSize reads in flight, and then keeps as many as would
	// return readWindowBytes at the mean size so far.
	firstReadWindowSize = 128
	readWindowBytes     = 8 << 20
)

// Read is a Get if it has a Key, and otherwise a List.
type Read struct {
	Account, Collection, Key string
	// ListOptions must be zero in a Get.
	ListOptions
}

// ReadResult has Err, or else the Record of a Get or the Page of a List.
type ReadResult struct {
	Record Record
	Page   Page
	Err    error
}

// ReadMany runs reads of any accounts concurrently, and returns their results in the same order.
// Each is linearizable by itself, and succeeds or fails by itself.
func (c *Client) ReadMany(ctx context.Context, reads []Read) []ReadResult {
	return c.ReadManyWithin(ctx, reads, nil)
}

// ReadManyWithin is ReadMany for a caller that bounds its memory. It passes the size of each result
// to reserve, which must not block. If that returns false, the result is dropped, no further read
// is sent, and all of these fail with ErrNotReserved. reserve is not called after the return.
func (c *Client) ReadManyWithin(ctx context.Context, reads []Read, reserve func(sizeBytes int) bool) []ReadResult {
	results, calls := make([]ReadResult, len(reads)), make([]*call, len(reads))
	sentCount, windowSize, receivedBytes, isFull := 0, firstReadWindowSize, 0, false
	for index := range reads {
		for ; sentCount < min(index+windowSize, len(reads)); sentCount++ {
			if isFull {
				results[sentCount].Err = newDroppedReplyError()
			} else {
				calls[sentCount], results[sentCount].Err = reads[sentCount].newCall(getDeadline(ctx))
				if calls[sentCount] != nil {
					calls[sentCount].reserve = reserve
					c.submit(ctx, calls[sentCount])
				}
			}
		}
		if calls[index] == nil {
			continue
		}
		body, err := c.waitForResult(ctx, calls[index])
		results[index], receivedBytes = reads[index].decodeResult(body, err), receivedBytes+len(body)
		isFull = isFull || errors.Is(err, ErrNotReserved)
		// The window at most quadruples in a round trip, since the first results may be unusually small.
		windowSize = min(windowSize+3, max(readWindowBytes*(index+1)/max(receivedBytes, 1), 2))
	}
	return results
}

func (r *Read) newCall(deadline time.Time) (*call, error) {
	switch {
	case r.Key == "":
		return newListCall(r.Account, r.Collection, r.ListOptions, deadline)
	case r.ListOptions != ListOptions{}:
		return nil, record.Errorf(record.CodeInvalidArgument, "the read has both a key and the options of a list")
	default:
		return newQueryCall(new(newGetQuery(r.Account, r.Collection, r.Key)), deadline)
	}
}

func (r *Read) decodeResult(body []byte, err error) (result ReadResult) {
	if r.Key == "" {
		result.Page, result.Err = decodePage(r.Collection, r.KeysOnly, body, err)
	} else {
		result.Record, result.Err = decodeRecord(r.Collection, r.Key, body, err)
	}
	return result
}

func newDroppedReplyError() error {
	return attachCause(record.Errorf(record.CodeBufferFull, "the result was dropped"), ErrNotReserved)
}
