package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestCursorKeepsFilterAcrossFailoverAndCheckpoints(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeArguments: []string{"--checkpoint-age=1s"}})
	expected, actual, cursorFile := accountLogs{}, accountLogs{}, filepath.Join(t.TempDir(), "cursor")
	writeRound := func(round int) {
		for index := range 90 {
			account, value := fmt.Sprint([]string{"did:a", "did:b"}[index%2], index%10), fmt.Sprint(round, ".", index)
			write := client.Write{Account: account, Operations: []client.Operation{
				{Collection: "drafts", Key: "1", Value: []byte("omitted")},
				{Collection: []string{"posts", "x,y", "post"}[index%3], Key: "1", Value: []byte(value)},
			}}
			revision, err := f.client.Write(clustertest.NewContext(t), write)
			requireSuccess(t, err)
			if index%2 == 0 && index%3 != 2 {
				expected.addWrite(account, revision, value)
			}
		}
	}
	resume := func(arguments ...string) {
		output := f.runCommand("", append([]string{"changes", "--cursor-file", cursorFile}, arguments...)...)
		actual.addLines(t, output.expectSuccess()).expectEqual(t, expected)
	}
	resume("--account-prefix=did:a", "--collection=x,y", "--collection=posts")
	writeRound(0)
	resume()
	f.signalNode(f.getPlacement("did:a0").Owner, syscall.SIGKILL)
	writeRound(1)
	resume("--collection=posts", "--collection=x,y")

	for _, account := range []string{"did:b1", "did:a0"} {
		revision, err := f.client.DeleteAccount(clustertest.NewContext(t), account)
		requireSuccess(t, err)
		if strings.HasPrefix(account, "did:a") {
			expected.addWrite(account, revision, "account_deleted")
		}
	}
	resume()
	f.runCommand("", "changes", "--cursor-file", cursorFile, "--collection=drafts").expectFailure("has the collections")
	f.runCommand("", "changes", "--cursor-file", cursorFile, "--account-prefix=did:").expectFailure("account_prefix")
}

func TestFilterOverHTTPPassesManyOmittedOperations(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	omitted := client.Write{Account: "alice"}
	for index := range 5000 {
		omitted.Operations = append(omitted.Operations, client.Operation{Collection: "likes", Key: fmt.Sprint(index)})
	}
	for range 10 {
		_, err := f.client.Write(clustertest.NewContext(t), omitted)
		requireSuccess(t, err)
	}
	revision, err := f.client.Put(clustertest.NewContext(t), "alice", "posts", "1", nil)
	requireSuccess(t, err)
	_, _, text := f.sendOverHTTP(http.MethodPost, "/v1/changes",
		fmt.Sprintf(`{"since":%q,"collections":["posts"],"account_prefix":"al","wait":"1m"}`, beforeAllWrites))
	var reply struct {
		Changes []struct{ Revision client.Revision }
	}
	requireSuccess(t, json.Unmarshal([]byte(text), &reply))
	if len(reply.Changes) != 1 || reply.Changes[0].Revision != revision {
		t.Errorf("the reply is %.500s, expected only revision %s", text, revision)
	}
	for body, expected := range map[string]int{
		`{"collections":[]}`: 400, `{"collections":[""]}`: 400, `{"collections":"posts"}`: 400,
		`{"account_prefix":"\u0001"}`: 400, `{"collections":["a"` + strings.Repeat(`,"a"`, 64) + `]}`: 413,
	} {
		if statusCode, _, text := f.sendOverHTTP(http.MethodPost, "/v1/changes", body); statusCode != expected {
			t.Errorf("%.100s gave %d and %s, expected %d", body, statusCode, text, expected)
		}
	}
}
