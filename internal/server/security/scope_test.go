package security_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/server/security"
)

func (c *securedCluster) runTokenCommand(t *testing.T, arguments ...string) {
	t.Helper()
	arguments = append(append([]string{"token"}, arguments...), "--dir", c.layout.Directory)
	output, err := exec.Command(clustertest.GetBinary(t), arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("qshard %q: %v\n%s", arguments, err, output)
	}
	c.checkForSecrets(t, "the output", string(output))
}

// createTokens takes the flags of each token by its name, and returns once all nodes know them.
func (c *securedCluster) createTokens(t *testing.T, flagsByName map[string]string) {
	t.Helper()
	for name, flags := range flagsByName {
		c.runTokenCommand(t, append([]string{"create", name}, strings.Fields(flags)...)...)
		token, err := security.ReadTokenFile(c.layout.GetNamedTokenFile(name))
		requireNoError(t, err)
		c.tokens[name] = token
	}
	c.reloadNodes(t, "reloaded the credentials")
}

// scopedOperations pairs the entries of operations that touch data with the tokens that permit them.
var scopedOperations = map[string]string{
	"GET /v1/accounts/seed/records/c/k":      "seed c reader",
	"GET /v1/accounts/seed/records/c":        "seed c reader",
	"GET /v1/accounts/seed":                  "seed c other-collection reader",
	"GET /v1/accounts/seed/collections":      "seed reader",
	"GET /v1/accounts/seed/export":           "seed reader",
	"GET /v1/accounts":                       "reader",
	"PUT /v1/accounts/target/records/c/k":    "target c writer",
	"DELETE /v1/accounts/target/records/c/k": "target c writer",
	"POST /v1/accounts/target/writes":        "target c writer",
	"DELETE /v1/accounts/target":             "target eraser",
}

func TestScopeHoldsOnBothPorts(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	const allVerbs = " --allow read,write,changes,delete-account,rollback"
	flagsByName := map[string]string{
		"seed": "--accounts see" + allVerbs, "target": "--accounts target" + allVerbs,
		"other-account": "--accounts seeds" + allVerbs, "c": "--collections z,c --allow read,write,changes",
		"other-collection": "--collections cc --allow read,write,changes", "reader": "--allow read",
		"writer": "--allow write", "eraser": "--allow delete-account",
	}
	c.createTokens(t, flagsByName)
	requireNoError(t, getError(c.newClient(t, "write").Put(ctx, "seed", "c", "k", []byte("secret"))))
	for name := range flagsByName {
		database := c.newClient(t, name)
		for _, operation := range operations {
			route := operation.method + " " + operation.path
			isAllowed := operation.allowedRoles == everyone ||
				strings.Contains(" "+scopedOperations[route]+" ", " "+name+" ")
			expectedStatus, expectedError := http.StatusOK, error(nil)
			if !isAllowed {
				expectedStatus, expectedError = http.StatusForbidden, client.ErrPermissionDenied
			}
			statusCode, body := c.sendRequest(t, name, operation.method, operation.path, operation.body)
			if statusCode != expectedStatus {
				t.Errorf("%s with the token %s: status %d, %.200s", route, name, statusCode, body)
			}
			if operation.call == nil {
				continue
			}
			if err := operation.call(ctx, database); !errors.Is(err, expectedError) {
				t.Errorf("the Go client's %s with the token %s: error %v", route, name, err)
			}
		}
	}
	t.Run("a batch with one operation outside applies nothing", func(t *testing.T) { c.checkMixedBatch(ctx, t) })
	t.Run("each of many reads is checked", c.checkMixedReads)
	for _, name := range []string{"seed", "c"} {
		if _, err := c.newClient(t, name).GetTop(ctx, 1); !errors.Is(err, client.ErrPermissionDenied) {
			t.Errorf("the busiest accounts with the token %s: error %v", name, err)
		}
	}
}

func (c *securedCluster) checkMixedBatch(ctx context.Context, t *testing.T) {
	database := c.newClient(t, "c")
	_, err := database.Write(ctx, client.Write{Account: "mixed", Operations: []client.Operation{
		{Collection: "c", Key: "k"}, {Collection: "d", Key: "k", Check: true, IfAbsent: true},
	}})
	statusCode, _ := c.sendRequest(t, "c", http.MethodPost, "/v1/accounts/mixed/writes", `{"operations":[
		{"op":"put","collection":"c","key":"k","value":""},{"op":"delete","collection":"d","key":"k"}]}`)
	if !errors.Is(err, client.ErrPermissionDenied) || statusCode != http.StatusForbidden {
		t.Errorf("error %v and status %d, expected two refusals", err, statusCode)
	}
	if _, err := database.GetAccountRevision(ctx, "mixed"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the account's revision: error %v, expected %v", err, client.ErrNotFound)
	}
}

