package security_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func expectDenial(t *testing.T, subject string, err error, isDenied bool) {
	t.Helper()
	if errors.Is(err, client.ErrPermissionDenied) != isDenied || err != nil && !isDenied {
		t.Errorf("%s gave %v; expected a denial: %t", subject, err, isDenied)
	}
}

func TestStreamAndGroupsStayWithinScope(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	c.createTokens(t, map[string]string{
		"app": "--accounts did: --collections likes,posts --allow changes", "reader": "--accounts did: --allow read",
	})
	unscoped, app := c.newClient(t, "write"), c.newClient(t, "app")
	since := time.Now().Add(-time.Hour)
	requireNoError(t, getError(unscoped.Write(ctx, client.Write{Account: "did:a", Operations: []client.Operation{
		{Collection: "likes", Key: "1"}, {Collection: "secrets", Key: "1"},
	}})))
	for index, test := range []struct {
		prefix      string
		collections []string
		isDenied    bool
	}{
		{"", nil, true}, {"did:", nil, true}, {"", []string{"likes"}, true}, {"di", []string{"likes"}, true},
		{"did:", []string{"likes", "secrets"}, true}, {"did:", []string{"likes"}, false},
		{"did:a", []string{"posts", "likes"}, false},
	} {
		subject, group := fmt.Sprint("the filter ", test), fmt.Sprint("g", index)
		options := client.ChangeOptions{Since: since, AccountPrefix: test.prefix, Collections: test.collections}
		_, err := app.ReadChanges(ctx, options)
		expectDenial(t, subject, err, test.isDenied)

		options.Since = time.Time{}
		page, err := unscoped.ReadChanges(ctx, options)
		requireNoError(t, err)
		expectDenial(t, subject+" in a cursor",
			getError(app.ReadChanges(ctx, client.ChangeOptions{Cursor: page.Cursor})),
			test.isDenied)
		statusCode, body := c.sendRequest(t, "app", http.MethodPost, "/v1/changes",
			fmt.Sprintf(`{"cursor":%q}`, page.Cursor))
		if (statusCode == http.StatusForbidden) != test.isDenied || statusCode != http.StatusOK && !test.isDenied {
			t.Errorf("%s over HTTP gave %d, %.200s", subject, statusCode, body)
		}

		groupOptions := client.GroupOptions{
			Since: since, AccountPrefix: test.prefix, Collections: test.collections, PartitionCount: 1,
		}
		expectDenial(t, subject+" in a new group", getError(app.PollGroup(ctx, "new"+group, groupOptions)),
			test.isDenied)
		groupOptions.Wait = time.Minute
		leased, err := unscoped.PollGroup(ctx, group, groupOptions)
		requireNoError(t, err)
		expectDenial(t, subject+" in a busy group", getError(app.PollGroup(ctx, group, client.GroupOptions{})),
			test.isDenied)
		expectDenial(t, subject+" in a commit", app.CommitGroup(ctx, group, leased.Lease), test.isDenied)
		expectDenial(t, subject+" in a free group", getError(app.PollGroup(ctx, group, client.GroupOptions{})),
			test.isDenied)
		expectDenial(t, subject+" in a description", getError(app.GetGroup(ctx, group)), test.isDenied)
		expectDenial(t, subject+" in a restart", app.RestartGroup(ctx, group), test.isDenied)
		expectDenial(t, subject+" in a deletion", app.DeleteGroup(ctx, group), test.isDenied)
	}
	reader := c.newClient(t, "reader")
	expectDenial(t, "a reader's stream",
		getError(reader.ReadChanges(ctx, client.ChangeOptions{Since: since, AccountPrefix: "did:"})), true)
	page, err := reader.ReadChanges(ctx, client.ChangeOptions{Since: since, LossesOnly: true})
	if err != nil || len(page.Changes) > 0 {
		t.Errorf("a reader's losses are %v with the error %v, expected none", page.Changes, err)
	}
}

func TestRollbackAndBackfillNeedTheirVerbsAndLogTheToken(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	c.createTokens(t, map[string]string{
		"operator": "--accounts did: --allow rollback", "writer": "--accounts did: --allow read,write",
		"reader": "--accounts did: --allow read", "other": "--accounts other --allow rollback,delete-account",
		"partial": "--collections c --allow read,write", "eraser": "--allow read,write,delete-account",
	})
	unscoped := c.newClient(t, "write")
	at := time.Now()
	for _, account := range []string{"did:binary", "did:http"} {
		requireNoError(t, getError(unscoped.Put(ctx, account, "c", "k", nil)))
	}
	timeText := at.UTC().Format(time.RFC3339Nano)
	for _, name := range []string{"reader", "writer", "other", "partial", "operator", "eraser"} {
		expectStatus := func(path, body string, allowedNames ...string) {
			expected := http.StatusForbidden
			if slices.Contains(allowedNames, name) {
				expected = http.StatusOK
			}
			statusCode, reply := c.sendRequest(t, name, http.MethodPost, "/v1/accounts/"+path, body)
			if statusCode != expected {
				t.Errorf("%s with the token %s gave %d, %.200s", path, name, statusCode, reply)
			}
		}
		database := c.newClient(t, name)
		_, err := database.RollBackAccount(ctx, "did:binary", client.RollbackOptions{At: at, DryRun: true})
		expectDenial(t, "the dry run of "+name, err, name == "other" || name == "partial")
		_, err = database.RollBackAccount(ctx, "did:binary", client.RollbackOptions{At: at})
		expectDenial(t, "the rollback of "+name, err, name != "operator")
		expectStatus("did:http/rollback?dry_run=true&at="+timeText, "", "reader", "writer", "operator", "eraser")
		expectStatus("did:http/rollback?at="+timeText, "", "operator")
		expectStatus("did:old/backfill?since="+timeText, `{"operations":[{"op":"delete","collection":"c","key":"k"}]}`,
			"writer", "operator", "eraser")
		expectStatus("did:old/backfill?since="+timeText, `{"delete_account":true}`, "eraser")
	}
	requireNoError(t, c.Stop())
	var logs string
	for _, node := range c.Nodes {
		output, err := os.ReadFile(node.LogFile)
		requireNoError(t, err)
		logs += string(output)
	}
	for _, line := range []string{
		`rollback" token=operator account=did:binary`, `rollback" token=operator account=did:http`,
		`deletion" token=eraser account=did:old`,
	} {
		if !strings.Contains(logs, line) {
			t.Errorf("no log has %q", line)
		}
	}
}
