package e2e

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/testing/compressed"
)

// followedConfig checkpoints often, so that a standby begins with a copy and later reads history from tables.
var followedConfig = devcluster.Config{
	NodeCount: 4, RackCount: 4, ShardCount: 4, NodeArguments: []string{"--checkpoint-age=2s", "--erasure-delay=30s"},
}

// startStandby returns a standby whose client allows stale reads.
func (f *fixture) startStandby(config devcluster.Config) *fixture {
	config.NodeArguments = append(f.GetStandbyArguments(), config.NodeArguments...)
	standby := &fixture{Cluster: clustertest.Start(f.t, config), t: f.t}
	var err error
	standby.client, err = client.New(client.Options{Endpoints: standby.GetEndpoints(), AllowStale: true})
	requireSuccess(f.t, err)
	f.t.Cleanup(func() { standby.client.Close() })
	return standby
}

// readAllAccounts returns the text of each account's records, without their revisions.
func readAllAccounts(ctx context.Context, cluster *client.Client) (map[string]string, error) {
	accounts := map[string]string{}
	for account, err := range cluster.Accounts(ctx) {
		if err != nil {
			return nil, err
		}
		var text strings.Builder
		for found, err := range cluster.Export(ctx, account.Name) {
			if err != nil {
				return nil, err
			}
			fmt.Fprintln(&text, found.Collection, found.Key, string(found.Value), found.ExpiresAt.UnixMilli())
		}
		accounts[account.Name] = text.String()
	}
	return accounts, nil
}

func (f *fixture) waitUntilEqual(standby *fixture) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		ctx, cancel := context.WithTimeout(f.t.Context(), 20*time.Second)
		defer cancel()
		expected, sourceErr := readAllAccounts(ctx, f.client)
		actual, err := readAllAccounts(ctx, standby.client)
		if err = errors.Join(sourceErr, err); err == nil && (len(expected) == 0 || !maps.Equal(actual, expected)) {
			err = fmt.Errorf("the standby's %d accounts differ from the source's %d", len(actual), len(expected))
		}
		return err
	})
}

func (f *fixture) waitForStandbyState(state string) (found status.Cluster) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		if found = f.getStatus(); found.Standby.State != state || found.Standby.UnknownShardCount > 0 {
			return fmt.Errorf("the standby is %+v, expected %s", found.Standby, state)
		}
		return nil
	})
	return found
}

// startMixedWrites writes to a few accounts until stop is called. The outcomes do not matter.
func (f *fixture) startMixedWrites() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	for writer := range uint64(4) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(writer, 0)); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				write := client.Write{Account: fmt.Sprint("mixed", random.IntN(40))}
				operation := client.Operation{Collection: "c", Key: fmt.Sprint(random.IntN(20))}
				switch choice := random.IntN(100); {
				case choice == 0:
					write.DeleteAccount = true
				case choice < 15:
					operation.Delete = true
				case choice < 30:
					operation.Key, operation.Add = "counter", &client.Addition{Delta: 1}
				case choice < 35:
					operation.Value, operation.ExpiresIn = []byte("expiring"), time.Hour
				default:
					operation.Value, operation.Append = fmt.Append(nil, random.Uint64()), choice < 40
				}
				if !write.DeleteAccount {
					write.Operations = []client.Operation{operation}
				}
				_, _ = f.client.Write(ctx, write)
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

func (f *fixture) cutPowerAndRestart() {
	for index := range f.Nodes {
		requireSuccess(f.t, f.Signal(index, syscall.SIGKILL))
	}
	for index := range f.Nodes {
		requireSuccess(f.t, f.Restart(index))
	}
	f.waitUntilReady()
}

// findInBucket returns an error that names a file of the stand-in with text.
func findInBucket(directory, text string) error {
	return filepath.WalkDir(filepath.Join(directory, "bucket"), func(path string, entry fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // A directory, or a file that has just been deleted, has none.
		for part := range compressed.Expand(content) {
			if strings.Contains(string(part), text) {
				return fmt.Errorf("%s has %q", path, text)
			}
		}
		return nil
	})
}

