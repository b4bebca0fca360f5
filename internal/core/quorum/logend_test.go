package quorum

import (
	"fmt"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func newPosition(epoch record.Epoch, index uint64) record.Position {
	return record.Position{Epoch: epoch, Index: index}
}

func TestChooseEndTakesEveryFragmentThatLinks(t *testing.T) {
	// Each pair is the base and the end of a fragment of epoch 5.
	type span = [2]record.Position
	for name, test := range map[string]struct {
		logEnds          []record.Position
		spans            []span
		hasFollowerLog   bool
		lossAfter        record.Position
		expectedPosition record.Position
	}{
		"no log": {expectedPosition: newPosition(3, 4)},
		"base at the durable point": {
			spans: []span{{newPosition(3, 4), newPosition(5, 9)}}, expectedPosition: newPosition(5, 9),
		},
		"base at the end of a log": {
			logEnds: []record.Position{newPosition(5, 8)},
			spans:   []span{{newPosition(5, 8), newPosition(5, 9)}}, expectedPosition: newPosition(5, 9),
		},
		"gap of one entry": {
			logEnds: []record.Position{newPosition(5, 7)},
			spans:   []span{{newPosition(5, 8), newPosition(5, 9)}}, expectedPosition: newPosition(5, 7),
		},
		"emptied fragment after a gap": {
			spans: []span{{newPosition(5, 8), newPosition(5, 8)}}, expectedPosition: newPosition(3, 4),
		},
		"gap in the log of a follower": {
			hasFollowerLog: true,
			spans:          []span{{newPosition(5, 8), newPosition(5, 9)}}, expectedPosition: newPosition(5, 9),
		},
		"inherited base in the log of a follower": {
			hasFollowerLog: true, logEnds: []record.Position{newPosition(4, 8)},
			spans: []span{{newPosition(3, 7), newPosition(5, 9)}}, expectedPosition: newPosition(5, 9),
		},
		"base in another fragment": {
			spans:            []span{{newPosition(5, 8), newPosition(5, 12)}, {newPosition(3, 4), newPosition(5, 9)}},
			expectedPosition: newPosition(5, 12),
		},
		"inherited base in a log of the fragment's epoch": {
			logEnds: []record.Position{newPosition(5, 8)},
			spans:   []span{{newPosition(3, 7), newPosition(5, 9)}}, expectedPosition: newPosition(5, 9),
		},
		"inherited base and the log of a stale owner": {
			logEnds: []record.Position{newPosition(4, 8)},
			spans:   []span{{newPosition(3, 7), newPosition(5, 9)}}, expectedPosition: newPosition(4, 8),
		},
		"inherited base in a log below that of a stale owner": {
			logEnds: []record.Position{newPosition(4, 8), newPosition(3, 7)},
			spans:   []span{{newPosition(3, 7), newPosition(5, 9)}}, expectedPosition: newPosition(5, 9),
		},
		"reported loss within a fragment, and the log of a follower": {
			hasFollowerLog: true, lossAfter: newPosition(5, 9), logEnds: []record.Position{newPosition(5, 8)},
			spans: []span{{newPosition(5, 8), newPosition(5, 12)}}, expectedPosition: newPosition(5, 9),
		},
		"reported loss that a log passes": {
			hasFollowerLog: true, lossAfter: newPosition(5, 9), logEnds: []record.Position{newPosition(5, 10)},
			spans: []span{{newPosition(5, 8), newPosition(5, 12)}}, expectedPosition: newPosition(5, 12),
		},
		"reported loss": {
			lossAfter:        newPosition(5, 9),
			spans:            []span{{newPosition(3, 4), newPosition(5, 9)}, {newPosition(3, 4), newPosition(5, 10)}},
			expectedPosition: newPosition(5, 9),
		},
	} {
		current := &clustermap.Map{Shards: []clustermap.Shard{{Configs: []clustermap.Config{
			{Epoch: 5, IsActive: true, Replicas: [3]clustermap.Incarnation{1, 2, 3}}, {Epoch: 6, IsActive: true},
		}}}}
		if !test.lossAfter.IsZero() {
			current.LossReports = []clustermap.LossReport{{Epoch: 6, LastPosition: test.lossAfter}}
		}
		getStatus := func(process clustermap.Incarnation, _ record.Epoch) Status {
			if test.hasFollowerLog && process == 2 {
				return Answered
			}
			return Sealed
		}
		heldPositions := HeldPositions{Durable: newPosition(3, 4), LogEnds: test.logEnds}
		for _, span := range test.spans {
			heldPositions.Fragments = append(heldPositions.Fragments,
				protocol.WitnessFragment{Epoch: 5, Base: span[0], End: span[1]})
		}
		for range 2 {
			if end := ChooseEnd(heldPositions, current, 0, getStatus); end != test.expectedPosition {
				t.Errorf("%s: the end is %v, expected %v", name, end, test.expectedPosition)
			}
			slices.Reverse(heldPositions.LogEnds)
			slices.Reverse(heldPositions.Fragments)
		}
	}
}

// The report has kept entries of epoch 4 that no log has now. The fragment may have inherited others at those indexes.
func TestChooseEndStopsAtReportedLossInEarlierEpoch(t *testing.T) {
	current := &clustermap.Map{
		Shards: []clustermap.Shard{{Configs: []clustermap.Config{
			{Epoch: 5, IsActive: true, Replicas: [3]clustermap.Incarnation{1, 2, 3}}, {Epoch: 6, IsActive: true},
		}}},
		LossReports: []clustermap.LossReport{{Epoch: 6, LastPosition: newPosition(4, 7)}},
	}
	heldPositions := HeldPositions{
		LogEnds:   []record.Position{newPosition(4, 6)},
		Fragments: []protocol.WitnessFragment{{Epoch: 5, Base: newPosition(4, 6), End: newPosition(5, 9)}},
	}
	end := ChooseEnd(heldPositions, current, 0, func(process clustermap.Incarnation, _ record.Epoch) Status {
		if process == 2 {
			return Answered
		}
		return Sealed
	})
	var err error
	if end.IsAfter(current.LossReports[0].LastPosition) {
		err = fmt.Errorf("the end %v is beyond the report", end)
	}
	knownbug.ExpectFailure(t, "late-answer-undoes-loss-report", "beyond the report", err)
}

func TestCleanSealOfFollowerCountsOnlyWithOwnersStream(t *testing.T) {
	config := &clustermap.Config{
		Replicas: [3]clustermap.Incarnation{1, 2, 3}, Witnesses: [3]clustermap.Incarnation{4, 5, 6},
	}
	for owner, expected := range map[Status]Coverage{Silent: Insufficient, Dead: Insufficient, Sealed: Complete} {
		statuses := []Status{1: owner, SealedCleanly, Silent, Answered, Answered, Answered}
		actual := Assess(config, func(process clustermap.Incarnation, _ record.Epoch) Status {
			return statuses[process]
		})
		if actual != expected {
			t.Errorf("with the owner's status %d the coverage is %d, expected %d", owner, actual, expected)
		}
	}
}