func (c *securedCluster) checkMixedReads(t *testing.T) {
	for name, deniedCount := range map[string]int{"seed": 1, "c": 1, "other-account": 3} {
		_, body := c.sendRequest(t, name, http.MethodPost, "/v1/reads", `{"reads":[
			{"account":"other","collection":"c"},{"account":"seed","collection":"c","key":"k"},
			{"account":"seed","collection":"d","key":"k"}]}`)
		hasValue := strings.Contains(body, "secret")
		if strings.Count(body, "permission_denied") != deniedCount || hasValue != (deniedCount < 3) {
			t.Errorf("the token %s got %s, expected %d refusals", name, body, deniedCount)
		}
	}
}

func TestTokenWithOneVerbCanCheckItsOwnWork(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	c.createTokens(t, map[string]string{
		"writer": "--accounts own --allow write", "eraser": "--accounts own --allow delete-account",
	})
	// An import ends with this check.
	tracker := c.newClient(t, "writer").NewLossTracker()
	write := client.Write{Account: "own", Operations: []client.Operation{{Collection: "c", Key: "k"}}}
	requireNoError(t, errors.Join(getError(tracker.Write(ctx, write)), tracker.CheckLosses(ctx)))

	deletion, err := c.newClient(t, "eraser").DeleteAccount(ctx, "own")
	requireNoError(t, err)
	for names, isAllowed := range map[[2]string]bool{
		{"eraser", "own"}: true, {"eraser", "other"}: false, {"writer", "own"}: false,
	} {
		_, err := c.newClient(t, names[0]).GetErasure(ctx, names[1], deletion)
		statusCode, _ := c.sendRequest(t, names[0], http.MethodGet,
			fmt.Sprintf("/v1/accounts/%s/erasure?revision=%s", names[1], deletion), "")
		if isAllowed && (err != nil || statusCode != http.StatusOK) ||
			!isAllowed && (!errors.Is(err, client.ErrPermissionDenied) || statusCode != http.StatusForbidden) {
			t.Errorf("the erasure for the token and account %q: error %v and status %d", names, err, statusCode)
		}
	}
}

func TestEveryAccountDeletionLogsItsToken(t *testing.T) {
	t.Parallel()
	const accountCount = 100 // above the rate limit of other messages
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	c.createTokens(t, map[string]string{"eraser": "--allow delete-account"})
	database := c.newClient(t, "eraser")
	for index := range accountCount {
		requireNoError(t, getError(database.DeleteAccount(ctx, fmt.Sprint("binary", index))))
		c.sendRequest(t, "eraser", http.MethodDelete, fmt.Sprint("/v1/accounts/http", index), "")
	}
	requireNoError(t, c.Stop())
	var logs string
	for _, node := range c.Nodes {
		output, err := os.ReadFile(node.LogFile)
		requireNoError(t, err)
		logs += string(output)
	}
	for index := range accountCount {
		for _, port := range []string{"binary", "http"} {
			if line := fmt.Sprintf("token=eraser account=%s%d\n", port, index); !strings.Contains(logs, line) {
				t.Fatalf("no log has %q", line)
			}
		}
	}
}

func TestNarrowedTokenLosesItsOpenConnectionsAndRequests(t *testing.T) {
	t.Parallel()
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	c.createTokens(t, map[string]string{"app": "--accounts a --allow read,write"})
	database := c.newClient(t, "app")
	requireNoError(t, getError(database.Put(ctx, "alice", "c", "k", nil)))
	finishPut := c.openRequest(t, "app", http.MethodPut, "/v1/accounts/alice/records/c/k")

	path := c.layout.GetNodeDirectory() + "/token-hashes"
	text, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(text), `"a"`, `"b"`, 1)), 0o600))
	c.reloadNodes(t, "reloaded the credentials")

	_, err = database.Get(ctx, "alice", "c", "k")
	if !errors.Is(err, client.ErrPermissionDenied) || finishPut() == nil {
		t.Errorf("the read gave %v, or the open PUT got a reply", err)
	}
	c.runTokenCommand(t, "revoke", "app")
	c.reloadNodes(t, "reloaded the credentials")
	if _, err := database.Get(ctx, "bob", "c", "k"); !errors.Is(err, client.ErrUnauthenticated) {
		t.Errorf("the revoked token's read gave %v, expected %v", err, client.ErrUnauthenticated)
	}
}
