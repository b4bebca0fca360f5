package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/server/security"
)

// devSetup is a working directory and a port range for runs of `qshard dev`.
type devSetup struct {
	t                *testing.T
	workingDirectory string
	basePort         int
}

func newDevSetup(t *testing.T) *devSetup {
	t.Parallel()
	ports, err := devcluster.ReservePorts(256)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	return &devSetup{t: t, workingDirectory: t.TempDir(), basePort: ports.First}
}

func (s *devSetup) newCommand(flags ...string) *exec.Cmd {
	argv := []string{
		clustertest.GetBinary(s.t), "dev", "--shards=16", "--racks=4", "--feeds=2", "--base-port",
		strconv.Itoa(s.basePort),
	}
	for _, flag := range clustertest.FastBucketArguments {
		argv = append(argv, "--bucket-flag="+flag)
	}
	command := newCommand(s.t, append(argv, flags...)...)
	command.Dir = s.workingDirectory
	return command
}

// start returns once dev has printed "ready".
func (s *devSetup) start(flags ...string) (*exec.Cmd, devcluster.Description) {
	t := s.t
	t.Helper()
	command := s.newCommand(append(flags, "--", "--memory-limit=256MiB")...)
	outputFile, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireSuccess(t, err)
	defer outputFile.Close()
	command.Stdout, command.Stderr = outputFile, outputFile
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	clustertest.WaitUntil(t, func() error {
		output, err := os.ReadFile(outputFile.Name())
		if strings.Contains(string(output), "\nqshard: ") {
			t.Fatalf("dev failed:\n%s", output)
		}
		if err == nil && !slices.Contains(strings.Split(string(output), "\n"), "ready") {
			err = fmt.Errorf("dev has printed only %q", output)
		}
		return err
	})
	requireSuccess(t, os.Remove(command.Path)) // As `go run` does.

	content, err := os.ReadFile(filepath.Join(s.workingDirectory, ".qshard", "cluster.json"))
	requireSuccess(t, err)
	var description devcluster.Description
	requireSuccess(t, json.Unmarshal(content, &description))
	return command, description
}

// stopWith sends stopSignal to the command's process group, as a terminal does.
func stopWith(t *testing.T, command *exec.Cmd, stopSignal syscall.Signal) {
	t.Helper()
	requireSuccess(t, syscall.Kill(-command.Process.Pid, stopSignal))
	if exitCode := waitForExitCode(t, command); exitCode != 0 {
		t.Fatalf("%q exited with %d on %v", command.Args, exitCode, stopSignal)
	}
}

// checkPortsClosed returns an error while any process of the cluster listens.
func checkPortsClosed(description devcluster.Description) error {
	for _, endpoint := range append(description.GetEndpoints(), description.Bucket.URL) {
		_, address, _ := strings.Cut(endpoint, "://")
		if connection, err := net.Dial("tcp", address); err == nil {
			return errors.Join(fmt.Errorf("%s still listens", endpoint), connection.Close())
		}
	}
	return nil
}

func TestDevKeepsAllDataAcrossStops(t *testing.T) {
	s := newDevSetup(t)
	// Under nohup a child inherits an ignored SIGHUP. A caught signal is reset to its default.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	ctx := t.Context()
	var keys []string
	for _, stopSignal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP} {
		dev, description := s.start()
		cluster := newClient(t, description.GetEndpoints())
		for _, key := range keys {
			found, err := cluster.Get(clustertest.NewContext(t), key, "c", key)
			if err != nil || string(found.Value) != key {
				t.Fatalf("after a restart, %s reads %q, %v", key, found.Value, err)
			}
		}
		for index := range 20 {
			key := fmt.Sprint(stopSignal, index)
			_, err := cluster.Put(ctx, key, "c", key, []byte(key))
			requireSuccess(t, err)
			keys = append(keys, key)
		}
		requireSuccess(t, syscall.Kill(description.Nodes[3].PID, syscall.SIGSTOP))
		stopWith(t, dev, stopSignal)
		requireSuccess(t, checkPortsClosed(description))
	}
	runToEnd(t, s.newCommand("--shards=8")).expectFailure("16 shards, not 8")
}

