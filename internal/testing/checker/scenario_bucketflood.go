package checker

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/cli/bench/httpclient"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/sysinfo"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	floodCollection, longKeyCollection = "qshard.flood", "qshard.keys"
	// Each node gets oldAccountsPerNode accounts of oldRecordCount records, which is several times its caches.
	// Three quarters of the accounts flood.
	oldAccountsPerNode, oldRecordCount, oldValueBytes = 4, 1000, 32 << 10
	// A condition needs no value, so the same accounts also get more bytes of keys than the caches hold.
	longKeyCount        = 80_000
	floodCheckpointAge  = 10 * time.Second
	bucketFloodDuration = 16 * time.Second
	floodBallastBytes   = 1 << 30
)

// recordClient is the Go client or the HTTP API.
type recordClient interface {
	Get(ctx context.Context, account, collection, key string) (client.Record, error)
	Write(ctx context.Context, write client.Write) (client.Revision, error)
}

func shrinkCaches(c *Config) {
	reduceLoad(c)
	c.MemoryLimit, c.CacheLimit = cmp.Or(c.MemoryLimit, 512<<20), cmp.Or(c.CacheLimit, 16<<20)
	c.prependArguments(fmt.Sprint("--checkpoint-age=", floodCheckpointAge))
}

// runBucketFlood asks for four times the GETs that the bucket allows, through the client of other calls.
func runBucketFlood(h *harness) {
	const getsPerNode = 92
	// This process receives 80 MB/s of values and opens thousands of connections. Its pauses would count as latency.
	defer bench.ReduceGarbageCollection()()
	defer runtime.KeepAlive(make([]byte, floodBallastBytes))
	sysinfo.GrowDescriptorTable()
	h.WaitUntilSettled()
	h.fillOldAccounts(h.writeLargeValues)
	getRate := float64(getsPerNode * h.config.NodeCount)
	h.ImpairBucket("few GETs", func(s *bucketserver.Settings) { s.GetLimitPerS = getRate })
	overHTTP, err := httpclient.New(h.GetClientOptions())
	h.AbortOnError("create an HTTP client", err)
	if !h.IsRunning() {
		return
	}
	defer overHTTP.Close()
	h.checkBucketFlood("reads over HTTP", overHTTP, 4*getRate, readOldRecord)
	h.checkBucketFlood("reads", h.Client, 4*getRate, readOldRecord)
	h.fillOldAccounts(h.writeLongKeys)
	h.checkBucketFlood("conditions", h.Client, 4*getRate, recreateOldRecord)
	h.CheckMemory("bucket flood")
}

func getOldAccount(index int) string { return fmt.Sprint("old", index) }

func newPut(account string, operation client.Operation) client.Write {
	operation.Collection = floodCollection
	return client.Write{Account: account, Operations: []client.Operation{operation}}
}

// fillOldAccounts calls write for each account, and waits until the records have left the memtables.
func (h *harness) fillOldAccounts(write func(account string) error) {
	var writers errgroup.Group
	for index := range oldAccountsPerNode * h.config.NodeCount {
		writers.Go(func() error { return write(getOldAccount(index)) })
	}
	h.AbortOnError("write old records", writers.Wait())
	h.Sleep(floodCheckpointAge + overloadRecoveryDeadline)
}

func (h *harness) writeLargeValues(account string) (err error) {
	value := make([]byte, oldValueBytes)
	for key := 0; key < oldRecordCount && err == nil; key++ {
		cryptorand.Read(value)
		_, err = h.Client.Write(h.Context, newPut(account, client.Operation{Key: fmt.Sprint(key), Value: value}))
	}
	return err
}

func (h *harness) writeLongKeys(account string) (err error) {
	operations := make([]client.Operation, 100)
	for first := 0; first < longKeyCount && err == nil; first += len(operations) {
		for index := range operations {
			operations[index] = client.Operation{Collection: longKeyCollection, Key: getLongKey(first + index)}
		}
		_, err = h.Client.Write(h.Context, client.Write{Account: account, Operations: operations})
	}
	return err
}

