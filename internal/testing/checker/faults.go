package checker

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/checker/partition"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

// The stand-in's default limits, which are S3's.
const (
	normalPutLimit = 3500
	normalGetLimit = 5500
)

// abortOnError ends the scenario if err is not nil.
func (h *harness) abortOnError(action string, err error) {
	if err != nil && h.ctx.Err() == nil {
		h.addViolation(Safety, "the scenario cannot continue: %s: %v", action, err)
		h.cancel()
	}
}

func (h *harness) isRunning() bool { return h.ctx.Err() == nil }

// checkBound ignores a step that an abort has skipped or cut short, whose figure would look like a pass.
func (h *harness) checkBound(name string, measured, limit time.Duration) {
	if h.isRunning() {
		h.reporter.checkBound(name, measured, limit)
	}
}

func (h *harness) sleep(duration time.Duration) { h.sleepUntil(time.Now().Add(duration)) }

func (h *harness) sleepUntil(end time.Time) { sleepUntil(h.ctx, end) }

func sleepUntil(ctx context.Context, end time.Time) {
	select {
	case <-time.After(time.Until(end)):
	case <-ctx.Done():
	}
}

func (h *harness) listNodes() []int {
	nodes := make([]int, h.config.NodeCount)
	for index := range nodes {
		nodes[index] = index
	}
	return nodes
}

func (h *harness) getNodeIDs(nodes []int) []string {
	ids := make([]string, len(nodes))
	for index, node := range nodes {
		ids[index] = h.cluster.Nodes[node].ID
	}
	return ids
}

// signalNodes returns the time of the fault. SIGSTOP is also a silent death: peers see no reset,
// and restartNodes later destroys the process's memory.
func (h *harness) signalNodes(signal syscall.Signal, nodes ...int) time.Time {
	if h.isRunning() && len(nodes) > 0 {
		h.logEvent("%s %v", unix.SignalName(signal), h.getNodeIDs(nodes))
		for _, node := range nodes {
			h.abortOnError("send a signal", h.cluster.Signal(node, signal))
		}
	}
	return time.Now()
}

// restartNodes kills the nodes that still run and starts new processes.
func (h *harness) restartNodes(nodes ...int) {
	if !h.isRunning() || len(nodes) == 0 {
		return
	}
	h.logEvent("restart %v", h.getNodeIDs(nodes))
	for _, node := range nodes {
		h.abortOnError("restart a node", h.cluster.Restart(node))
	}
}

// stopGracefully requires that the node hands over and exits with code 0 within 30 s.
func (h *harness) stopGracefully(node int) {
	const stopDeadline = 30 * time.Second
	start := h.signalNodes(syscall.SIGTERM, node)
	ctx, cancel := context.WithTimeout(h.ctx, recoveryTimeout)
	defer cancel()
	h.abortOnError("stop a node", h.cluster.WaitForExit(ctx, node))
	if elapsed := time.Since(start); elapsed > stopDeadline {
		h.addViolation(Timing, "%s took %v to stop, the limit is %v", h.cluster.Nodes[node].ID, roundDuration(elapsed), stopDeadline)
	}
}

// declareDead retries until the map shows each node as dead. A declaration that was only accepted
// is dropped if the node returns first.
func (h *harness) declareDead(nodes ...int) {
	for _, id := range h.getNodeIDs(nodes) {
		h.logEvent("declare %s dead", id)
		h.waitUntil("declare "+id+" dead", func(ctx context.Context) error {
			if _, err := h.client.DeclareDead(ctx, id, false); err != nil {
				return err
			}
			cluster, err := h.client.GetStatus(ctx)
			if slices.ContainsFunc(cluster.Nodes, func(node client.NodeStatus) bool { return node.ID == id && node.State != status.NodeDead }) {
				return errors.New("the map does not show it as dead yet")
			}
			return err
		})
	}
}

// declareDeadWrongly declares paused nodes dead and resumes them after hold. They must then exit.
// Until they do, they may serve staleShards, which is sorted and not nil.
func (h *harness) declareDeadWrongly(hold time.Duration, staleShards []int, nodes ...int) {
	for _, id := range h.getNodeIDs(nodes) {
		h.mayExit.Store(id, true)
	}
	h.declareDead(nodes...)
	h.sleep(hold)
	defer h.losses.staleService.begin(time.Now(), staleShards)()
	h.signalNodes(syscall.SIGCONT, nodes...)
	ctx, cancel := context.WithTimeout(h.ctx, recoveryTimeout)
	defer cancel()
	for _, node := range nodes {
		_ = h.cluster.WaitForExit(ctx, node) // Any exit code will do.
	}
	h.abortOnError("wait for the exit of nodes that were declared dead", ctx.Err())
}

// setCommitPolicy takes effect when the nodes next start.
func (h *harness) setCommitPolicy(policy string) {
	h.config.CommitPolicy = policy
	for _, node := range h.cluster.Nodes {
		for index, argument := range node.Argv {
			if strings.HasPrefix(argument, "--commit-policy=") {
				node.Argv[index] = "--commit-policy=" + policy
			}
		}
	}
}

// cutLinks returns the time of the fault.
func (h *harness) cutLinks(description string, rule partition.Rule) time.Time {
	h.identifyNodes()
	if h.isRunning() {
		h.logEvent("partition: %s", description)
		h.network.SetRule(rule)
	}
	return time.Now()
}

