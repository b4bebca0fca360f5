package e2e

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

// startPair returns a source, and a standby with twice its shards that has its first record.
func startPair(t *testing.T) (source, standby *fixture) {
	t.Parallel()
	source = &fixture{Cluster: clustertest.Start(t, followedConfig), t: t}
	source.client = newClient(t, source.GetEndpoints())
	source.runCommand("", "put", "first", "c", "k", "v").expectSuccess()
	return source, source.startFollowingStandby(2 * followedConfig.ShardCount)
}

func (f *fixture) startFollowingStandby(shardCount int) *fixture {
	config := followedConfig
	config.ShardCount = shardCount
	standby := f.startStandby(config)
	standby.waitForStandbyState(status.StandbyFollowing)
	f.waitUntilEqual(standby)
	return standby
}

func (f *fixture) waitForPrimaryCheck(expectedCode int) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		response, err := http.Get(f.Nodes[0].HTTPURL + "/readyz/node?primary=true")
		if err != nil {
			return err
		}
		if code, body := readResponse(f.t, response); code != expectedCode {
			return fmt.Errorf("the check gave %d and %s, expected %d", code, body, expectedCode)
		}
		return nil
	})
}

func TestApplicationAcrossASwitchoverAndBack(t *testing.T) {
	source, standby := startPair(t)
	ctx, start := clustertest.NewContext(t), time.Now()
	application := newClient(t, slices.Concat(standby.GetEndpoints(), source.GetEndpoints()))
	changes, err := application.ReadChanges(ctx, client.ChangeOptions{})
	requireSuccess(t, err)
	_, err = application.PollGroup(ctx, "search", client.GroupOptions{})
	requireSuccess(t, err)
	deletion, err := application.DeleteAccount(ctx, "first")
	requireSuccess(t, err)
	write := client.Write{Account: "a", ID: client.NewRequestID(), Operations: []client.Operation{
		{Collection: "c", Key: "count", Add: &client.Addition{Delta: 5}}, {Collection: "c", Append: true},
	}}
	first, err := application.Apply(ctx, write)
	requireSuccess(t, err)
	source.waitForPrimaryCheck(http.StatusOK)
	standby.waitForPrimaryCheck(http.StatusServiceUnavailable)

	source.runCommand("", "switchover").expectFailure("is no standby")
	standby.runCommand("", "promote").expectFailure("the source is serving")
	for range 2 {
		output := standby.runCommand("", "switchover").expectSuccess()
		if !strings.Contains(output, "has every write") {
			t.Errorf("the command printed %q", output)
		}
	}

	_, err = application.ReadChanges(ctx, client.ChangeOptions{Cursor: changes.Cursor})
	requireError(t, err, client.ErrCursorExpired)
	_, err = application.PollGroup(ctx, "search", client.GroupOptions{})
	requireError(t, err, client.ErrCursorExpired)
	_, err = application.IsErased(ctx, "first", deletion)
	requireError(t, err, client.ErrNotFound)
	_, err = application.Write(ctx, client.Write{
		Account: "a", IfAccountRevision: first.Revision, Operations: write.Operations,
	})
	requireError(t, err, client.ErrConditionFailed)
	if retried, err := application.Apply(ctx, write); err != nil || !slices.Equal(retried.Results, first.Results) {
		t.Errorf("the retry gave %+v and %v, expected the results of %+v", retried, err, first)
	}
	printed := standby.runCommand("", "changes", "--since", start.UTC().Format(time.RFC3339Nano)).expectSuccess()
	if !strings.Contains(printed, first.Results[1].Key) || !strings.Contains(printed, "account_deleted") {
		t.Errorf("the new primary's changes lack the source's last ones: %s", printed)
	}
	source.runCommand("", "get", "a", "c", "count").expectFailure("stopped permanently")
	source.runCommand("", "put", "a", "c", "count", "0").expectFailure("stopped permanently")
	source.waitForPrimaryCheck(http.StatusServiceUnavailable)
	standby.waitForPrimaryCheck(http.StatusOK)
	standby.checkNoLossReport()
	for side, expected := range map[*fixture]string{source: "No longer the primary", standby: "is the primary"} {
		if text := side.runCommand("", "status").expectSuccess(); !strings.Contains(text, expected) {
			t.Errorf("the status is %s, expected %q", text, expected)
		}
	}

	next := standby.startFollowingStandby(2 * followedConfig.ShardCount)
	next.runCommand("", "switchover").expectSuccess()
	next.runCommand("", "add", "a", "c", "count", "1").expectOutput("6\n")
	standby.runCommand("", "switchover").expectFailure("has since stopped")
}

