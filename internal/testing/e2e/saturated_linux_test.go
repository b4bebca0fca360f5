package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
	"github.com/wuhollow/qshard/internal/testing/longtest"
)

// pinToTwoCPUs confines the threads of a process to the first two CPUs of this one.
func pinToTwoCPUs(t *testing.T, pid int) {
	var cpus unix.CPUSet
	requireSuccess(t, unix.SchedGetaffinity(0, &cpus))
	for cpu := len(cpus) * 64; cpus.Count() > 2; cpu-- {
		cpus.Clear(cpu)
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	requireSuccess(t, err)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		requireSuccess(t, err)
		_ = unix.SchedSetaffinity(threadID, &cpus) // The thread may have ended.
	}
}

func TestLongRollingKillsOnSaturatedProcessors(t *testing.T) {
	longtest.Require(t)
	cluster := clustertest.Start(t, devcluster.Config{
		NodeCount: 6, ShardCount: 4096, MemoryLimitBytes: 1 << 30, CacheLimitBytes: 200 << 20,
	})
	for _, node := range cluster.Nodes {
		pinToTwoCPUs(t, node.PID)
	}
	var output bytes.Buffer
	load := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "bench", "--json", "--rate", "15000",
		"--duration", "60s", "--endpoint", strings.Join(cluster.GetEndpoints(), ","))
	load.Stdout = &output
	requireSuccess(t, load.Start())
	time.Sleep(22 * time.Second)
	for index := range cluster.Nodes {
		requireSuccess(t, cluster.Signal(index, syscall.SIGKILL))
		_ = cluster.WaitForExit(clustertest.NewContext(t), index) // It reports the signal.
		requireSuccess(t, cluster.Restart(index))
		pinToTwoCPUs(t, cluster.Nodes[index].PID)
		time.Sleep(3 * time.Second)
	}
	exitErr := load.Wait()
	var report struct {
		Acknowledged, Wrong int
		MaxOutageMs         float64 `json:"max_outage_ms"`
	}
	if err := json.Unmarshal(output.Bytes(), &report); err != nil || report.Acknowledged == 0 || report.Wrong > 0 {
		t.Fatalf("bench ended with %v and %s, expected acknowledged writes and no wrong answer", exitErr, &output)
	}
	var err error
	if report.MaxOutageMs > 15_000 {
		err = fmt.Errorf("the outage of %.0f ms exceeds 15 s", report.MaxOutageMs)
	}
	knownbug.ExpectIntermittentFailure(t, "saturated-rolling-kills", "exceeds 15 s", err)
}
