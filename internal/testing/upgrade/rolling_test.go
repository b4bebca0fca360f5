package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/testing/longtest"
)

var releaseCommits = map[clusterversion.Version]string{
	clusterversion.V2: "423436e", clusterversion.V3: "bfcf4f5", clusterversion.V4: "b8152a39",
	clusterversion.V5: "82685606",
}

const (
	loadPackage = "internal/testing/upgrade/load"
	// stepDuration lets each mix of releases checkpoint, merge and erase, at the ages that nodeArguments set.
	stepDuration = 6 * time.Second
)

var nodeArguments = []string{"--checkpoint-age=2s", "--erasure-delay=1m"}

// release has the executables that were built from one source tree.
type release struct{ name, binary, load string }

func buildRelease(t *testing.T, name, sourceDirectory string) release {
	outputDirectory := t.TempDir()
	build := exec.Command("go", "build", "-buildvcs=false", "-o", outputDirectory, "./cmd/qshard", "./"+loadPackage)
	build.Dir = sourceDirectory
	output, err := build.CombinedOutput()
	if err != nil {
		t.Fatalf("build the %s release: %v\n%s", name, err, output)
	}
	return release{name, filepath.Join(outputDirectory, "qshard"), filepath.Join(outputDirectory, "load")}
}

// fixture is a cluster that the previous release has created.
type fixture struct {
	*devcluster.Cluster
	t                 *testing.T
	client            *client.Client
	previous, current release
	previousVersion   clusterversion.Version
}

