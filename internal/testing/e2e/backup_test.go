package e2e

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/backup"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	backupAccountCount = 16
	restoredURL        = "s3://qshard/restored"
)

var backupSourceConfig = devcluster.Config{NodeCount: 4, RackCount: 4, ShardCount: 8}

// appendLog has the revisions of each account's records, which are written in the order of their keys.
type appendLog [backupAccountCount][]client.Revision

func formatAppendKey(index int) string { return fmt.Sprintf("%06d", index) }

// appendRecords adds count records to every account.
func (f *fixture) appendRecords(log *appendLog, count int) {
	var writers sync.WaitGroup
	defer writers.Wait()
	for account := range log {
		writers.Go(func() {
			for range count {
				key := formatAppendKey(len(log[account]))
				revision, err := f.client.Put(clustertest.NewContext(f.t),
					fmt.Sprint(account), "posts", key, []byte(strings.Repeat(key, 50)))
				log[account] = append(log[account], revision)
				if err != nil {
					f.t.Error(err)
				}
			}
		})
	}
}

// waitForFlush waits until the flush deadline has passed for all earlier writes, and no flush is late.
func (f *fixture) waitForFlush() {
	startTime := time.Now()
	clustertest.WaitUntil(f.t, func() error {
		const maxReportAge = 2 * time.Second
		elapsed := time.Since(startTime)
		for _, node := range f.getStatus().Nodes {
			if node.IsSilent || time.Duration(node.UnflushedAgeMs)*time.Millisecond+maxReportAge >= elapsed {
				return fmt.Errorf("%s may hold an unflushed write from before the call", node.ID)
			}
		}
		return nil
	})
}

// checkPrefixes requires that each account holds a prefix of written that includes flushed.
func (f *fixture) checkPrefixes(flushed, written *appendLog) {
	f.t.Helper()
	for account := range written {
		count := 0
		for record, err := range f.client.Export(clustertest.NewContext(f.t), fmt.Sprint(account)) {
			requireSuccess(f.t, err)
			key := formatAppendKey(count)
			if count == len(written[account]) || record.Key != key ||
				string(record.Value) != strings.Repeat(key, 50) || record.Revision != written[account][count] {
				f.t.Fatalf("record %d of account %d is %+v", count, account, record)
			}
			count++
		}
		if count < len(flushed[account]) {
			f.t.Errorf("account %d has %d records, expected at least %d", account, count, len(flushed[account]))
		}
	}
}

func (f *fixture) openStore(url string) bucket.Store {
	return servertest.OpenStore(f.t, s3store.Config{URL: url, Endpoint: f.Bucket.URL})
}

// startRestored verifies a restored bucket, and starts a cluster on it that must have no problem.
func (f *fixture) startRestored(url string) *fixture {
	f.t.Helper()
	f.runCommand("", "verify", "--bucket", url, "--bucket-endpoint", f.Bucket.URL).expectSuccess()
	// The unused stand-in gives the nodes static credentials.
	cluster := clustertest.Start(f.t, devcluster.Config{
		NodeCount: 3, RackCount: 3, ShardCount: backupSourceConfig.ShardCount,
		NodeArguments: []string{"--bucket", url, "--bucket-endpoint", f.Bucket.URL},
	})
	restored := newFixture(f.t, cluster)
	restored.waitUntilHealthy()
	report := restored.getStatus()
	if report.ClusterID == f.getStatus().ClusterID || len(report.Nodes) != 3 || len(report.LossReports) > 0 {
		f.t.Errorf("the restored cluster is %+v", report)
	}
	return restored
}

