package client

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	"github.com/wuhollow/qshard/internal/format/record"
)

// RequestID is the UUIDv7 that makes the retries of a write apply once. It is accepted for 60
// seconds after its timestamp.
type RequestID [16]byte

// NewRequestID returns a new ID with the current time.
func NewRequestID() RequestID { return generateRequestID(time.Now()) }

// SetClusterTime makes the IDs that the client generates follow the cluster's Unix time instead of this machine's,
// since owners check them by the former.
func (g Gateway) SetClusterTime(timeMs int64) {
	g.clusterOriginMs.Store(timeMs - time.Since(g.origin).Milliseconds())
}

// NewRequestID returns a new ID with the time of SetClusterTime.
func (g Gateway) NewRequestID() RequestID { return g.newRequestID(time.Now()) }

func (c *Client) newRequestID(now time.Time) RequestID {
	if originMs := c.clusterOriginMs.Load(); originMs != 0 {
		now = time.UnixMilli(originMs).Add(now.Sub(c.origin))
	}
	return generateRequestID(now)
}

// generateRequestID avoids uuid.NewV7, which takes a process-wide lock.
func generateRequestID(now time.Time) RequestID {
	const version, variant = 0x7000, 1 << 63
	var id RequestID
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16|version|rand.Uint64()>>52)
	binary.BigEndian.PutUint64(id[8:], variant|rand.Uint64()>>2)
	return id
}

// ParseRequestID parses the text form of a UUIDv7.
func ParseRequestID(text string) (RequestID, error) {
	id, err := uuid.Parse(text)
	if err != nil || !record.RequestID(id).IsValid() {
		return RequestID{}, record.Errorf(record.CodeInvalidArgument, "request ID %.64q is not a UUIDv7", text)
	}
	return RequestID(id), nil
}

// String returns the canonical text form.
func (id RequestID) String() string { return uuid.UUID(id).String() }