// extractCommit returns a directory with the source of commit, which the git history must have.
func extractCommit(t *testing.T, commit string) string {
	directory := t.TempDir()
	archive := filepath.Join(t.TempDir(), "source.tar")
	for _, command := range []*exec.Cmd{
		exec.Command("git", "-C", "../../..", "archive", "--output", archive, commit),
		exec.Command("tar", "-x", "-f", archive, "-C", directory),
	} {
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	return directory
}

func startFixture(t *testing.T, previousVersion clusterversion.Version) *fixture {
	previousSource := extractCommit(t, releaseCommits[previousVersion])
	loadDirectory := filepath.Join(previousSource, loadPackage)
	requireSuccess(t, os.RemoveAll(loadDirectory))
	requireSuccess(t, os.CopyFS(loadDirectory, os.DirFS("load")))
	f := &fixture{
		t: t, previous: buildRelease(t, "old", previousSource), current: buildRelease(t, "new", "../../.."),
		previousVersion: previousVersion,
	}
	f.Cluster = clustertest.Start(t, devcluster.Config{Binary: f.previous.binary, NodeArguments: nodeArguments})
	var err error
	f.client, err = client.New(client.Options{Endpoints: f.GetEndpoints()})
	requireSuccess(t, err)
	t.Cleanup(func() { f.client.Close() })
	return f
}

func (f *fixture) newCommand(argv ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), argv[0], argv[1:]...)
	command.Env = append(slices.Clone(devcluster.StandInEnvironment),
		"QSHARD_ENDPOINT="+strings.Join(f.GetEndpoints(), ","), "QSHARD_TIMEOUT=1m")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (f *fixture) runCommand(expectedExitCode int, expectedText string, argv ...string) {
	f.t.Helper()
	command := f.newCommand(argv...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedExitCode || !strings.Contains(string(output), expectedText) {
		f.t.Fatalf("%q gave %v, expected exit code %d and %q in:\n%s",
			argv, err, expectedExitCode, expectedText, output)
	}
	f.t.Logf("%s: %.300s", argv[1], bytes.TrimSpace(output))
}

// startLoad runs the checked load with the client of r, until finish is called.
func (f *fixture) startLoad(r release) (finish func()) {
	var output bytes.Buffer
	command := f.newCommand(append([]string{r.load, r.name}, f.GetEndpoints()...)...)
	command.Stdout, command.Stderr = &output, &output
	input, err := command.StdinPipe()
	requireSuccess(f.t, err)
	requireSuccess(f.t, command.Start())
	return func() {
		requireSuccess(f.t, input.Close())
		err := command.Wait()
		f.t.Logf("%s client: %s", r.name, &output)
		if err != nil {
			f.t.Error(err)
		}
	}
}

func (f *fixture) getStatus() status.Cluster {
	f.t.Helper()
	cluster, err := f.client.GetStatus(clustertest.NewContext(f.t))
	requireSuccess(f.t, err)
	return cluster
}

func (f *fixture) findController() int { return f.FindNode(f.getStatus().Controller) }

func (f *fixture) waitUntilReady() {
	f.t.Helper()
	requireSuccess(f.t, f.WaitUntilReady(clustertest.NewContext(f.t)))
}

// replaceNode ends a node with signal, starts it with the binary of r, and waits until the cluster is ready.
func (f *fixture) replaceNode(index int, signal syscall.Signal, r release) {
	f.t.Helper()
	f.t.Logf("%s n%d is %v, and starts the %s release", time.Now().Format(time.TimeOnly), index, signal, r.name)
	requireSuccess(f.t, f.Signal(index, signal))
	err := f.WaitForExit(clustertest.NewContext(f.t), index)
	if signal == syscall.SIGTERM {
		requireSuccess(f.t, err)
	}
	f.Nodes[index].Argv[0] = r.binary
	requireSuccess(f.t, f.Restart(index))
	f.waitUntilReady()
}

// runWhilePaused calls action while a node is paused and its shards have failed over.
func (f *fixture) runWhilePaused(index int, action func()) {
	f.t.Helper()
	f.t.Logf("%s n%d is paused", time.Now().Format(time.TimeOnly), index)
	requireSuccess(f.t, f.Signal(index, syscall.SIGSTOP))
	clustertest.WaitUntil(f.t, func() error {
		if state := f.getStatus().Nodes[index].State; state != status.NodeDown {
			return fmt.Errorf("the paused node is %s", state)
		}
		return nil
	})
	action()
	requireSuccess(f.t, f.Signal(index, syscall.SIGCONT))
	f.waitUntilReady()
}

// runStep lets the load run, and checks what status says of the upgrade.
func (f *fixture) runStep(expectedVersion clusterversion.Version, expectedUpgradedCount int) {
	f.t.Helper()
	time.Sleep(stepDuration)
	cluster := f.getStatus()
	upgraded, _ := cluster.SplitByRelease()
	f.t.Logf("the controller is %s, and the upgraded nodes are %v", cluster.Controller, upgraded)
	hasReminder := slices.ContainsFunc(cluster.Problems, func(problem status.Problem) bool {
		return problem.Kind == status.KindUpgradeUnfinished
	})
	needsReminder := expectedVersion < clusterversion.Newest && expectedUpgradedCount > 0
	if cluster.ClusterVersion != int(expectedVersion) || len(upgraded) != expectedUpgradedCount ||
		hasReminder != needsReminder || len(cluster.LossReports) > 0 || len(cluster.Failures) > 0 {
		f.t.Fatalf("expected version %d, %d upgraded nodes and no loss or failure, but status is %+v",
			expectedVersion, expectedUpgradedCount, cluster)
	}
}

func (f *fixture) verifyBucket(r release, location string) {
	f.t.Helper()
	f.runCommand(0, "", r.binary, "verify", "--bucket", location, "--bucket-endpoint", f.Bucket.URL)
}

// checkBackup adds a generation with the binary of r, and restores it with the current one.
func (f *fixture) checkBackup(r release) {
	f.t.Helper()
	backup, restored := "s3://"+f.Bucket.Name+"/backup", "s3://"+f.Bucket.Name+"/restored-"+r.name
	f.runCommand(0, "", r.binary, "backup",
		"--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL, "--to", backup, "--to-endpoint", f.Bucket.URL)
	f.runCommand(0, "", f.current.binary, "restore",
		"--from", backup, "--from-endpoint", f.Bucket.URL, "--to", restored, "--to-endpoint", f.Bucket.URL)
	f.verifyBucket(f.current, restored)
}

// runCanary upgrades two nodes, makes one of them the controller, and takes them back.
func (f *fixture) runCanary() {
	const canaryCount = 2
	for index := range canaryCount {
		f.replaceNode(index, syscall.SIGTERM, f.current)
	}
	f.runStep(f.previousVersion, canaryCount)
	f.runCommand(1, "not dead: n2", f.current.binary, "finalize-upgrade")
	// The lowest incarnation tends to succeed the controller, so a canary draws a new one in each round.
	for roundIndex := 0; f.findController() >= canaryCount; roundIndex++ {
		f.replaceNode(roundIndex%canaryCount, syscall.SIGTERM, f.current)
		if controller := f.findController(); controller >= canaryCount {
			f.replaceNode(controller, syscall.SIGTERM, f.previous)
		}
	}
	f.replaceNode(canaryCount, syscall.SIGKILL, f.previous)
	f.runStep(f.previousVersion, canaryCount)
	f.runWhilePaused(1, func() { f.runStep(f.previousVersion, canaryCount) })
	f.replaceNode(0, syscall.SIGKILL, f.previous)
	f.replaceNode(1, syscall.SIGTERM, f.previous)
	f.runStep(f.previousVersion, 0)
}

func (f *fixture) upgradeAllNodes() {
	last := len(f.Nodes) - 1
	for index := range last {
		f.replaceNode(index, syscall.SIGTERM, f.current)
	}
	f.runWhilePaused(last, func() {
		f.runCommand(1, "not dead: "+f.Nodes[last].ID, f.current.binary, "finalize-upgrade")
	})
	f.replaceNode(last, syscall.SIGTERM, f.current)
	f.runStep(f.previousVersion, len(f.Nodes))
}

func (f *fixture) finalizeUpgrade() {
	f.runCommand(0, fmt.Sprint("version ", clusterversion.Newest), f.current.binary, "finalize-upgrade")
	f.runStep(clusterversion.Newest, len(f.Nodes))
}

func TestLongRollingUpgrade(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	for version := clusterversion.Oldest; version < clusterversion.Newest; version++ {
		t.Run(releaseCommits[version], func(t *testing.T) {
			t.Parallel()
			checkRollingUpgrade(t, version)
		})
	}
}

func checkRollingUpgrade(t *testing.T, previousVersion clusterversion.Version) {
	f := startFixture(t, previousVersion)
	defer f.startLoad(f.previous)()
	defer f.startLoad(f.current)()
	f.runStep(f.previousVersion, 0)
	f.runCommand(1, "not dead: n0", f.current.binary, "finalize-upgrade")

	f.runCanary()
	f.verifyBucket(f.previous, f.Bucket.Location)
	f.upgradeAllNodes()
	f.verifyBucket(f.previous, f.Bucket.Location)
	f.checkBackup(f.previous)

	f.finalizeUpgrade()
	f.finalizeUpgrade()
	f.runCommand(0, "Shards: ", f.previous.binary, "status")
	f.stopNodes(0)
	f.Nodes[0].Argv[0] = f.previous.binary
	refusal := fmt.Sprintf("format version is %d, but this build reads version %d",
		clusterversion.Newest, f.previousVersion)
	f.runCommand(1, refusal, f.Nodes[0].Argv...)
	f.replaceNode(0, syscall.SIGTERM, f.current)
	f.replaceNode(1, syscall.SIGKILL, f.current)
	f.runStep(clusterversion.Newest, len(f.Nodes))
	f.verifyBucket(f.current, f.Bucket.Location)
	f.checkBackup(f.current)
}