func TestStandbyEqualsSourceAfterFaultsOnBothSides(t *testing.T) {
	t.Parallel()
	source := &fixture{Cluster: clustertest.Start(t, followedConfig), t: t}
	source.client = newClient(t, source.GetEndpoints())
	ctx, secret := clustertest.NewContext(t), "<the erased value>"
	_, err := source.client.Put(ctx, "erased", "c", "k", []byte(secret))
	requireSuccess(t, err)
	stopWrites := source.startMixedWrites()
	source.waitForTables()

	config := followedConfig
	config.ShardCount, config.Directory = 2*config.ShardCount, t.TempDir()
	standby := source.startStandby(config)
	standby.waitForStandbyState(status.StandbyFollowing)
	if findInBucket(config.Directory, secret) == nil {
		t.Fatal("the search does not find the value in the standby's bucket")
	}
	for _, side := range []*fixture{source, standby} {
		requireSuccess(t, side.Signal(0, syscall.SIGSTOP))
		side.waitForNode("n0", isDown)
		requireSuccess(t, side.Signal(0, syscall.SIGCONT))
		side.waitUntilReady()
		requireSuccess(t, side.Restart(1))
		side.waitUntilReady()
		side.cutPowerAndRestart()
	}
	_, err = source.client.DeleteAccount(ctx, "erased")
	requireSuccess(t, err)
	stopWrites()

	source.waitUntilEqual(standby)
	clustertest.WaitUntil(t, func() error { return findInBucket(config.Directory, secret) })
	if report := standby.getStatus(); report.Standby.LastSourceLoss.IsZero() ||
		slices.ContainsFunc(report.Problems, func(p status.Problem) bool { return p.Kind == status.KindLossReported }) {
		t.Errorf("expected the source's loss and none of its own in %+v and %+v", report.Standby, report.Problems)
	}
}

func (f *fixture) waitForTables() {
	clustertest.WaitUntil(f.t, func() error {
		for _, node := range f.getStatus().Nodes {
			if node.OwnedShards > 0 && node.StoredBytes == 0 {
				return fmt.Errorf("%s has no table", node.ID)
			}
		}
		return nil
	})
}

func TestStandbyServesOnlyStaleReads(t *testing.T) {
	source := startFixture(t, followedConfig)
	standby, ctx := source.startStandby(followedConfig), clustertest.NewContext(t)
	revision, err := source.client.Put(ctx, "a", "c", "k", []byte("v"))
	requireSuccess(t, err)
	source.waitUntilEqual(standby)

	strict := newClient(t, standby.GetEndpoints())
	_, readErr := strict.Get(ctx, "a", "c", "k")
	_, writeErr := standby.client.Put(ctx, "a", "c", "k", nil)
	_, changesErr := standby.client.ReadChanges(ctx, client.ChangeOptions{})
	for index, err := range []error{readErr, writeErr, changesErr} {
		if !errors.Is(err, client.ErrPermissionDenied) {
			t.Errorf("call %d gave %v, expected permission_denied", index, err)
		}
	}
	account := standby.Nodes[0].HTTPURL + "/v1/accounts/a"
	for path, expectedCode := range map[string]int{
		"/records/c/k":                   http.StatusForbidden,
		"/records/c/k?allow_stale=false": http.StatusForbidden,
		"/records/c/k?allow_stale=true":  http.StatusOK,
		"/records/c/k?allow_stale=maybe": http.StatusBadRequest,
		"/export?allow_stale=true":       http.StatusOK,
		"/export?allow_stale=true&at=" + time.Now().UTC().Format(time.RFC3339): http.StatusForbidden,
		"?allow_stale=true&wait=1s&after=" + string(revision):                  http.StatusForbidden,
	} {
		if code, body := getOverHTTP(t, account+path); code != expectedCode {
			t.Errorf("GET %s gave %d and %s, expected %d", path, code, body, expectedCode)
		}
	}
	standby.runCommand("", "get", "a", "c", "k").expectFailure("allow_stale")
	standby.runCommand("", "get", "a", "c", "k", "--allow-stale").expectOutput("v")
	standby.runCommand("", "put", "a", "c", "k", "w", "--allow-stale").expectFailure("accepts no write")
	source.runCommand("", "get", "a", "c", "k", "--allow-stale").expectOutput("v")
	if text := standby.runCommand("", "status").expectSuccess(); !strings.Contains(text, ": following, lag ") {
		t.Errorf("the status is %s", text)
	}
}

