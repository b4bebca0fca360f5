package sessions

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// Credit bounds the one queue that a node cannot see: the requests in its sockets. It returns when a
// frame is read, so a call that then waits for followers, a shard or the bucket holds none.
//
// A connection's window is what the node reads from it in windowDuration, plus a share of a pool. The
// pool is large while the node keeps up, so that no round trip or stall of the network limits a client.
// An overloaded node has a small one. The excess stays in the clients, where it costs the node nothing.
//
// An overloaded loop reads all windows in each iteration, and a commit takes several iterations. So the windows
// decide the latency of accepted calls. See journal/measurements/scenario-latencies.md.
const (
	windowDuration = creditInterval / 2
	// A client adds what it sends in its least round trip. The slowest ones of a loaded network are
	// loadedRoundTripFactor times that, and would starve a node that is only busy.
	// See journal/measurements/where-the-time-goes.md.
	loadedRoundTripFactor = 16
	maxLoadedRoundTrip    = 3 * windowDuration
	// ratePeriod is the time constant of a connection's rate. It spans several iterations of a slow loop, or each
	// window would exceed the last iteration's input by the pool.
	ratePeriod = 200 * time.Millisecond
	// A connection counts as active for one to two creditInterval.
	creditInterval      = 25 * time.Millisecond
	overloadedPoolBytes = 128 << 10
	// A node with small windows has idle moments although the overload lasts. So the pool only doubles in each
	// poolGrowthInterval, up to 32 MiB. An overload undoes that poolShrinkFactor times as fast.
	poolShrinkFactor   = 4
	poolGrowthInterval = 250 * time.Millisecond
	maxPressure        = 8 * poolGrowthInterval
	minWindowBytes     = 8 << 10
	// A grant can cost a packet, so it waits until it adds half of a window, or grantBytes.
	grantBytes = 128 << 10
)

// recentSum sums values over the current and the previous creditInterval.
type recentSum struct {
	interval          time.Duration
	current, previous int64
}

func (r *recentSum) advance(now time.Duration) {
	switch interval := now / creditInterval; interval - r.interval {
	case 0:
	case 1:
		*r = recentSum{interval: interval, previous: r.current}
	default:
		*r = recentSum{interval: interval}
	}
}

func (r *recentSum) getLarger(now time.Duration) int64 {
	r.advance(now)
	return max(r.current, r.previous)
}

// readRate is the moving average of what the node reads from a connection.
type readRate struct {
	// cost was read in duration, which approaches ratePeriod. The last frame was read at readAt.
	cost, duration float64
	readAt         time.Duration
}

// addCost starts anew after a pause, so that a backlog drains at the node's full rate.
func (r *readRate) addCost(cost int64, now time.Duration) {
	elapsed := float64(now - r.readAt)
	if now-r.readAt > ratePeriod {
		*r, elapsed = readRate{}, 0
	}
	weight := float64(ratePeriod) / (float64(ratePeriod) + elapsed)
	r.cost, r.duration, r.readAt = r.cost*weight+float64(cost), r.duration*weight+elapsed, now
}

func (r *readRate) getWindowCost(loadedRoundTrip time.Duration) int64 {
	return int64(r.cost * float64(windowDuration+loadedRoundTrip) / max(r.duration, float64(windowDuration)))
}

func (s *Session) chargeCost(cost int64) {
	if now := s.table.config.GetNow(); cost > 0 {
		if s.rate.cost == 0 || s.rate.readAt/creditInterval != now/creditInterval {
			s.table.activeCount.advance(now)
			s.table.activeCount.current++
		}
		s.rate.addCost(cost, now)
	}
	s.table.pool.iterationCost += cost
	s.readCost += cost
	s.maybeGrantCredit()
}

