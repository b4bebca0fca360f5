package upgrade

import (
	"bytes"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/testing/longtest"
)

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
		const entryBytes = 16
		state = state[:min(sizeBytes+entryBytes, len(state))]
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