func TestBenchWithBothClustersEndpointsOutlastsASwitchover(t *testing.T) {
	source, standby := startPair(t)
	var output strings.Builder
	bench := source.newClientCommand("bench", "--rate=200", "--duration=8s", "--read-ratio=1", "--verify-all",
		"--endpoint", strings.Join(slices.Concat(source.GetEndpoints(), standby.GetEndpoints()), ","))
	bench.Stdout, bench.Stderr = &output, &output
	requireSuccess(t, bench.Start())
	clustertest.WaitUntil(t, func() error {
		page, err := source.client.ListAccounts(t.Context(), 0, "")
		if err == nil && len(page.Accounts) < 20 {
			err = fmt.Errorf("the source has %d accounts", len(page.Accounts))
		}
		return err
	})
	standby.runCommand("", "switchover").expectSuccess()
	if exitCode := waitForExitCode(t, bench); exitCode != 0 {
		t.Errorf("the benchmark exited with %d: %s", exitCode, output.String())
	}
}

func TestRestoreOfAStoppedClusterServes(t *testing.T) {
	source, standby := startPair(t)
	standby.runCommand("", "switchover").expectSuccess()
	binary, endpoint := source.Nodes[0].Argv[0], source.Bucket.URL
	runToEnd(t, newCommand(t, binary, "backup", "--bucket", source.Bucket.Location, "--bucket-endpoint", endpoint,
		"--to", "s3://qshard/backup", "--to-endpoint", endpoint)).expectSuccess()
	runToEnd(t, newCommand(t, binary, "restore", "--from", "s3://qshard/backup", "--from-endpoint", endpoint,
		"--to", restoredURL, "--to-endpoint", endpoint)).expectSuccess()
	config := followedConfig
	config.BucketURL, config.BucketEndpoint, config.Environment = restoredURL, endpoint, devcluster.StandInEnvironment
	restored := &fixture{Cluster: clustertest.Start(t, config), t: t}
	restored.runCommand("", "get", "first", "c", "k").expectOutput("v")
	restored.runCommand("", "put", "first", "c", "k", "w").expectSuccess()
}

func TestPromotionLosesOnlyTheShardsThatCannotHandOver(t *testing.T) {
	source, standby := startPair(t)
	requireSuccess(t, syscall.Kill(source.Bucket.PID, syscall.SIGSTOP))
	owner := source.getPlacement("first").Owner
	requireSuccess(t, source.Signal(source.FindNode(owner), syscall.SIGKILL))
	clustertest.WaitUntil(t, func() error {
		if counts := source.getStatus().Shards; counts.Serving == counts.Total || counts.Serving == 0 {
			return fmt.Errorf("the source's shards are %+v", counts)
		}
		return nil
	})
	standby.runCommand("", "switchover", "--force").expectFailure("the source does not serve shard")
	standby.runCommand("", "promote").expectSuccess()
	if count := len(standby.getStatus().LossReports); count == 0 || count >= 2*followedConfig.ShardCount ||
		len(standby.getPlacement("first").LossReports) != 1 {
		t.Errorf("%d shards have a loss report, expected those that followed %s", count, owner)
	}
	standby.runCommand("", "get", "first", "c", "k").expectOutput("v")
	standby.runCommand("", "put", "first", "c", "k", "w").expectSuccess()
}

