// Package writechain makes a request apply once although each of its attempts reads first, and so may send other bytes.
//
// All attempts use the same sequence of request IDs, and pass an ID only once the owner has logged a failed condition
// under it. So at most one write of the sequence applies, whichever nodes run the attempts and however late. An
// attempt that succeeds without a write must end the sequence with a check. See journal/decisions/repeated-calls.md.
package writechain

import (
	"errors"
	"strconv"

	"github.com/wuhollow/qshard/internal/format/record"
)

// ErrApplied says that another attempt has ended the chain, with a different write.
var ErrApplied = errors.New("another attempt of the request was applied")

// Chain is one attempt's position in the sequence. The zero Chain is that of a request without an ID.
type Chain struct {
	requestID record.RequestID
	account   string
	step      string
	index     int
}

// New returns the chain of the write to account that step names within a request. requestID may be zero. The IDs depend
// on account, because owners do not tell apart the requests of accounts with equal hashes.
func New(requestID record.RequestID, account, step string) *Chain {
	return &Chain{requestID: requestID, account: account, step: step}
}

// Send calls write with the next unused ID, or with the zero ID if the request has none. After CodeConditionFailed the
// caller may read again, and Send another write.
func (c *Chain) Send(write func(record.RequestID) error) error {
	for ; ; c.index++ {
		err := write(c.requestID.Derive(c.account, c.step, strconv.Itoa(c.index)))
		if err == nil {
			return nil
		}
		switch failure := record.ConvertError(err); {
		case failure.Cause == record.CauseIDApplied:
			return ErrApplied
		case failure.Code == record.CodeConditionFailed:
			c.index++
			return err
		case failure.Cause != record.CauseIDRejected:
			return err
		}
	}
}