func TestRestoredStandbyFollowsFromItsBackup(t *testing.T) {
	source := startFixture(t, followedConfig)
	stopWrites := source.startMixedWrites()
	source.waitForTables()
	binary, endpoint := source.Nodes[0].Argv[0], source.Bucket.URL
	runToEnd(t, newCommand(t, binary, "backup", "--bucket", source.Bucket.Location, "--bucket-endpoint", endpoint,
		"--to", "s3://qshard/backup", "--to-endpoint", endpoint)).expectSuccess()
	runToEnd(t, newCommand(t, binary, "restore", "--from", "s3://qshard/backup", "--from-endpoint", endpoint,
		"--to", restoredURL, "--to-endpoint", endpoint, "--as-standby")).expectSuccess()

	config := followedConfig
	config.BucketURL, config.BucketEndpoint, config.Environment = restoredURL, endpoint, devcluster.StandInEnvironment
	standby := source.startStandby(config)
	stopWrites()
	source.waitUntilEqual(standby)
	standby.waitForStandbyState(status.StandbyFollowing)

	// The map has taken the endpoints, so a node needs no flag.
	requireSuccess(t, standby.Signal(0, syscall.SIGTERM))
	flagIndex := slices.Index(standby.Nodes[0].Argv, "--standby-of")
	standby.Nodes[0].Argv = slices.Delete(slices.Clone(standby.Nodes[0].Argv), flagIndex, flagIndex+2)
	requireSuccess(t, standby.Restart(0))
	standby.waitUntilReady()
	source.runCommand("", "put", "last", "c", "k", "v").expectSuccess()
	source.waitUntilEqual(standby)
}

func TestStandbyStopsWhenHistoryHasExpired(t *testing.T) {
	config := followedConfig
	config.NodeArguments = []string{"--checkpoint-age=1s", "--history-retention=5s"}
	source := startFixture(t, config)
	standby, ctx := source.startStandby(followedConfig), clustertest.NewContext(t)
	_, err := source.client.Put(ctx, "a", "c", "first", nil)
	requireSuccess(t, err)
	source.waitUntilEqual(standby)
	for index := range standby.Nodes {
		requireSuccess(t, standby.Signal(index, syscall.SIGTERM))
	}
	for index := range standby.Nodes {
		requireSuccess(t, standby.WaitForExit(ctx, index))
	}

	since := time.Now()
	_, err = source.client.Put(ctx, "a", "c", "missed", nil)
	requireSuccess(t, err)
	clustertest.WaitUntil(t, func() error {
		_, err := source.client.ReadChanges(ctx, client.ChangeOptions{Since: since})
		if errors.Is(err, client.ErrCursorExpired) {
			return nil
		}
		return errors.New("the source still has the write in its history")
	})
	source.cutPowerAndRestart() // Its memory could still have the write.
	_, err = source.client.Put(ctx, "a", "c", "later", nil)
	requireSuccess(t, err)
	for index := range standby.Nodes {
		requireSuccess(t, standby.Restart(index))
	}
	report := standby.waitForStandbyState(status.StandbyStopped)
	if report.Health != status.SeverityCritical || !strings.Contains(report.Standby.Failure, "cursor_expired") {
		t.Errorf("the health is %s, and the standby %+v", report.Health, report.Standby)
	}
	standby.runCommand("", "get", "a", "c", "first", "--allow-stale").expectSuccess()
	if _, err := standby.client.Get(ctx, "a", "c", "later"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the write after the gap gave %v, expected not_found", err)
	}
}