// throttleLinks replaces any earlier bandwidth limit.
func (h *harness) throttleLinks(description string, rule partition.Rule, bytesPerSecond float64) {
	if h.isRunning() {
		h.logEvent("limit each link to %.0f bytes/s: %s", bytesPerSecond, description)
		h.network.SetThrottle(rule, bytesPerSecond)
	}
}

// identifyNodes tells the proxies the incarnation of any node that dials but was never dialed.
func (h *harness) identifyNodes() {
	var greetings sync.WaitGroup
	for index, node := range h.cluster.Nodes {
		greetings.Go(func() {
			if connection, welcome, err := workload.Greet(h.ctx, node.Address, client.Options{}); err == nil {
				h.network.Identify(welcome.Incarnation, index)
				connection.Close()
			}
		})
	}
	greetings.Wait()
}

func (h *harness) healLinksAndBucket() time.Time {
	if h.isRunning() {
		h.logEvent("heal")
	}
	if h.network != nil {
		h.network.SetRule(nil)
		h.network.SetThrottle(nil, 0)
	}
	if h.frames != nil {
		h.frames.SetRule(nil)
	}
	h.configureBucket(h.getNormalBucket())
	return time.Now()
}

func (h *harness) getNormalBucket() bucketserver.Settings {
	return bucketserver.Settings{
		PutLatencyMs: slices.Clone(h.config.BucketLatencyMs[:]), GetLatencyMs: slices.Clone(h.config.BucketLatencyMs[:]),
		PutLimitPerS: normalPutLimit, GetLimitPerS: normalGetLimit, PutLateDelayMs: []float64{1000, 10_000},
	}
}

// impairBucket replaces any earlier bucket fault, and returns the time of this one.
func (h *harness) impairBucket(description string, change func(*bucketserver.Settings)) time.Time {
	if h.isRunning() {
		h.logEvent("bucket: %s", description)
	}
	settings := h.getNormalBucket()
	change(&settings)
	h.configureBucket(settings)
	return time.Now()
}

// cutOffBucket leaves the requests of the given nodes, or of all, unanswered.
func (h *harness) cutOffBucket(nodes ...int) time.Time {
	ids := h.getNodeIDs(nodes)
	description := "no replies"
	if len(nodes) > 0 {
		description += fmt.Sprint(" to ", ids)
	}
	return h.impairBucket(description, func(s *bucketserver.Settings) { s.PutHangRatio, s.GetHangRatio, s.FaultClients = 1, 1, ids })
}

func setSlowPuts(s *bucketserver.Settings)   { s.PutLatencyMs = []float64{2000, 2000} }
func setLowLimits(s *bucketserver.Settings)  { s.PutLimitPerS, s.GetLimitPerS = 300, 500 }
func setAllFailing(s *bucketserver.Settings) { s.PutErrorRatio, s.GetErrorRatio = 1, 1 }

func (h *harness) configureBucket(settings bucketserver.Settings) {
	h.abortOnError("configure the bucket", h.callBucket(http.MethodPost, "/_admin/config", settings, &settings))
}

func (h *harness) countBucketPuts() int64 {
	var stats bucketserver.Stats
	h.abortOnError("get the bucket's counts", h.callBucket(http.MethodGet, "/_admin/stats", nil, &stats))
	return stats.Put
}

func (h *harness) callBucket(method, path string, input, output any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(h.ctx, recoveryTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, h.cluster.Bucket.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(err, fmt.Errorf("%s: %s", response.Status, body))
	}
	return json.Unmarshal(body, output)
}

// corruptCache inverts one byte in every 4 KiB of the node's cache files, and returns their number.
func (h *harness) corruptCache(node int) (fileCount int) {
	const strideBytes = 4096
	err := filepath.WalkDir(h.cluster.Nodes[node].CacheDirectory, func(path string, entry fs.DirEntry, err error) error {
		// The node may evict a file at any time, so files that cannot be opened are skipped.
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil
		}
		defer file.Close()
		fileCount++
		var content [1]byte
		for offset := int64(fileCount * 61 % 256); ; offset += strideBytes {
			if _, err := file.ReadAt(content[:], offset); err != nil {
				return nil
			}
			if _, err := file.WriteAt([]byte{^content[0]}, offset); err != nil {
				return err
			}
		}
	})
	h.abortOnError("corrupt a cache", err)
	h.logEvent("corrupt %d cache files of %s", fileCount, h.cluster.Nodes[node].ID)
	return fileCount
}

// fillDisk makes the node's writes to files fail, as on a full disk, without needing a mount.
func (h *harness) fillDisk(node int) (restore func()) {
	pid := h.cluster.Nodes[node].PID
	var normal unix.Rlimit
	h.logEvent("fill the disk of %s", h.cluster.Nodes[node].ID)
	h.abortOnError("get a file size limit", unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &normal))
	h.abortOnError("set a file size limit", unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: normal.Max}, nil))
	return func() {
		h.abortOnError("restore a file size limit", unix.Prlimit(pid, unix.RLIMIT_FSIZE, &normal, nil))
	}
}

// blockCache puts a read-only file in the place of the cache directory, so that nothing can be
// created there. Permissions alone would not bind a node that runs as root.
func (h *harness) blockCache(node int) (restore func()) {
	directory := h.cluster.Nodes[node].CacheDirectory
	h.logEvent("make the cache of %s unwritable", h.cluster.Nodes[node].ID)
	h.waitUntil("block a cache", func(context.Context) error {
		return errors.Join(os.RemoveAll(directory), os.WriteFile(directory, nil, 0o400))
	})
	return func() { h.abortOnError("unblock a cache", os.RemoveAll(directory)) }
}
