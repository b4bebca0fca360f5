package checker

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench"
	"github.com/wuhollow/qshard/internal/cli/bench/httpclient"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

const (
	floodCollection = "qshard.flood"
	// Each node gets oldAccountsPerNode accounts of oldRecordCount records, which is several times its caches.
	// Three quarters of the accounts flood.
	oldAccountsPerNode, oldRecordCount, oldValueBytes = 4, 1000, 32 << 10
	floodCheckpointAge                                = 10 * time.Second
	bucketFloodDuration                               = 16 * time.Second
)

// recordClient is the Go client or the HTTP API.
type recordClient interface {
	Get(ctx context.Context, account, collection, key string) (client.Record, error)
	Write(ctx context.Context, write client.Write) (client.Revision, error)
}

func shrinkCaches(c *Config) {
	lightenLoad(c)
	c.MemoryLimit, c.CacheLimit = cmp.Or(c.MemoryLimit, 512<<20), cmp.Or(c.CacheLimit, 16<<20)
	c.prependArguments(fmt.Sprint("--checkpoint-age=", floodCheckpointAge))
}

// runBucketFlood asks for four times the GETs that the bucket allows, through the client of other calls.
func runBucketFlood(h *harness) {
	const getsPerNode = 92
	h.WaitUntilSettled()
	h.AbortOnError("write old records", h.writeOldRecords())
	h.Sleep(floodCheckpointAge + overloadRecoveryDeadline)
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
	h.checkBucketFlood("conditions", h.Client, 4*getRate, recreateOldRecord)
	h.CheckMemory("bucket flood")
}

func getOldAccount(index int) string { return fmt.Sprint("old", index) }

func newPut(account string, operation client.Operation) client.Write {
	operation.Collection = floodCollection
	return client.Write{Account: account, Operations: []client.Operation{operation}}
}

func (h *harness) writeOldRecords() error {
	var writers errgroup.Group
	for account := range oldAccountsPerNode * h.config.NodeCount {
		writers.Go(func() (err error) {
			value := make([]byte, oldValueBytes)
			for key := 0; key < oldRecordCount && err == nil; key++ {
				cryptorand.Read(value)
				put := newPut(getOldAccount(account), client.Operation{Key: fmt.Sprint(key), Value: value})
				_, err = h.Client.Write(h.Context, put)
			}
			return err
		})
	}
	return writers.Wait()
}

func readOldRecord(ctx context.Context, c recordClient, account string) error {
	_, err := c.Get(ctx, account, floodCollection, fmt.Sprint(rand.N(oldRecordCount)))
	return err
}

func recreateOldRecord(ctx context.Context, c recordClient, account string) error {
	_, err := c.Write(ctx, newPut(account, client.Operation{Key: fmt.Sprint(rand.N(oldRecordCount)), IfAbsent: true}))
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
	var flood, local, other bench.Latency
	var loads sync.WaitGroup
	loads.Go(func() { flood = offer(floodCall, drawFlooding, floodRate, bucketFloodDuration) })
	loads.Go(func() { local = offer(writeAndReadNewRecord, drawFlooding, localRate, bucketFloodDuration) })
	loads.Go(func() { other = offer(readOldRecord, drawOther, otherRate, bucketFloodDuration) })
	loads.Wait()
	h.AddFigure(name+": flood", "%d of %d calls served", flood.Count-flood.FailedCount, flood.Count)
	h.checkUnaffected(name+": the same accounts' local calls", local, normal)
	h.AddFigure(name+": other accounts' old records", "%d of %d failed; %v", other.FailedCount, other.Count, other)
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