func TestStandbyStopsWhenSourceStartsOnEarlierCopy(t *testing.T) {
	t.Parallel()
	ports, err := devcluster.ReservePorts(2*followedConfig.NodeCount + 1)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	config := followedConfig
	config.Directory, config.BasePort, config.NodeArguments = t.TempDir(), ports.First, []string{"--ignore-last-map"}
	bucketDirectory, copyDirectory := filepath.Join(config.Directory, "bucket"), filepath.Join(config.Directory, "copy")
	requireSuccess(t, clustertest.Start(t, config).Stop())
	requireSuccess(t, os.CopyFS(copyDirectory, os.DirFS(bucketDirectory)))

	source := newFixture(t, clustertest.Start(t, config))
	standby := source.startStandby(followedConfig)
	source.runCommand("", "put", "a", "c", "k", "discarded").expectSuccess()
	source.waitUntilEqual(standby)
	requireSuccess(t, source.Stop())
	requireSuccess(t, errors.Join(os.RemoveAll(bucketDirectory), os.Rename(copyDirectory, bucketDirectory)))

	source = newFixture(t, clustertest.Start(t, config))
	for range 10 {
		source.runCommand("", "put", "a", "c", "k", "at a reused index").expectSuccess()
	}
	clustertest.WaitUntil(t, func() error {
		if found := standby.getStatus().Standby; found.StoppedShardCount < config.ShardCount {
			return fmt.Errorf("the standby is %+v", found)
		}
		return nil
	})
	standby.runCommand("", "get", "a", "c", "k", "--allow-stale").expectOutput("discarded")
}

func TestNodeRefusesUnsuitableSource(t *testing.T) {
	source := startFixture(t, followedConfig)
	runNode := func(flags ...string) commandResult {
		return runToEnd(t, newCommand(t, append([]string{
			source.Nodes[0].Argv[0], "node", "--id=other", "--rack=r", "--feed=f", "--cache-dir=none",
			"--listen=127.0.0.1:0", "--http-listen=127.0.0.1:0", "--memory-limit=256MiB",
			"--bucket-endpoint", source.Bucket.URL, "--standby-of", source.Nodes[0].HTTPURL,
		}, flags...)...))
	}
	runNode("--bucket=s3://qshard/standby", "--shards=6").expectFailure("a multiple of its source's 4")
	runNode("--bucket="+source.Bucket.Location, "--shards=4").expectFailure("was not created as a standby")
}

func TestDevStartsStandbyThatAdoptsNewToken(t *testing.T) {
	t.Parallel()
	ports, err := devcluster.ReservePorts(512)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	s := &devSetup{t: t, workingDirectory: t.TempDir(), basePort: ports.First}
	layout := security.Layout{Directory: filepath.Join(s.workingDirectory, "credentials")}
	binary := clustertest.GetBinary(t)
	runToEnd(t, newCommand(t, binary, "credentials", "--dir", layout.Directory)).expectSuccess()
	dev, _ := s.start("--nodes=3", "--credentials-dir=credentials", "--bucket-in-memory",
		"--standby", "--standby-shards=32")
	sourcePort, standbyPort := s.basePort+1, s.basePort+257
	runAt := func(port int, arguments ...string) commandResult {
		return runToEnd(t, newCommand(t, append(append([]string{binary}, arguments...),
			"--endpoint", fmt.Sprint("https://127.0.0.1:", port), "--ca-file", layout.GetCAFile(),
			"--token-file", layout.GetTokenFile(security.RoleWrite))...))
	}
	waitForOutput := func(expected string, arguments ...string) {
		clustertest.WaitUntil(t, func() error {
			if result := runAt(standbyPort, arguments...); !strings.Contains(result.output, expected) {
				return fmt.Errorf("%q printed %q and %q", arguments, result.output, result.errorOutput)
			}
			return nil
		})
	}
	runAt(sourcePort, "put", "a", "c", "k", "first").expectSuccess()
	waitForOutput("first", "get", "a", "c", "k", "--allow-stale")

	requireSuccess(t, layout.RevokeToken("standby"))
	waitForOutput("unauthenticated", "status")
	runAt(sourcePort, "put", "a", "c", "k", "second").expectSuccess()
	requireSuccess(t, devcluster.EnsureStandbyToken(layout.Directory))
	waitForOutput("second", "get", "a", "c", "k", "--allow-stale")
	stopWith(t, dev, syscall.SIGTERM)
}
