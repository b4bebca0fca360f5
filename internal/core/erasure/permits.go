package erasure

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// DefaultUploadIdleTimeout is the time after which S3 ends an upload that sends nothing.
	DefaultUploadIdleTimeout = 20 * time.Second
	// A third of minPutLifetime is the flush deadline.
	minPutLifetime, maxPutLifetime = 15 * time.Second, 3 * time.Minute
	// dateError covers the whole seconds of dates and signatures, and the latency of the response with the date.
	dateError = 2 * time.Second
)

var errNoPermit = record.NewRefusal(record.CodeUnavailable, record.CauseShard, 0,
	"neither this node nor a peer has read the cluster map lately, so the bucket might refuse the write's flush")

// SelectPutLifetime returns the time from a read of the map until the PUTs that it permits expire.
func SelectPutLifetime(erasureDelay time.Duration) time.Duration {
	return min(max(erasureDelay/6, minPutLifetime), maxPutLifetime)
}

// permit says that the bucket had no map after mapVersion one lifetime before expiryMs on its clock.
type permit struct {
	expiryMs   int64
	mapVersion uint64
}

func (p permit) appendTo(dst []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, uint64(p.expiryMs)), p.mapVersion)
}

// SendFunc sends a frame to a peer, or drops it if there is no connection.
type SendFunc func(to clustermap.Incarnation, frameType wire.FrameType, appendPayload func(dst []byte) []byte)

// PermitsConfig configures Permits.
type PermitsConfig struct {
	// UploadIdleTimeout is the longest that the bucket keeps a silent upload open. The default is that of S3.
	UploadIdleTimeout time.Duration
	// GetBucketTimeMs returns a lower bound of the bucket's time, or 0 if it sends no dates. Tasks call it too.
	GetBucketTimeMs func() int64
	// HasMapFault reports whether the bucket's map is missing, damaged or foreign. Tasks call it.
	HasMapFault func() bool
	Send        SendFunc
	// GetNow returns the event loop's monotonic time.
	GetNow func() time.Duration
}

// Permits holds the expiry of this process's PUTs. It runs on the event loop, except for GetExpiry and GetMap.
type Permits struct {
	config   PermitsConfig
	lifetime time.Duration
	// held is the permit in use, whose map is adopted. offered waits for the adoption of its map.
	held, offered permit
	// heldUntil is when held expires by this process's own clock.
	heldUntil time.Duration
	// sentExpiriesMs has what each connected peer is known to have.
	sentExpiriesMs map[clustermap.Incarnation]int64

	expiryMs atomic.Int64
	current  atomic.Pointer[clustermap.Map]
}

// NewPermits returns Permits that allow no PUT yet. SetMap must follow.
func NewPermits(config PermitsConfig) *Permits {
	config.UploadIdleTimeout = cmp.Or(config.UploadIdleTimeout, DefaultUploadIdleTimeout)
	return &Permits{config: config, sentExpiriesMs: map[clustermap.Incarnation]int64{}}
}

// SetMap must follow everything else that adopting m does, because a later permit may then be used. lifetime must be
// the same on all processes, and never fall.
func (p *Permits) SetMap(m *clustermap.Map, lifetime time.Duration) {
	p.current.Store(m)
	p.lifetime = lifetime
	p.offerPermit(p.offered)
}

// GetMap returns the adopted map, which is at least as new as that of any earlier result of GetExpiry.
func (p *Permits) GetMap() *clustermap.Map { return p.current.Load() }

// GetSettlingTime returns the time after which the bucket applies no PUT that is permitted now.
func (p *Permits) GetSettlingTime() time.Duration { return p.lifetime + p.config.UploadIdleTimeout }

// GetExpiry is a bucket.ExpiryFunc.
func (p *Permits) GetExpiry(ctx context.Context) (expiryMs int64, _ error) {
	expiryMs, nowMs := p.expiryMs.Load(), p.config.GetBucketTimeMs()
	switch {
	case nowMs == 0:
		return 0, nil
	case expiryMs-nowMs > dateError.Milliseconds():
		return expiryMs, nil
	case bucket.GetPriority(ctx) <= bucket.PriorityRecovery && p.config.HasMapFault():
		// No read can renew the permit, and the last copy of an acknowledged write comes before an erasure.
		return 0, nil
	}
	return 0, bucket.ErrExpired
}