func TestPromotionStopsASourceThatRefusesPulls(t *testing.T) {
	source, standby := startPair(t)
	source.runCommand("", "settings", "history-retention=0").expectSuccess()
	standby.waitForStandbyState(status.StandbyStopped)
	standby.runCommand("", "promote", "--force").expectSuccess()
	source.runCommand("", "put", "first", "c", "k", "w").expectFailure("has stopped permanently")
}

func TestForcedPromotionIsRefusedWhileTheSourcesNodesAreStarting(t *testing.T) {
	source, standby := startPair(t)
	requireSuccess(t, syscall.Kill(source.Bucket.PID, syscall.SIGSTOP))
	// First one node still runs, and can answer the standby.
	for _, indexes := range [][]int{{1, 2, 3}, {0}} {
		for _, index := range indexes {
			requireSuccess(t, source.Signal(index, syscall.SIGKILL))
			requireSuccess(t, source.Restart(index))
			source.waitForReply(source.Nodes[index].ID, "/readyz", http.StatusServiceUnavailable, "is starting")
		}
		standby.runCommand("", "promote", "--force").expectFailure("cannot take the stop")
	}
	for index := range source.Nodes {
		requireSuccess(t, source.Signal(index, syscall.SIGKILL))
		_ = source.WaitForExit(clustertest.NewContext(t), index) // It reports the signal.
	}
	standby.runCommand("", "promote", "--force").expectSuccess()
}

func TestSecondStandbyStopsAfterASwitchoverToTheFirst(t *testing.T) {
	source, first := startPair(t)
	second := source.startFollowingStandby(followedConfig.ShardCount)
	source.runCommand("", "put", "first", "c", "k", "last").expectSuccess()
	first.runCommand("", "switchover").expectSuccess()
	clustertest.WaitUntil(t, func() error {
		if standby := second.getStatus().Standby; standby.StoppedShardCount != followedConfig.ShardCount {
			return fmt.Errorf("the second standby is %+v, expected only stopped shards", standby)
		}
		return nil
	})
	second.runCommand("", "get", "first", "c", "k", "--allow-stale").expectOutput("last")
	second.runCommand("", "promote").expectFailure("nothing was changed: the source has stopped for another standby")
}

func TestCursorOfAccountsExpiresAtASwitchoverIntoMoreShards(t *testing.T) {
	source, standby := startPair(t)
	source.writeToAccounts(4)
	const path = "/v1/accounts?timeout=1m&limit=1&cursor="
	readCursor := func(f *fixture) string {
		var page struct {
			Cursor string `json:"cursor"`
		}
		requireSuccess(t, json.Unmarshal([]byte(f.expectReply(http.MethodGet, path, "", "^200")), &page))
		return page.Cursor
	}
	cursor := readCursor(source)
	standby.switchOverWhenReady()
	standby.waitForPrimaryCheck(http.StatusOK)
	standby.writeToAccounts(4)
	standby.expectReply(http.MethodGet, path+cursor, "", "cursor_expired.*list them again")
	standby.expectReply(http.MethodGet, path+readCursor(standby), "", "^200")
}