func TestDevDescribesRestartableNodes(t *testing.T) {
	s := newDevSetup(t)
	dev, description := s.start()
	bucket := description.Bucket
	if bucket.URL != fmt.Sprint("http://127.0.0.1:", s.basePort) || bucket.Name != "qshard" || bucket.PID == 0 {
		t.Errorf("the bucket is %+v", bucket)
	}
	var layout []string
	for _, node := range description.Nodes {
		layout = append(layout, strings.Join([]string{node.ID, node.Rack, node.Feed, node.HTTPURL, node.Argv[1]}, " "))
	}
	var expected []string
	for index, location := range []string{"r0 f0", "r1 f0", "r2 f1", "r3 f1", "r0 f0", "r1 f0"} {
		expected = append(expected, fmt.Sprintf("n%d %s http://127.0.0.1:%d node", index, location, s.basePort+1+index))
	}
	if !slices.Equal(layout, expected) {
		t.Errorf("the nodes are %q, expected %q", layout, expected)
	}
	runToEnd(t, s.newCommand()).expectFailure("in use by a running cluster")
	runToEnd(t, s.newCommand("--dir=other")).expectFailure(fmt.Sprintf("port %d is not available", s.basePort))

	node := description.Nodes[1]
	requireSuccess(t, syscall.Kill(node.PID, syscall.SIGKILL))
	clustertest.WaitUntil(t, func() error {
		if syscall.Kill(node.PID, 0) == nil {
			return fmt.Errorf("%s still exists", node.ID)
		}
		return nil
	})
	replacement := newCommand(t, node.Argv...)
	replacement.Dir = "/"
	requireSuccess(t, replacement.Start())
	_, err := newClient(t, []string{node.HTTPURL}).Put(clustertest.NewContext(t), "a", "c", "k", nil)
	requireSuccess(t, err)
	stopWith(t, replacement, syscall.SIGTERM)

	requireSuccess(t, dev.Process.Kill())
	clustertest.WaitUntil(t, func() error { return checkPortsClosed(description) })
}

func TestDevReportsNodeThatExitsAtStart(t *testing.T) {
	runToEnd(t, newDevSetup(t).newCommand("--", "--no-such-flag")).expectFailure("unknown flag --no-such-flag")
}

func TestDevWithCredentials(t *testing.T) {
	s := newDevSetup(t)
	layout := security.Layout{Directory: filepath.Join(s.workingDirectory, "credentials")}
	binary := clustertest.GetBinary(t)
	runToEnd(t, newCommand(t, binary, "credentials", "--dir", layout.Directory)).expectSuccess()
	dev, description := s.start("--credentials-dir=credentials", "--bucket-in-memory")
	runWith := func(variable string, arguments ...string) commandResult {
		command := newCommand(t, slices.Concat([]string{binary}, arguments, []string{
			"--endpoint", description.Nodes[0].HTTPURL, "--ca-file", layout.GetCAFile(),
		})...)
		command.Env = append(command.Env, variable)
		return runToEnd(t, command)
	}
	readToken, err := security.ReadTokenFile(layout.GetTokenFile(security.RoleRead))
	requireSuccess(t, err)

	runWith("QSHARD_TOKEN_FILE="+layout.GetTokenFile(security.RoleWrite), "put", "a", "c", "k", "v").expectSuccess()
	runWith("QSHARD_TOKEN="+readToken, "get", "a", "c", "k").expectOutput("v")
	runWith("QSHARD_TOKEN="+readToken, "put", "a", "c", "k", "w").expectFailure("permission_denied")
	runWith("QSHARD_TOKEN=", "get", "a", "c", "k").expectFailure("unauthenticated")
	stopWith(t, dev, syscall.SIGTERM)
}