// IsWaived reports whether a flush would now go without an expiry because of a fault of the map. Tasks call it.
func (p *Permits) IsWaived() bool {
	_, err := p.GetExpiry(bucket.WithPriority(context.Background(), bucket.PriorityCheckpoint))
	return err != nil && p.config.HasMapFault()
}

func (p *Permits) getRemainingTime() time.Duration {
	nowMs := p.config.GetBucketTimeMs()
	if nowMs == 0 {
		return p.lifetime
	}
	return time.Duration(max(p.held.expiryMs-nowMs, 0)) * time.Millisecond
}

// NeedsRead reports whether this process must read the map itself, because no peer has renewed its permit.
func (p *Permits) NeedsRead() bool { return p.getRemainingTime() < p.lifetime*2/3 }

// CheckWritable refuses a write whose flush might outlast the permit.
func (p *Permits) CheckWritable() *record.Error {
	if p.getRemainingTime() < p.lifetime/3 {
		return errNoPermit
	}
	return nil
}

// RecordRead follows a read of the map that began at startMs on the bucket's clock, and found mapVersion.
func (p *Permits) RecordRead(startMs int64, mapVersion uint64) {
	p.offerPermit(permit{startMs + p.lifetime.Milliseconds(), mapVersion})
}

// isPlausible rejects an expiry from before the bucket's clock was set back, or from one response with a wrong date.
func (p *Permits) isPlausible(candidate permit) bool {
	return candidate.expiryMs <= p.config.GetBucketTimeMs()+(p.lifetime+2*dateError).Milliseconds()
}

func (p *Permits) offerPermit(candidate permit) {
	switch {
	case !p.isPlausible(candidate):
	case candidate.mapVersion > p.GetMap().Version:
		p.offered = candidate
	case candidate.expiryMs > p.held.expiryMs:
		p.setPermit(candidate)
		p.heldUntil = p.config.GetNow() + p.getRemainingTime()
	}
}

func (p *Permits) setPermit(next permit) {
	p.held = next
	p.expiryMs.Store(next.expiryMs)
}

// HandleFrame processes a wire.FramePermit.
func (p *Permits) HandleFrame(payload []byte) error {
	d := codec.NewDecoder(payload)
	received := permit{expiryMs: int64(d.ReadUvarint()), mapVersion: d.ReadUvarint()}
	if err := d.Finish(); err != nil {
		return err
	}
	p.offerPermit(received)
	return nil
}

// AddPeer follows each new connection, so that a follower has its owner's permit before it gets an entry.
func (p *Permits) AddPeer(peer clustermap.Incarnation) {
	p.sentExpiriesMs[peer] = 0
	p.maybeSendPermit(peer)
}

// RemovePeer follows the end of the last connection to peer.
func (p *Permits) RemovePeer(peer clustermap.Incarnation) { delete(p.sentExpiriesMs, peer) }

// DropExpiredPermit keeps a step back of the bucket's clock from making a permit valid again. After a pause it must
// precede any flush.
func (p *Permits) DropExpiredPermit() {
	if p.config.GetNow() > p.heldUntil+dateError && p.held != (permit{}) {
		p.setPermit(permit{})
		p.offered = permit{}
		for peer := range p.sentExpiriesMs {
			p.sentExpiriesMs[peer] = 0
		}
	}
}

// Tick passes the permit on to the peers whose own may be an eighth of the lifetime older.
func (p *Permits) Tick() {
	if !p.isPlausible(p.held) {
		// A response that was held up has this effect too, so the permit is shortened and not dropped.
		p.setPermit(permit{p.config.GetBucketTimeMs() + p.lifetime.Milliseconds(), p.held.mapVersion})
		for peer, sentMs := range p.sentExpiriesMs {
			p.sentExpiriesMs[peer] = min(sentMs, p.held.expiryMs)
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(p.sentExpiriesMs)) {
		p.maybeSendPermit(peer)
	}
}

func (p *Permits) maybeSendPermit(peer clustermap.Incarnation) {
	if p.GetMap().ClusterVersion >= clusterversion.V5 &&
		p.held.expiryMs-p.sentExpiriesMs[peer] >= p.lifetime.Milliseconds()/8 {
		p.sentExpiriesMs[peer] = p.held.expiryMs
		p.config.Send(peer, wire.FramePermit, p.held.appendTo)
	}
}