func TestRollbackEndsAtASwitchoverIntoMoreShards(t *testing.T) {
	source, standby := startPair(t)
	ctx := clustertest.NewContext(t)
	application := newClient(t, slices.Concat(source.GetEndpoints(), standby.GetEndpoints()))
	putAll := func(writer *client.Client, value string) {
		for index := range 16 {
			_, err := writer.Put(ctx, fmt.Sprint("a", index), "c", "k", []byte(value))
			requireSuccess(t, err)
		}
	}
	putAll(application, "old")
	time.Sleep(50 * time.Millisecond)
	at := time.Now()
	time.Sleep(50 * time.Millisecond)
	putAll(application, "bad")
	rollback, err := application.BeginRollback(ctx, client.RollbackOptions{At: at})
	requireSuccess(t, err)
	for index := range 15 {
		_, err := rollback.Apply(ctx, fmt.Sprint("a", index))
		requireSuccess(t, err)
	}
	state, err := client.Gateway{Client: application}.EncodeFirstState(rollback, "a15")
	requireSuccess(t, err)

	standby.runCommand("", "switchover").expectSuccess()
	putAll(standby.client, "new")
	// A client repeats an unanswered step on whichever cluster it has moved to.
	response, err := http.Post(standby.Nodes[0].HTTPURL+"/v1/accounts/a15/rollback/step", "", bytes.NewReader(state))
	requireSuccess(t, err)
	if _, body := readResponse(t, response); !strings.Contains(body, "cursor_expired") {
		t.Errorf("the new primary has answered a step of the source's rollback with %s", body)
	}
	if result, err := rollback.Apply(ctx, "a15"); err == nil {
		t.Errorf("the rollback went on, with %+v", result)
	}
	standby.runCommand("", "get", "a15", "c", "k").expectOutput("new")
	putAll(application, "new")
	requireError(t, rollback.CheckLosses(ctx), client.ErrOutcomeUnknown)
}

// startStandbyWithFutureHorizon returns a standby that refuses the request IDs of the next minute.
func startStandbyWithFutureHorizon(t *testing.T) *fixture {
	source := startFixture(t, followedConfig)
	// The ID is that of a client whose clock is ahead. The standby copies the write from a table, without its ID.
	id := client.NewRequestID()
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(time.Now().Add(59*time.Second).UnixMilli()))[2:])
	_, err := source.client.Write(clustertest.NewContext(t), client.Write{
		Account: "a", ID: id, Operations: []client.Operation{{Collection: "c", Key: "k"}},
	})
	requireSuccess(t, err)
	clustertest.WaitUntil(t, func() error {
		if !slices.ContainsFunc(source.getStatus().Nodes, func(node status.Node) bool { return node.StoredBytes > 0 }) {
			return errors.New("the source has no table")
		}
		return nil
	})
	return source.startFollowingStandby(followedConfig.ShardCount)
}

func TestSwitchoverIsRefusedWhileNewRequestIDsWouldBe(t *testing.T) {
	standby := startStandbyWithFutureHorizon(t)
	standby.runCommand("", "switchover").expectFailure("nothing was changed: the standby would refuse new writes")
}

func TestPromotedStandbyAcceptsWritesAfterAFastClock(t *testing.T) {
	standby := startStandbyWithFutureHorizon(t)
	standby.runCommand("", "promote", "--force").expectSuccess()
	ctx := clustertest.NewContext(t)
	_, err := standby.client.Put(ctx, "a", "c", "k", nil)
	requireSuccess(t, err)
	standby.expectReply(http.MethodPut, "/v1/accounts/a/records/c/k?timeout=1m", "v", "^200")
	_, err = standby.client.Write(ctx, client.Write{
		Account: "a", ID: client.NewRequestID(), Operations: []client.Operation{{Collection: "c", Key: "k"}},
	})
	knownbug.ExpectIntermittentFailure(t, "promotion-refuses-new-requests", "request_expired", err)
}

func TestSwitchoverNeedsForceIfTheSourceHasLostItsMap(t *testing.T) {
	source, standby := startPair(t)
	requireSuccess(t, source.openStoreAt(source.Bucket.URL).Delete(clustertest.NewContext(t), []string{clustermap.Key}))
	clustertest.WaitUntil(t, func() error {
		if problems := fmt.Sprint(source.getStatus().Problems); !strings.Contains(problems, "until it is restored") {
			return fmt.Errorf("the problems are %s, expected the missing map", problems)
		}
		return nil
	})
	standby.runCommand("", "switchover").expectFailure("nothing was changed: the source's bucket")
	standby.runCommand("", "switchover", "--force").expectSuccess()
	standby.checkNoLossReport()
}

