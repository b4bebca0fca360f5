package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func (f *fixture) expectSettings(expected client.Settings) {
	f.t.Helper()
	if actual, err := f.client.GetSettings(clustertest.NewContext(f.t)); !maps.Equal(actual, expected) {
		f.t.Errorf("the settings are %v, %v, expected %v", actual, err, expected)
	}
}

func TestChangedSettingsOutlastPowerCutWithOutdatedFlags(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 4, NodeArguments: []string{"--history-retention=24h"}})
	f.runCommand("", "settings").expectOutput(
		"commit-policy=in-sync\ndeclare-dead-after=0s\nerasure-delay=30m0s\nhistory-retention=24h0m0s\n")
	f.runCommand("", "settings", "history-retention=168h", "commit-policy=quorum").expectSuccess()
	expected := client.Settings{
		"commit-policy": "quorum", "declare-dead-after": "0s",
		"erasure-delay": "30m0s", "history-retention": "168h0m0s",
	}
	f.expectSettings(expected)
	if output := f.runCommand("", "status").expectSuccess(); !strings.Contains(output, expected.String()) ||
		!strings.Contains(output, "commit policy quorum") {
		t.Errorf("the status lacks the new settings: %s", output)
	}

	endFault := f.refusals.BeginFault()
	defer endFault()
	for index := range f.Nodes {
		requireSuccess(t, f.Signal(index, syscall.SIGKILL))
		_ = f.WaitForExit(clustertest.NewContext(t), index)
	}
	runToEnd(t, newCommand(t, append(slices.Clone(f.Nodes[0].Argv), "--history-retention=1h")...)).
		expectFailure("qshard settings history-retention=1h")
	f.Nodes[1].Argv = slices.DeleteFunc(slices.Clone(f.Nodes[1].Argv),
		func(argument string) bool { return strings.HasPrefix(argument, "--history-retention") })
	for index := range f.Nodes {
		requireSuccess(t, f.Restart(index))
	}
	f.waitUntilReady()
	f.expectSettings(expected)
}

func TestSettingsOverHTTP(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3})
	location := f.Nodes[2].HTTPURL + "/v1/settings"
	post := func(body string) (statusCode int, reply string) {
		request, err := http.NewRequestWithContext(clustertest.NewContext(t),
			http.MethodPost, location+"?timeout=1m", strings.NewReader(body))
		requireSuccess(t, err)
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		return readResponse(t, response)
	}
	for _, body := range []string{
		``, `{}`, `[]`, `{"erasure-delay": 5}`, `{"erasure-delay": null}`, `{"erasure-delay": "1h", "shards": "8"}`,
		`{"erasure-delay": "1h", "erasure-delay": "2h"}`,
	} {
		if statusCode, reply := post(body); statusCode != http.StatusBadRequest {
			t.Errorf("the body %s got %d %s, expected 400", body, statusCode, reply)
		}
	}
	if _, reply := getOverHTTP(t, location); !strings.Contains(reply, `"erasure-delay":"30m0s"`) {
		t.Errorf("after refused changes the settings are %s", reply)
	}
	for range 2 {
		statusCode, reply := post(`{"erasure-delay": "1h"}`)
		if statusCode != http.StatusOK || !strings.Contains(reply, `"erasure-delay":"1h0m0s"`) {
			t.Errorf("the change got %d %s", statusCode, reply)
		}
	}
}

func TestRestoreKeepsTheSettingsOfItsGeneration(t *testing.T) {
	config := backupSourceConfig
	config.NodeArguments = []string{"--history-retention=1000h", "--commit-policy=quorum"}
	f := startFixture(t, config)
	expected, err := f.client.ChangeSettings(clustertest.NewContext(t), client.Settings{"erasure-delay": "2h"})
	requireSuccess(t, err)
	backUp := func() {
		f.runCommand("", "backup", "--bucket", f.Bucket.Location, "--bucket-endpoint", f.Bucket.URL,
			"--to", "s3://qshard/backup", "--keep=2").expectSuccess()
	}
	backUp()
	beforeWrongChange := time.Now().UTC().Format(time.RFC3339Nano)
	f.runCommand("", "settings", "history-retention=0").expectSuccess()
	backUp()
	f.runCommand("", "restore", "--from", "s3://qshard/backup", "--from-endpoint", f.Bucket.URL,
		"--to", "s3://qshard/restored", "--at", beforeWrongChange).expectSuccess()
	f.startRestored("s3://qshard/restored").expectSettings(expected)
}

func TestNewClusterHasNewestVersionAndFinalizingIsHarmless(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, RackCount: 3})
	if version := f.getStatus().ClusterVersion; version != int(clusterversion.Newest) {
		t.Errorf("the cluster version is %d, expected %d", version, clusterversion.Newest)
	}
	response, err := http.Post(f.Nodes[0].HTTPURL+"/v1/upgrade/finalize?timeout=1m", "", nil)
	requireSuccess(t, err)
	_, body := readResponse(t, response)
	expected := fmt.Sprintf(`{"cluster_version":%d}`, clusterversion.Newest)
	for _, actual := range []string{body, f.runCommand("", "finalize-upgrade", "--json").expectSuccess()} {
		if strings.Join(strings.Fields(actual), "") != expected {
			t.Errorf("finalizing gave %s, expected %s", actual, expected)
		}
	}
}