func TestBackupUnderLoadAndFaultsRestoresAPrefixWithNewRevisions(t *testing.T) {
	config := backupSourceConfig
	config.NodeArguments = []string{"--checkpoint-age=2s"}
	f := startFixture(t, config)
	var written appendLog
	f.appendRecords(&written, 50)
	f.waitForFlush()
	flushed := written

	var isStopped atomic.Bool
	var load sync.WaitGroup
	load.Go(func() {
		for ticks := time.Tick(20 * time.Millisecond); !isStopped.Load(); <-ticks {
			f.appendRecords(&written, 1)
		}
	})
	stopLoad := func() { isStopped.Store(true); load.Wait() }
	defer stopLoad()
	f.setBucketSettings(
		`{"get_error_ratio": 0.1, "put_error_ratio": 0.1, "put_lost_response_ratio": 0.1, ` +
			`"get_truncated_ratio": 0.1, "get_latency_ms": [20, 200]}`)
	f.signalNode("n1", syscall.SIGKILL)
	for range 2 {
		f.runCommand("", "backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL,
			"--to", "s3://qshard/backup", "--keep=1").expectSuccess()
	}
	restore := []string{"restore", "--from", "s3://qshard/backup", "--from-endpoint", f.Bucket.URL, "--to", restoredURL}
	f.runCommand("", restore...).expectSuccess()
	f.setBucketSettings(
		`{"get_error_ratio": 0, "put_error_ratio": 0, "put_lost_response_ratio": 0, ` +
			`"get_truncated_ratio": 0, "get_latency_ms": [2, 10]}`)
	f.runCommand("", restore...).expectFailure("holds a cluster")
	restored := f.startRestored(restoredURL)
	stopLoad()
	restored.checkPrefixes(&flushed, &written)

	var rewritten appendLog
	restored.appendRecords(&rewritten, 1)
	for account, revisions := range written {
		if rewritten[account][0] <= slices.Max(revisions) {
			t.Errorf("the restored cluster gave revision %s, and the source has reached %s",
				rewritten[account][0], slices.Max(revisions))
		}
	}
	f.checkPrefixes(&written, &written)
}

// hookedStore calls before for each GET and PUT, and fails the request with its error.
type hookedStore struct {
	bucket.Store
	before func(key string) error
}

func (s hookedStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	if err := s.before(key); err != nil {
		return bucket.Object{}, err
	}
	return s.Store.Get(ctx, key, byteRange)
}

func (s hookedStore) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	if err := s.before(key); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, key, data, expectedETag)
}

// fastHeartbeatStore shows a new version of the heartbeat in each GET. With fastRuntime, it saves each of
// hundreds of backups the 2 to 4 s for which it waits for two versions.
type fastHeartbeatStore struct{ bucket.Store }

func (s fastHeartbeatStore) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	object, err := s.Store.Get(ctx, key, byteRange)
	if key == heartbeat.Key {
		object.ETag = rand.Text()
	}
	return object, err
}

type fastRuntime struct{ task.Goroutines }

func (r fastRuntime) Sleep(ctx context.Context, duration time.Duration) error {
	return r.Goroutines.Sleep(ctx, duration/20)
}

// runInterrupted interrupts a transfer after ever more requests to the destination, until one run succeeds.
func runInterrupted(
	t *testing.T, source, destination bucket.Store, run func(context.Context, *backup.Transfer) (backup.Result, error),
) backup.Result {
	for limit := int64(1); ; limit++ {
		ctx, cancel := context.WithCancel(t.Context())
		var requestCount atomic.Int64
		interrupted := hookedStore{destination, func(string) error {
			if requestCount.Add(1) > limit {
				cancel()
			}
			return ctx.Err()
		}}
		result, err := run(ctx, backup.NewTransferWithRuntime(fastHeartbeatStore{source}, interrupted, fastRuntime{}))
		cancel()
		if !errors.Is(err, context.Canceled) {
			requireSuccess(t, err)
			return result
		}
	}
}