func TestSwitchoverNamesALossOfTheSource(t *testing.T) {
	source, standby := startPair(t)
	since := formatTime(time.Now())
	source.cutPowerAndRestart()
	source.waitUntilEqual(standby)
	if output := standby.runCommand("", "switchover").expectSuccess(); !strings.Contains(output, "reported a loss") {
		t.Errorf("the command printed %q", output)
	}
	standby.runCommand("", "put", "first", "c", "k", "later").expectSuccess()
	output := standby.runCommand("", "changes", "--since", since).expectSuccess()
	if !strings.Contains(output, `"loss"`) || !strings.Contains(output, "later") {
		t.Errorf("the changes since before the loss are %q, expected losses and the write", output)
	}
}

// sendForcedStop sends a promotion's request with the standby's token, without the check that precedes it.
func sendForcedStop(t *testing.T, endpoint string, layout security.Layout) error {
	t.Helper()
	tlsConfig, err := security.LoadClientTLS(layout.GetCAFile())
	requireSuccess(t, err)
	token, err := security.ReadTokenFile(layout.GetNamedTokenFile("standby"))
	requireSuccess(t, err)
	source, err := client.New(client.Options{Endpoints: []string{endpoint}, TLS: tlsConfig, Token: token})
	requireSuccess(t, err)
	defer source.Close()
	ctx, link := clustertest.NewContext(t), client.SourceLink{Client: source}
	routes, err := link.FetchRoutes(ctx)
	requireSuccess(t, err)
	_, err = link.Pull(ctx, routes.Nodes[0].Address, &pull.Request{
		SourceID: source.GetClusterID(), StandbyID: "standby", Handover: record.HandoverPromotion,
	})
	return err
}

func TestOnlyATokenWithTheStopVerbStopsTheSource(t *testing.T) {
	t.Parallel()
	ports, err := devcluster.ReservePorts(512)
	requireSuccess(t, err)
	t.Cleanup(ports.Release)
	s := &devSetup{t: t, workingDirectory: t.TempDir(), basePort: ports.First}
	layout := security.Layout{Directory: filepath.Join(s.workingDirectory, "credentials")}
	binary := clustertest.GetBinary(t)
	runToEnd(t, newCommand(t, binary, "credentials", "--dir", layout.Directory)).expectSuccess()
	token := security.TokenDefinition{Name: "standby", Verbs: []string{"read", "changes"}}
	requireSuccess(t, layout.CreateToken(&token))
	dev, _ := s.start("--nodes=3", "--credentials-dir=credentials", "--bucket-in-memory", "--standby")
	sourcePort, standbyPort := s.basePort+1, s.basePort+257
	runAt := func(port int, role security.Role, arguments ...string) commandResult {
		return runToEnd(t, newCommand(t, append(append([]string{binary}, arguments...),
			"--endpoint", fmt.Sprint("https://127.0.0.1:", port), "--ca-file", layout.GetCAFile(),
			"--token-file", layout.GetTokenFile(role))...))
	}
	clustertest.WaitUntil(t, func() error {
		if result := runAt(standbyPort, security.RoleAdmin, "switchover"); !strings.Contains(result.errorOutput,
			"lacks the stop permission") {
			return fmt.Errorf("the switchover printed %q and %q", result.output, result.errorOutput)
		}
		return nil
	})
	runAt(standbyPort, security.RoleAdmin, "promote").expectFailure("nothing was changed: the source runs")
	runAt(standbyPort, security.RoleWrite, "promote", "--force").expectFailure("lacks the admin permission")
	runAt(standbyPort, security.RoleAdmin, "promote", "--force").expectFailure("nothing was changed: the source runs")
	requireError(t, sendForcedStop(t, fmt.Sprint("https://127.0.0.1:", sourcePort), layout), client.ErrPermissionDenied)
	runAt(sourcePort, security.RoleWrite, "put", "a", "c", "k", "v").expectSuccess()
	stopWith(t, dev, syscall.SIGTERM)
}
