package admission

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
)

const (
	// minShardCost may always wait for a shard's followers. It bounds the queue that they cause on a slow link.
	minShardCost = 3900 << 10
	// A request with at most idleCost ahead of it meets no queue of the shard's own.
	idleCost = minShardCost / 16
	// A full shard drains to measure its base delay, which idles the link for that long,
	// once in drainInterval times that delay.
	drainInterval = 8
)

// Shard is the usage of one shard. It bounds the cost of the requests that wait for followers. The bound grows
// beyond minShardCost for as long as that does not raise their delay, so distance does not limit an account's rate.
// The zero value is ready for use.
type Shard struct {
	usage usage
	// pendingCost sums the unreleased Grants, and pendingByAccount those that are tracked.
	pendingCost      int
	pendingByAccount map[uint64]int
	extraCost        int
	// baseDelay is that of the last request that met no queue. It has all that the shard's accounts cannot remove.
	baseDelay   time.Duration
	nextDrainAt time.Duration
	// wasIdle says that such a request has started since the last drain was due.
	isDraining, wasIdle bool
	// stalledBytesByAccount sums the writes since Load.IsStalled turned true.
	stalledBytesByAccount map[uint64]int64
}

// Grant is the cost of a request that waits for followers.
type Grant struct {
	Cost                  int
	accountHash           uint64
	isTracked, isUnqueued bool
}

func (s *Shard) getLimit() int { return minShardCost + s.extraCost }

// Tick must be called about every 50 ms.
func (s *Shard) Tick(now time.Duration) {
	s.usage.decay(now)
	if now < s.nextDrainAt {
		return
	}
	if s.pendingCost < s.getLimit()/8 {
		s.extraCost /= 2
	}
	isFull := s.pendingCost > s.getLimit()*3/8
	s.isDraining, s.wasIdle = isFull && !s.wasIdle, false
	s.nextDrainAt = now + drainInterval*max(s.baseDelay, TargetDelay/2)
}

// GetRates returns the shard's recent traffic.
func (s *Shard) GetRates(now time.Duration) status.Rates { return s.usage.getRates(now) }

// HasCapacity reports whether a request of the account may start. A drain delays only the heavy accounts.
func (s *Shard) HasCapacity(accountHash uint64) bool {
	heldCost := s.pendingByAccount[accountHash]
	return heldCost < s.getLimit()-s.pendingCost && (!s.isDraining || heldCost < idleCost/2)
}

// chargeStalledWrite counts a write, unless that would exceed the account's share of freeBytes.
func (s *Shard) chargeStalledWrite(accountHash uint64, sizeBytes, freeBytes int64) (isAdmitted bool) {
	heldBytes := s.stalledBytesByAccount[accountHash] + sizeBytes
	if heldBytes > freeBytes/reserveShareDivisor {
		return false
	}
	if s.stalledBytesByAccount == nil {
		s.stalledBytesByAccount = map[uint64]int64{}
	}
	s.stalledBytesByAccount[accountHash] = heldBytes
	return true
}

func (s *Shard) start(accountHash uint64, cost int) Grant {
	grant := Grant{Cost: cost, accountHash: accountHash, isUnqueued: s.pendingCost <= idleCost}
	if grant.isUnqueued {
		s.isDraining, s.wasIdle = false, true
	}
	s.pendingCost += cost
	// A shard that is far from its limit spares its requests the map.
	grant.isTracked = s.pendingCost > idleCost
	if grant.isTracked {
		if s.pendingByAccount == nil {
			s.pendingByAccount = map[uint64]int{}
		}
		s.pendingByAccount[accountHash] += cost
	}
	return grant
}

// Release ends a Grant whose request has waited for delay. The zero Grant has no effect.
func (s *Shard) Release(grant Grant, delay time.Duration) {
	switch {
	case grant.isUnqueued:
		s.baseDelay = min(delay, MaxDelay/4)
	case delay > s.baseDelay*3/2:
		s.extraCost = max(s.extraCost-grant.Cost, 0)
	case s.pendingCost > s.getLimit()/4:
		// An account gets half of the limit, so this doubles its share in a round trip.
		s.extraCost += 2 * grant.Cost
	}
	s.pendingCost -= grant.Cost
	if !grant.isTracked {
		return
	}
	s.pendingByAccount[grant.accountHash] -= grant.Cost
	if s.pendingByAccount[grant.accountHash] == 0 {
		delete(s.pendingByAccount, grant.accountHash)
	}
}
