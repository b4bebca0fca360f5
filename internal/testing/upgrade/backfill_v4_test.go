package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/testing/longtest"
)

const stateEntryBytes = 16

// Until the upgrade is finalized only the state identifies a backfill's account deletions. The backfill must say so
// if a kill has left one open, also afterwards.
func TestLongBackfillResumesAcrossUpgrade(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	f, since := startFixture(t, clusterversion.V4), time.Now()
	var state []byte
	sendWrite := func(write client.Write) client.BackfillResult {
		ctx, file := clustertest.NewContext(t), bytes.NewBuffer(bytes.Clone(state))
		backfill, err := f.client.BeginBackfill(ctx, client.BackfillOptions{Since: since, State: file})
		requireSuccess(t, err)
		result, err := backfill.Write(ctx, write)
		requireSuccess(t, err)
		state = append(state, file.Bytes()...)
		return result
	}
	deleteAccounts := func(answered, unanswered string) {
		sendWrite(client.Write{Account: answered, DeleteAccount: true})
		sizeBytes := len(state)
		sendWrite(client.Write{Account: unanswered, DeleteAccount: true})
		// A kill before the reply leaves at most the entry that opens the deletion.
		state = state[:min(sizeBytes+stateEntryBytes, len(state))]
	}
	deleteAccounts("old-answered", "old-unanswered")
	f.upgradeAllNodes()
	deleteAccounts("new-answered", "new-unanswered")
	f.finalizeUpgrade()
	deleteAccounts("final-answered", "final-unanswered")

	for account, isInDoubt := range map[string]bool{
		"old-answered": false, "old-unanswered": true, "new-answered": false, "new-unanswered": true,
		"final-answered": false, "final-unanswered": false,
	} {
		result := sendWrite(client.Write{Account: account, Operations: []client.Operation{{Collection: "c", Key: "k"}}})
		if result.IsDeleterUnknown != isInDoubt || (len(result.KeptIndexes) > 0) != isInDoubt {
			t.Errorf("a write of %s gave %+v, expected IsDeleterUnknown to be %t", account, result, isInDoubt)
		}
	}
}

func TestLongResumedImportReportsLinesBehindUnansweredDeletionAtVersion4(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	f, since := startFixture(t, clusterversion.V4), time.Now().Format(time.RFC3339Nano)
	inputFile, stateFile := filepath.Join(t.TempDir(), "input"), filepath.Join(t.TempDir(), "state")
	runImport := func(expectedExitCode int, expectedText string, lines ...string) {
		requireSuccess(t, os.WriteFile(inputFile, []byte(strings.Join(lines, "\n")), 0o600))
		f.runCommand(expectedExitCode, expectedText,
			f.current.binary, "import", "--keep-changes-since", since, "--state-file", stateFile, inputFile)
	}
	formatPut := func(account string) string {
		return fmt.Sprintf(`{"account":%q,"collection":"c","key":"k","value":"v"}`, account)
	}
	formatDeletion := func(account string) string {
		return fmt.Sprintf(`{"did":%q,"kind":"account","account":{"active":false,"status":"deleted"}}`, account)
	}
	runImport(0, "", formatPut("bob"), formatDeletion("bob"))
	_, err := f.client.DeleteAccount(clustertest.NewContext(t), "bob")
	requireSuccess(t, err)
	runImport(0, "", formatPut("alice"), formatDeletion("alice"))
	// A kill before the deletion's reply leaves out its position and its closing mark.
	state, err := os.Stat(stateFile)
	requireSuccess(t, err)
	requireSuccess(t, os.Truncate(stateFile, state.Size()-2*stateEntryBytes))

	// The later deletion of bob is certainly a user's, and lines before a deletion do not matter.
	lines := []string{formatDeletion("bob"), formatPut("bob"), formatPut("alice"), formatDeletion("alice")}
	runImport(0, "", lines...)
	runImport(1, `accounts ["alice"] were skipped`, append(lines, formatPut("alice"))...)
}
