package election

import "time"

const (
	// RenewalInterval separates the changes that a running process makes to its counter.
	RenewalInterval = time.Second
	// Timeout is how long a running process takes at most to show itself through the bucket: by a renewal or, on the
	// larger side of a partition, by an update of the map.
	Timeout = 3 * RenewalInterval
)

// Counter follows an object that a running process keeps changing. The observer reads it after each renewal of its
// own, and counts the silence in those renewals. A bucket that is slow or rejects PUTs therefore delays the verdict
// as much as it delays the other's proof. The zero value has had no read.
type Counter struct {
	etag       string
	hasChanged bool
	// readCount reads have found etag. The first ended at firstReadAt, and the last began at lastReadAt.
	readCount               int
	firstReadAt, lastReadAt time.Duration
}

// RecordRead follows a read from startedAt to now. etag is "" if the object is absent.
func (c *Counter) RecordRead(etag string, startedAt, now time.Duration) (hasChanged bool) {
	if c.readCount > 0 && etag == c.etag {
		c.readCount, c.lastReadAt = c.readCount+1, startedAt
		return false
	}
	*c = Counter{etag: etag, hasChanged: c.readCount > 0, readCount: 1, firstReadAt: now}
	return c.hasChanged
}

// RestartSilence follows any other sign of life.
func (c *Counter) RestartSilence(now time.Duration) {
	c.readCount, c.firstReadAt, c.hasChanged = min(c.readCount, 1), now, true
}

// IsRead reports whether any read has succeeded.
func (c *Counter) IsRead() bool { return c.readCount > 0 }

// GetSilence returns for how long the object has not changed.
func (c *Counter) GetSilence() time.Duration {
	if c.readCount < 2 {
		return 0
	}
	return min(time.Duration(c.readCount-1)*RenewalInterval, c.lastReadAt-c.firstReadAt)
}

// IsAdvancing reports whether the object was seen to change within Timeout.
func (c *Counter) IsAdvancing() bool { return c.hasChanged && c.GetSilence() < Timeout }

// IsLastReadDue reports whether a silence of timeout has enough renewals, and lacks only a read that starts at now.
func (c *Counter) IsLastReadDue(now, timeout time.Duration) bool {
	return time.Duration(c.readCount-1)*RenewalInterval >= timeout && now-c.firstReadAt >= timeout &&
		c.GetSilence() < timeout
}
