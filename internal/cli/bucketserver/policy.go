package bucketserver

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// maxThrottleDelay caps the latency of a 503, which does not depend on the speed of storage.
const maxThrottleDelay = 50 * time.Millisecond

type fault uint8

const (
	faultNone fault = iota
	faultThrottle
	faultError
	faultHang
	faultConflict
	faultLostResponse
	faultLateCommit
	faultTruncatedBody
)

// plan is what is injected into one request. It is drawn apart from its execution, so that a
// router can draw it for the whole bucket and an upstream can execute it.
type plan struct {
	delay time.Duration
	fault fault
	// lateDelay is the time from the response to the commit, for faultLateCommit.
	lateDelay time.Duration
	// bytesPerSecond limits the bodies, unless it is 0.
	bytesPerSecond int64
}

const planFormat = "%d_%d_%d_%d"

func (p plan) encode() string {
	return fmt.Sprintf(planFormat, p.delay, p.fault, p.lateDelay, p.bytesPerSecond)
}

func decodePlan(text string) (p plan, err error) {
	_, err = fmt.Sscanf(text, planFormat, &p.delay, &p.fault, &p.lateDelay, &p.bytesPerSecond)
	if err != nil || max(p.delay, p.lateDelay) > maxDelayMs*time.Millisecond {
		return plan{}, newInvalidArgument("%s %q is malformed", planParameter, text)
	}
	return p, nil
}

// policy is an immutable version of the Settings with its rate limiters.
type policy struct {
	Settings
	putLimiter, getLimiter *rate.Limiter
}

// newPolicy keeps the limiters of previous whose limit is unchanged, because a new one starts with
// a full burst.
func newPolicy(settings Settings, previous policy) *policy {
	return &policy{
		Settings:   settings,
		putLimiter: selectLimiter(settings.PutLimitPerS, previous.putLimiter),
		getLimiter: selectLimiter(settings.GetLimitPerS, previous.getLimiter),
	}
}

// selectLimiter returns a limiter whose burst is one second of requests.
func selectLimiter(limitPerSecond float64, previous *rate.Limiter) *rate.Limiter {
	switch {
	case limitPerSecond == 0:
		return rate.NewLimiter(rate.Inf, 0)
	case previous != nil && previous.Limit() == rate.Limit(limitPerSecond):
		return previous
	}
	return rate.NewLimiter(rate.Limit(limitPerSecond), max(1, int(limitPerSecond)))
}

// drawPlan charges one request to the rate limit and draws its latency and fault.
func (p *policy) drawPlan(kind requestKind, header http.Header) plan {
	latency, limiter := p.PutLatencyMs, p.putLimiter
	if kind.isRead() {
		latency, limiter = p.GetLatencyMs, p.getLimiter
	}
	result := plan{
		delay: drawDuration(latency), lateDelay: drawDuration(p.PutLateDelayMs), bytesPerSecond: p.ConnectionBytesPerS,
	}
	if !limiter.Allow() {
		return plan{delay: min(result.delay, maxThrottleDelay), fault: faultThrottle}
	}
	if p.isFaultClient(header) {
		result.fault = p.drawFault(kind, header)
	}
	return result
}

func (p *policy) drawFault(kind requestKind, header http.Header) fault {
	isConditional := header.Get("If-Match") != "" || header.Get("If-None-Match") != ""
	for _, candidate := range []struct {
		isApplicable bool
		ratio        float64
		fault        fault
	}{
		{kind.isRead(), p.GetErrorRatio, faultError},
		{kind.isRead(), p.GetHangRatio, faultHang},
		{kind == kindGet, p.GetTruncatedRatio, faultTruncatedBody},
		{!kind.isRead(), p.PutErrorRatio, faultError},
		{!kind.isRead(), p.PutHangRatio, faultHang},
		{kind == kindPut && isConditional, p.PutConflictRatio, faultConflict},
		{kind == kindPut, p.PutLateRatio, faultLateCommit},
		{!kind.isRead(), p.PutLostResponseRatio, faultLostResponse},
	} {
		if candidate.isApplicable && rand.Float64() < candidate.ratio {
			return candidate.fault
		}
	}
	return faultNone
}

// isFaultClient reports whether the ratios apply to the sender of header.
func (p *policy) isFaultClient(header http.Header) bool {
	return len(p.FaultClients) == 0 || slices.ContainsFunc(p.FaultClients, func(client string) bool {
		return strings.Contains(header.Get("Authorization"), "Credential="+client+"/") ||
			slices.Contains(strings.Fields(header.Get("User-Agent")), "app/"+client)
	})
}

func drawDuration(boundsMs []float64) time.Duration {
	if boundsMs == nil {
		return 0
	}
	return time.Duration((boundsMs[0] + rand.Float64()*(boundsMs[1]-boundsMs[0])) * float64(time.Millisecond))
}