func (s *Session) maybeGrantCredit() {
	if s.isLegacy || s.isOutOfCredit {
		return
	}
	t, now := s.table, s.table.config.GetNow()
	factor := t.config.GetCreditFactor()
	pool := t.pool.getSize()
	share := min(pool/max(t.activeCount.getLarger(now), 1), wire.FullWindowBytes)
	window := int64(float64(max(share+s.rate.getWindowCost(t.loadedRoundTrip), minWindowBytes)) * factor)
	// A grant from a quiet time is withdrawn, or many clients together could fill the sockets for seconds.
	limit := s.readCost + window
	if limit > s.creditLimit+min(window/2, grantBytes) || limit < s.creditLimit-window {
		s.creditLimit = wire.MarkCredit(limit, pool <= wire.FullWindowBytes)
		s.sendNumber(wire.FrameCredit, uint64(s.creditLimit))
	}
	if s.creditLimit <= s.readCost {
		s.isOutOfCredit, t.outOfCredit = true, append(t.outOfCredit, s)
	}
}

// creditPool is what the active connections share.
type creditPool struct {
	// iterationCost has been read in this iteration of the event loop, and batchCost is its moving average.
	iterationCost, batchCost int64
	isOverloaded             bool
	// slowLoopBytes is overloadedPoolBytes for each creditInterval of a saturated loop's last iteration. Credit
	// returns only once in an iteration, so a smaller pool would leave a slow loop almost no requests.
	slowLoopBytes int64
	// pressure is how long after updatedAt the pool regains its full size.
	pressure, updatedAt time.Duration
}

func (p *creditPool) getSize() int64 {
	if p.isOverloaded {
		return max(overloadedPoolBytes, p.slowLoopBytes)
	}
	return max(overloadedPoolBytes<<((maxPressure-p.pressure)/poolGrowthInterval), p.slowLoopBytes)
}

func (t *Table) updatePool() {
	p, now := &t.pool, t.config.GetNow()
	p.batchCost, p.iterationCost = (3*p.batchCost+p.iterationCost)/4, 0
	isSaturated := t.config.IsSaturated != nil && t.config.IsSaturated()
	p.slowLoopBytes = 0
	if isSaturated {
		p.slowLoopBytes = min(overloadedPoolBytes*int64((now-p.updatedAt)/creditInterval), wire.FullWindowBytes)
	}
	// A loop with small batches may have no idle time either. But it spends that time on packets, and would serve
	// larger batches about as fast, so less credit would only starve its clients.
	hasSocketBacklog := p.batchCost >= overloadedPoolBytes && isSaturated
	p.isOverloaded = hasSocketBacklog || t.config.GetCreditFactor() < 1
	if elapsed := now - p.updatedAt; p.isOverloaded {
		p.pressure = min(p.pressure+poolShrinkFactor*min(elapsed, creditInterval), maxPressure)
	} else {
		p.pressure = max(p.pressure-elapsed, 0)
	}
	p.updatedAt = now
}

// updateLoadedRoundTrip omits it for poolGrowthInterval after the admission queue has had a backlog. More calls would
// only wait there, and get the busiest accounts refused.
func (t *Table) updateLoadedRoundTrip() {
	now := t.config.GetNow()
	if t.config.GetCreditFactor() < 1 {
		t.backloggedUntil = now + poolGrowthInterval
	}
	t.loadedRoundTrip = 0
	if t.config.GetRoundTrip != nil && now >= t.backloggedUntil {
		t.loadedRoundTrip = min(loadedRoundTripFactor*t.config.GetRoundTrip(), maxLoadedRoundTrip)
	}
}

// Advance must end each iteration of the event loop. It grants credit to the sessions that have none, once the
// node can take calls again.
func (t *Table) Advance() {
	t.updatePool()
	t.updateLoadedRoundTrip()
	if len(t.outOfCredit) == 0 || t.config.GetCreditFactor() == 0 {
		return
	}
	outOfCredit := t.outOfCredit
	t.outOfCredit = nil
	for _, s := range outOfCredit {
		s.isOutOfCredit = false
		s.maybeGrantCredit()
	}
}