func TestGenerationsAreIncrementalAndSurviveInterruptions(t *testing.T) {
	f := startFixture(t, backupSourceConfig)
	f.setBucketSettings(`{"put_latency_ms": [0, 0], "get_latency_ms": [0, 0]}`)
	source, copied := f.openStore(f.Bucket.Location), memstore.New()
	var written appendLog
	var generations []appendLog
	var result backup.Result
	for _, count := range []int{100, 1, 1} {
		f.appendRecords(&written, count)
		f.waitForFlush()
		result = runInterrupted(t, source, copied,
			func(ctx context.Context, transfer *backup.Transfer) (backup.Result, error) {
				return transfer.Backup(ctx, 2)
			})
		generations = append(generations, written)
	}
	objects, err := copied.List(t.Context(), "")
	requireSuccess(t, err)
	var storedBytes int64
	for _, object := range objects {
		storedBytes += object.SizeBytes
	}
	// Each record takes about 360 bytes.
	if limit := int64(backupAccountCount * 102 * 450); storedBytes > limit || len(result.GenerationTimes) != 2 {
		t.Errorf("the backup has %d bytes in %d generations, expected at most %d in 2",
			storedBytes, len(result.GenerationTimes), limit)
	}
	// Without PUTs, no failover or checkpoint can change the source between the next two backups.
	f.setBucketSettings(`{"put_conflict_ratio": 1}`)
	_, err = backup.NewTransfer(source, copied).Backup(t.Context(), 3)
	requireSuccess(t, err)
	unchanged := backup.NewTransfer(source, copied)
	if _, err := unchanged.Backup(t.Context(), 4); err != nil || unchanged.CopiedCount.Load() > 0 {
		t.Errorf("a backup of unchanged data copied %d objects: %v", unchanged.CopiedCount.Load(), err)
	}
	f.setBucketSettings(`{"put_conflict_ratio": 0}`)
	runInterrupted(t, copied, f.openStore(restoredURL),
		func(ctx context.Context, transfer *backup.Transfer) (backup.Result, error) {
			return transfer.Restore(ctx, result.GenerationTimes[0])
		})
	f.startRestored(restoredURL).checkPrefixes(&generations[1], &generations[1])
}

func TestBackupFollowsMergesAndRefusesLostTables(t *testing.T) {
	config := backupSourceConfig
	config.NodeArguments = []string{"--checkpoint-age=1s", "--erasure-delay=4s"}
	f := startFixture(t, config)
	source, copied := f.openStore(f.Bucket.Location), memstore.New()
	_, err := f.client.Put(clustertest.NewContext(t), "deleted", "posts", "1", nil)
	requireSuccess(t, err)
	var written appendLog
	f.appendRecords(&written, 20)
	prefix := fmt.Sprintf("shards/%d/", f.getPlacement("deleted").Shard)
	checkExists := func(key string) error {
		_, err := source.Get(t.Context(), key, bucket.Range{Length: 1})
		return err
	}
	f.waitForFlush()
	clustertest.WaitUntil(t, func() error { return checkExists(prefix + "manifest") })
	runBackup := func(onTable func(key string) error) error {
		_, err := backup.NewTransfer(hookedStore{source, func(key string) error {
			if strings.HasPrefix(key, prefix+"tables/") {
				return onTable(key)
			}
			return nil
		}}, copied).Backup(t.Context(), 1)
		return err
	}
	if err := runBackup(func(string) error { return bucket.ErrNotFound }); !errors.Is(err, client.ErrDataCorrupt) ||
		!strings.Contains(err.Error(), prefix+"tables/") {
		t.Errorf("a backup with a lost table returned %v", err)
	}
	if _, err := backup.NewTransfer(copied, memstore.New()).Restore(t.Context(), time.Time{}); err == nil ||
		!strings.Contains(err.Error(), "skipped 1 of 8 shards") {
		t.Errorf("the restore of a failed backup returned %v", err)
	}

	// The erasure replaces the first table between the backup's GETs of the manifest and of the tables.
	tables, err := source.List(t.Context(), prefix+"tables/")
	requireSuccess(t, err)
	eraseAccount := sync.OnceValue(func() error {
		ctx := clustertest.NewContext(t)
		_, err := f.client.DeleteAccount(ctx, "deleted")
		for err == nil && !slices.ContainsFunc(tables,
			func(table bucket.ObjectInfo) bool { return checkExists(table.Key) != nil }) {
			err = ctx.Err()
		}
		return err
	})
	requireSuccess(t, runBackup(func(string) error { return eraseAccount() }))
	_, err = backup.NewTransfer(copied, f.openStore(restoredURL)).Restore(t.Context(), time.Time{})
	requireSuccess(t, err)
	restored := f.startRestored(restoredURL)
	restored.checkPrefixes(&written, &written)
	if _, err := restored.client.Get(clustertest.NewContext(t),
		"deleted", "posts", "1"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a read of the deleted account returned %v", err)
	}
}

const workerCount = 3

