package sim

import (
	"testing"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

func TestDeletionWithMarkerNeedsFinalizedUpgrade(t *testing.T) {
	t.Parallel()
	settings := NewSettings(3)
	settings.ClusterVersion = clusterversion.V4
	s := startScenario(t, settings)
	deleteAccount := func() *Call {
		return s.Execute(s.NewWrite(record.WriteHeader{Account: []byte("other"), DeleteAccount: true}, record.Operation{
			Collection: []byte(record.BackfillMarkerCollection), Key: []byte(record.FormatDeletionMarkerKey(1)),
			Delete: true,
		}))
	}
	s.require(!deleteAccount().IsOK(), "a refusal at cluster version 4")
	s.FinalizeUpgrade()
	s.RunFor(FailoverDeadline)
	s.require(deleteAccount().IsOK(), "a deletion at cluster version 5")
}
