// Package bench generates open-loop load and checks every answer.
//
// Requests arrive as a Poisson process that never waits for replies. Each latency is measured from
// the scheduled send time, so a stall in the cluster or in the generator appears in the report, and
// a failed request counts as infinitely slow.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// The protocols that carry the load.
const (
	ProtocolBinary = "binary"
	ProtocolHTTP   = "http"
	// ProtocolHTTPOwner sends each request to the owner of its account.
	ProtocolHTTPOwner = "http-owner"
)

// Defaults for the zero fields of a Config.
const (
	DefaultAccountCount  = 40_000_000
	DefaultListLimit     = 10
	DefaultTimeout       = 20 * time.Second
	DefaultInFlightBytes = 1 << 30
)

const (
	maxRate           = 100e6
	maxDuration       = 30 * 24 * time.Hour
	maxTimeout        = 10 * time.Minute
	maxZipfExponent   = 10
	maxAccountCount   = 1 << 31
	maxGeneratorCount = 256
	// requestOverheadBytes estimates the memory of a pending request, without its value.
	requestOverheadBytes = 512
)

// Config describes one run.
type Config struct {
	Client client.Options
	// Protocol is ProtocolBinary (the default), ProtocolHTTP or ProtocolHTTPOwner.
	Protocol string
	// NoManualPolling lets the Go client do its own I/O, as in most applications.
	NoManualPolling bool

	// Rate is in writes a second. Warmup precedes Duration and is not measured.
	Rate             float64
	Warmup, Duration time.Duration
	// StartAt delays the first request, so that several processes start together.
	StartAt time.Time
	// SpikeRate replaces Rate from SpikeAt for SpikeDuration, or to the end if that is 0.
	SpikeRate              float64
	SpikeAt, SpikeDuration time.Duration
	// HotAccountRate adds writes to one account, which changes every HotAccountPeriod if that is not 0.
	HotAccountRate   float64
	HotAccountPeriod time.Duration

	AccountCount int
	// ZipfExponent skews the choice of accounts. 0 is uniform.
	ZipfExponent float64
	// KeyCount is the number of records that the writes overwrite. With 0 every write has a new key.
	KeyCount   int
	ValueBytes int
	// ReadRatio is reads per write. ListRatio is the share of them that are newest-first lists.
	ReadRatio, ListRatio float64
	ListLimit            int

	// Timeout bounds each request, from its scheduled send time.
	Timeout time.Duration
	// InFlightBytes bounds the memory of pending requests. A request beyond it fails unsent.
	InFlightBytes int64
	// GeneratorCount is the number of sending goroutines, each with its own connections. With 0 it
	// follows from the peak rate.
	GeneratorCount int
	// SendInterval is how long a generator collects requests before it writes them. With 0 it
	// follows from the peak rate.
	SendInterval time.Duration
	// Seed fixes the arrivals and the choice of accounts, but never the keys. 0 is random.
	Seed uint64

	// VerifyAll reads back every acknowledged write instead of a sample.
	VerifyAll bool
	// SkipReadBack leaves the read-back to the caller, through Report.Ledger.
	SkipReadBack bool
	// WatchNode splits the write latency by the role that this node had at the start.
	WatchNode string
	// HottestCount, unless 0, is the number of accounts that GroupOrdinary leaves out.
	HottestCount uint32
	// RecordTimeline keeps the write latency of every TimelineInterval.
	RecordTimeline bool

	// Stop, once closed, ends the load early. Pending requests still complete.
	Stop <-chan struct{}
	// OnProgress is called about once a second.
	OnProgress func(Progress)
	// OnWrite and OnMismatch are called concurrently and must not block.
	OnWrite    func(WriteOutcome)
	OnMismatch func(Mismatch)
}

// WriteOutcome describes a completed write.
type WriteOutcome struct {
	Shard                int
	Scheduled, Completed time.Time
	// Position is the revision of an acknowledged write. Err is set otherwise.
	Position record.Position
	Err      error
	IsHot    bool
	// IsProbe marks the end of an outage that began with a failed write at Scheduled.
	IsProbe bool
}

// Progress is the state of a run so far.
type Progress struct {
	Elapsed                               time.Duration
	Acknowledged, Failed, Wrong, InFlight int64
}

func (c *Config) applyDefaults() {
	c.Protocol = cmp.Or(c.Protocol, ProtocolBinary)
	c.AccountCount = cmp.Or(c.AccountCount, DefaultAccountCount)
	c.ListLimit = cmp.Or(c.ListLimit, DefaultListLimit)
	c.Timeout = cmp.Or(c.Timeout, DefaultTimeout)
	c.InFlightBytes = cmp.Or(c.InFlightBytes, DefaultInFlightBytes)
	// A refusal must be counted, not hidden in the latency of a retry.
	c.Client.FailFastWhenFull = true
	c.Client.MaxPendingBytes = int(c.InFlightBytes)
}

func (c *Config) validate() error {
	if c.Protocol != ProtocolBinary && c.Protocol != ProtocolHTTP && c.Protocol != ProtocolHTTPOwner {
		return fmt.Errorf("protocol is %q, expected %q, %q or %q",
			c.Protocol, ProtocolBinary, ProtocolHTTP, ProtocolHTTPOwner)
	}
	return errors.Join(
		checkRange("rate", c.Rate, 0.001, maxRate),
		checkRange("spike-rate", c.SpikeRate, 0, maxRate),
		checkRange("hot-account-rate", c.HotAccountRate, 0, maxRate),
		checkRange("duration", c.Duration, time.Millisecond, maxDuration),
		checkRange("warmup", c.Warmup, 0, maxDuration),
		checkRange("spike-at", c.SpikeAt, 0, max(c.Duration, 0)),
		checkRange("spike-duration", c.SpikeDuration, 0, maxDuration),
		checkRange("hot-account-period", c.HotAccountPeriod, 0, maxDuration),
		checkRange("timeout", c.Timeout, time.Millisecond, maxTimeout),
		checkRange("accounts", int64(c.AccountCount), 1, maxAccountCount),
		checkRange("keys", int64(c.KeyCount), 0, math.MaxUint32),
		checkRange("zipf", c.ZipfExponent, 0, maxZipfExponent),
		checkRange("value-size", c.ValueBytes, 0, record.MaxValueBytes),
		checkRange("read-ratio", c.ReadRatio, 0, 10_000),
		checkRange("list-ratio", c.ListRatio, 0, 1),
		checkRange("list-limit", c.ListLimit, 1, record.MaxPageLimit),
		checkRange("generators", c.GeneratorCount, 0, maxGeneratorCount),
		checkRange("send-interval", c.SendInterval, 0, time.Second),
		checkRange("in-flight-limit", c.InFlightBytes, 1, 1<<40),
	)
}

// checkRange also rejects NaN.
func checkRange[T cmp.Ordered](name string, value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, lowest, highest)
}
