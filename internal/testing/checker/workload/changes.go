package workload

import (
	"slices"
	"strings"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

// accountPrefix starts the name of every recorded account. Its percent sign tests the escaping of HTTP paths.
const accountPrefix = "did:web:check%3A"

// IsRecordedAccount reports whether a Recorder has generated the name.
func IsRecordedAccount(account string) bool { return strings.HasPrefix(account, accountPrefix) }

// ParseEmission converts a change of a recorded account. An unknown collection or key gives a foreign value.
func ParseEmission(change *client.Change) history.Emission {
	emission := history.Emission{Revision: ParseRevision(change.Revision)}
	emission.DeleteAccount = change.Kind == client.ChangeAccountDeleted
	for _, operation := range change.Operations {
		key := slices.Index(keyNames[:], operation.Key)
		if key < 0 || operation.Collection != collection || emission.IsChanged[key] {
			emission.Writers[0] = history.ForeignValue
			break
		}
		emission.IsChanged[key] = true
		if !operation.Delete {
			emission.Writers[key] = parseCells(change.Account,
				[]client.Record{{Key: operation.Key, Value: operation.Value}})[key].Writer
		}
	}
	return emission
}