// getLongKey returns a key of the greatest length, which hardly compresses. Keys are ordered by index.
func getLongKey(index int) string {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(index))
	random := make([]byte, record.MaxKeyBytes)
	_, _ = rand.NewChaCha8(seed).Read(random)
	return fmt.Sprintf("%06d%s", index, base64.URLEncoding.EncodeToString(random))[:record.MaxKeyBytes]
}

func readOldRecord(ctx context.Context, c recordClient, account string) error {
	_, err := c.Get(ctx, account, floodCollection, fmt.Sprint(rand.N(oldRecordCount)))
	return err
}

func recreateOldRecord(ctx context.Context, c recordClient, account string) error {
	create := client.Operation{Collection: longKeyCollection, Key: getLongKey(rand.N(longKeyCount)), IfAbsent: true}
	_, err := c.Write(ctx, client.Write{Account: account, Operations: []client.Operation{create}})
	if errors.Is(err, client.ErrConditionFailed) {
		return nil
	}
	return cmp.Or(err, errors.New("an existing record was created again"))
}

func writeAndReadNewRecord(ctx context.Context, c recordClient, account string) error {
	key := fmt.Sprint("new", rand.Uint64())
	if _, err := c.Write(ctx, newPut(account, client.Operation{Key: key, Value: []byte(key)})); err != nil {
		return err
	}
	_, err := c.Get(ctx, account, floodCollection, key)
	return err
}

type recordCall func(ctx context.Context, c recordClient, account string) error

func (h *harness) checkBucketFlood(name string, c recordClient, floodRate float64, floodCall recordCall) {
	const localRate, otherRate = 200, 20
	otherCount := oldAccountsPerNode * h.config.NodeCount / 4
	drawOther := func() string { return getOldAccount(rand.N(otherCount)) }
	drawFlooding := func() string { return getOldAccount(otherCount + rand.N(3*otherCount)) }
	offer := func(call recordCall, drawAccount func() string, rate float64, duration time.Duration) bench.Latency {
		return h.offerCalls(rate, duration, func(ctx context.Context) error { return call(ctx, c, drawAccount()) })
	}
	normal := offer(writeAndReadNewRecord, drawFlooding, localRate, overloadPhaseDuration)
	before := h.GetBucketStats()
	var flood, local, other bench.Latency
	var loads sync.WaitGroup
	loads.Go(func() { flood = offer(floodCall, drawFlooding, floodRate, bucketFloodDuration) })
	loads.Go(func() { local = offer(writeAndReadNewRecord, drawFlooding, localRate, bucketFloodDuration) })
	loads.Go(func() { other = offer(readOldRecord, drawOther, otherRate, bucketFloodDuration) })
	loads.Wait()
	after := h.GetBucketStats()
	h.AddMeasurement(name+": flood", "%d of %d calls served; %d GETs, %d throttled",
		flood.Count-flood.FailedCount, flood.Count, after.Get-before.Get, after.Throttled-before.Throttled)
	if flood.FailedCount == 0 || after.Throttled == before.Throttled {
		h.AbortOnError(name, errors.New("the flood did not exceed the bucket's GET limit"))
	}
	h.checkUnaffected(name+": the same accounts' local calls", local, normal)
	h.AddMeasurement(name+": other accounts' old records", "%d of %d failed; %v", other.FailedCount, other.Count, other)
	if other.FailedCount > 0 {
		h.AddViolation(verdict.Timing, "%s: %d reads within their accounts' share failed", name, other.FailedCount)
	}
}

// offerCalls starts calls at a fixed rate. Those that are pending overloadRecoveryDeadline after the last one fail.
func (h *harness) offerCalls(rate float64, duration time.Duration, call func(context.Context) error) bench.Latency {
	ctx, cancel := context.WithTimeout(h.Context, duration+overloadRecoveryDeadline)
	defer cancel()
	recorder, start := newLatencyRecorder(), time.Now()
	var calls sync.WaitGroup
	for offset := time.Duration(0); offset < duration; offset += time.Duration(float64(time.Second) / rate) {
		h.SleepUntil(start.Add(offset))
		calls.Go(func() {
			sentAt := time.Now()
			err := call(ctx)
			recorder.record(time.Since(sentAt), err)
		})
	}
	calls.Wait()
	return recorder.histogram.Summarize()
}