// getWorkerArguments appends endpoint to arguments, which end with the name of its flag.
func getWorkerArguments(arguments []string, endpoint string, part int) []string {
	return slices.Concat(arguments,
		[]string{endpoint, "--json", fmt.Sprint("--part=", part), fmt.Sprint("--part-count=", workerCount)})
}

// killWorker kills the worker of part 0 once it has stored an object whose key contains keyPart.
func (f *fixture) killWorker(arguments []string, keyPart string) {
	target, err := url.Parse(f.Bucket.URL)
	requireSuccess(f.t, err)
	proxy, isStored := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	reportStored := sync.OnceFunc(func() { close(isStored) })
	proxy.ModifyResponse = func(response *http.Response) error {
		request := response.Request
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, keyPart) {
			reportStored()
			<-request.Context().Done()
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	worker := f.newClientCommand(getWorkerArguments(arguments, server.URL, 0)...)
	requireSuccess(f.t, worker.Start())
	go func() {
		select {
		case <-isStored:
			_ = worker.Process.Kill() // The exit code shows a failure.
		case <-f.t.Context().Done():
		}
	}()
	if exitCode := waitForExitCode(f.t, worker); exitCode != -1 {
		f.t.Fatalf("the worker exited with %d before it had stored %s", exitCode, keyPart)
	}
}

type workerReport struct {
	ServerCopiedCount int   `json:"server_copied_objects"`
	TableCount        int   `json:"tables"`
	MissingParts      []int `json:"missing_parts"`
}

// runWorkers runs parts together, and returns the sums of their counts, and the last one's missing parts.
func (f *fixture) runWorkers(arguments []string, parts ...int) (total workerReport) {
	results := make([]commandResult, len(parts))
	var workers sync.WaitGroup
	for index, part := range parts {
		workers.Go(func() { results[index] = f.runCommand("", getWorkerArguments(arguments, f.Bucket.URL, part)...) })
	}
	workers.Wait()
	for _, result := range results {
		var report workerReport
		requireSuccess(f.t, json.Unmarshal([]byte(result.expectSuccess()), &report))
		total.ServerCopiedCount += report.ServerCopiedCount
		total.TableCount, total.MissingParts = total.TableCount+report.TableCount, report.MissingParts
	}
	return total
}

func TestWorkersBackUpVerifyAndRestoreThroughKills(t *testing.T) {
	f := startBackupFixture(t, true)
	const sourceURL = "s3://qshard/source"
	downloadObjects(t, f.source).uploadMissing(t, f.openStore(sourceURL))
	backUp := []string{"backup", "--bucket", sourceURL, "--to", backupURL, "--run-id=a", "--bucket-endpoint"}
	restore := []string{"restore", "--from", backupURL, "--to", restoredURL, "--run-id=b", "--from-endpoint"}
	for _, step := range []struct {
		arguments      []string
		destinationURL string
	}{{backUp, backupURL}, {restore, restoredURL}} {
		f.killWorker(step.arguments, "/shards/")
		report := f.runWorkers(step.arguments, 1, 2)
		if !slices.Contains(report.MissingParts, 0) || report.ServerCopiedCount == 0 {
			t.Fatalf("the report of %s is %+v, expected copies by the server and no part 0", step.arguments[0], report)
		}
		verify := []string{"verify", "--bucket", step.destinationURL, "--bucket-endpoint"}
		f.runCommand("", append(verify, f.Bucket.URL)...).expectFailure(step.destinationURL)
		f.killWorker(step.arguments, "/0-of-")
		if report := f.runWorkers(step.arguments, 0); len(report.MissingParts) > 0 {
			t.Fatalf("the parts %v of %s are missing", report.MissingParts, step.arguments[0])
		}
		var whole workerReport
		output := f.runCommand("", append(verify, f.Bucket.URL, "--json")...).expectSuccess()
		requireSuccess(t, json.Unmarshal([]byte(output), &whole))
		if parts := f.runWorkers(verify, 0, 1, 2); parts.TableCount != whole.TableCount || whole.TableCount == 0 {
			t.Errorf("the parts have verified %d tables, expected %d", parts.TableCount, whole.TableCount)
		}
	}
	f.startRestored(restoredURL).checkPrefixes(&f.written, &f.written)
}
