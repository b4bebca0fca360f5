package record

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// MaxTimeLead is how far a given time may be ahead of the cluster's clock, so that a caller can pass its own present.
const MaxTimeLead = 2 * time.Second

// HistoryRange has both ends of a shard's history, in Unix microseconds.
type HistoryRange struct {
	// CompleteAfterUs is a time after which the shard retains every write.
	CompleteAfterUs int64
	// RetentionStartUs is NowUs less the retention, or 0 without one. A shard that is rarely written retains more.
	RetentionStartUs int64
	// CreationUs is when the cluster was created, or 0 if its map does not say.
	CreationUs int64
	NowUs      int64
}

// CheckChanges returns why the writes from sinceUs on cannot be listed. Any earlier time will do while
// none was dropped, since the list is then complete.
func (r HistoryRange) CheckChanges(sinceUs int64) *Error {
	return r.checkTime(sinceUs, r.CompleteAfterUs+1)
}

// CheckRetention returns why timeUs is not within the retention.
func (r HistoryRange) CheckRetention(timeUs int64) *Error {
	return r.checkTime(timeUs, max(r.CompleteAfterUs, r.RetentionStartUs))
}

// CheckState returns why there is no state as of atUs.
func (r HistoryRange) CheckState(atUs int64) *Error {
	return r.checkTime(atUs, max(r.CompleteAfterUs, r.RetentionStartUs, r.CreationUs))
}

func (r HistoryRange) checkTime(timeUs, startUs int64) *Error {
	switch {
	case timeUs > r.NowUs+MaxTimeLead.Microseconds():
		return Errorf(CodeInvalidArgument, "the time %s is in the future: the cluster's time is %s",
			formatTime(timeUs), formatTime(r.NowUs))
	case timeUs < startUs:
		return Errorf(CodeCursorExpired, "the time %s precedes the retained history, which starts at %s",
			formatTime(timeUs), formatTime(startUs))
	}
	return nil
}

func formatTime(timeUs int64) string { return time.UnixMicro(timeUs).UTC().Format(time.RFC3339Nano) }

// Merge returns the range that the shards of r and other have in common, as of the later of the two.
func (r HistoryRange) Merge(other HistoryRange) HistoryRange {
	return HistoryRange{
		CompleteAfterUs:  max(r.CompleteAfterUs, other.CompleteAfterUs),
		RetentionStartUs: max(r.RetentionStartUs, other.RetentionStartUs),
		CreationUs:       max(r.CreationUs, other.CreationUs),
		NowUs:            max(r.NowUs, other.NowUs),
	}
}

// AppendHistoryRange appends the reply to a QueryHistoryRange.
func AppendHistoryRange(dst []byte, r HistoryRange) []byte {
	for _, timeUs := range [...]int64{r.CompleteAfterUs, r.RetentionStartUs, r.CreationUs, r.NowUs} {
		dst = codec.AppendUint64(dst, uint64(timeUs))
	}
	return dst
}

// ParseHistoryRange is the inverse of AppendHistoryRange.
func ParseHistoryRange(encoded []byte) (HistoryRange, error) {
	d := codec.NewDecoder(encoded)
	r := HistoryRange{int64(d.ReadUint64()), int64(d.ReadUint64()), int64(d.ReadUint64()), int64(d.ReadUint64())}
	return r, d.Finish()
}
