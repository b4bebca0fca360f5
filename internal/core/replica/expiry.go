package replica

import (
	"github.com/wuhollow/qshard/internal/format/record"
)

// GetExpiryPosition implements storage.ExpiryLog.
func (o *owner) GetExpiryPosition() record.Position { return o.getNextPosition() }

// HasCapacityForSweep implements storage.ExpiryLog. A mass expiry, above all while the bucket is down, leaves half of
// the buffer to clients.
func (o *owner) HasCapacityForSweep() bool {
	return o.host.flusher.unflushedBytes < o.host.Limits.BufferBytes/2
}

// AppendExpiry implements storage.ExpiryLog. The deletes are admitted like a client's write to their account.
func (o *owner) AppendExpiry(write *record.Write) *record.Error {
	if o.host.stop.refusal != nil {
		return o.host.stop.refusal
	}
	// The store of an owner that indexes its log shows an earlier state.
	if o.isEnded || !o.isIndexed() || !o.hasReachableFollower() {
		return errNotServing
	}
	request := o.beginRequest(write.Account, record.HashAccount(write.Account))
	if failure := o.host.admitWrite(o, len(write.Encoded), request); failure != nil {
		// Only damage outlasts a retry.
		code := record.CodeUnavailable
		if failure.Code == record.CodeDataCorrupt {
			code = failure.Code
		}
		return record.Errorf(code, "the shard cannot delete an expired record: %s", failure.Message)
	}
	o.appendWrite(write)
	return nil
}
