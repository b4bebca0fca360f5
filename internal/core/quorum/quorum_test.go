package quorum

import (
	"math/bits"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Processes 1 to 3 are the owner and the followers, and 4 to 6 the witnesses.
var (
	quorumConfig = clustermap.Config{Epoch: 1, Replicas: [3]clustermap.Incarnation{1, 2, 3}}
	inSyncConfig = clustermap.Config{Epoch: 1, Replicas: quorumConfig.Replicas, Witnesses: [3]clustermap.Incarnation{4, 5, 6}}
)

// processSet has bit i-1 set for process i.
type processSet uint

func newSet(processes ...clustermap.Incarnation) (set processSet) {
	for _, process := range processes {
		set |= 1 << (process - 1)
	}
	return set
}

func (s processSet) contains(process clustermap.Incarnation) bool {
	return process != 0 && s&newSet(process) != 0
}

type evidence struct {
	answered, sealed processSet
	// counters is indexed by follower, then witness.
	counters [2][3]uint32
}

func (e *evidence) HasAnswered(process clustermap.Incarnation) bool {
	return e.answered.contains(process)
}

func (e *evidence) GetMarkCounter(witness clustermap.Incarnation, _ record.Epoch, follower int) uint32 {
	if !e.HasAnswered(witness) {
		panic("read the counter of a witness that has not answered")
	}
	return e.counters[follower][witness-4]
}

func (e *evidence) IsPairRecovered(owner, follower clustermap.Incarnation) bool {
	return e.sealed.contains(owner) && e.sealed.contains(follower)
}

// markState is what the witnesses hold for one follower, and whether the owner requires it.
type markState struct {
	counters   [3]uint32
	isRequired bool
}

// listMarkStates returns a superset of the reachable states with counters up to 4. The owner stops
// requiring a follower only while two witnesses hold its current counter and that is a mark.
func listMarkStates() (states []markState) {
	for encoded := range uint32(5 * 5 * 5) {
		counters := [3]uint32{encoded % 5, encoded / 5 % 5, encoded / 25}
		states = append(states, markState{counters, true})
		current, holderCount := max(counters[0], counters[1], counters[2]), 0
		for _, counter := range counters {
			if counter == current {
				holderCount++
			}
		}
		if IsMark(current) && holderCount >= WitnessQuorum {
			states = append(states, markState{counters, false})
		}
	}
	return states
}

// listCommitSets returns every set of replicas whose copies commit an entry.
func listCommitSets(config *clustermap.Config, isRequired [2]bool) (sets []processSet) {
	for followers := range uint64(4) {
		if config.Replicas[2] == 0 && followers>>1 == 1 {
			continue
		}
		if Commit([2]uint64{followers & 1, followers >> 1}, isRequired) == 1 {
			sets = append(sets, processSet(followers<<1|1))
		}
	}
	return sets
}

// checkIntersection tries every set of answers and of sealed streams. A commit set is covered if a
// member has answered, or if the streams of its owner and of one of its followers were read.
func checkIntersection(t *testing.T, config *clustermap.Config, marks [2]markState) {
	commitSets := listCommitSets(config, [2]bool{marks[0].isRequired, marks[1].isRequired})
	if len(commitSets) == 0 {
		t.Fatalf("nothing can commit with marks %+v", marks)
	}
	e := &evidence{counters: [2][3]uint32{marks[0].counters, marks[1].counters}}
	for e.answered = 0; e.answered < 1<<6; e.answered++ {
		for e.sealed = 0; e.sealed < 1<<3; e.sealed++ {
			if e.sealed&e.answered != 0 || !IsSufficient(config, e) {
				continue
			}
			for _, holders := range commitSets {
				isRead := e.sealed.contains(config.Owner()) && bits.OnesCount(uint(holders&e.sealed)) >= 2
				if holders&e.answered == 0 && !isRead {
					t.Fatalf("evidence %+v is sufficient, but misses the commit set %03b with marks %+v", *e, holders, marks)
				}
			}
		}
	}
}

func TestEveryCommitSetIntersectsEverySufficientSet(t *testing.T) {
	checkIntersection(t, &quorumConfig, [2]markState{})
	checkIntersection(t, &clustermap.Config{Epoch: 1, Replicas: [3]clustermap.Incarnation{1, 2}}, [2]markState{})
	oneFollower := inSyncConfig
	oneFollower.Replicas[2] = 0
	states := listMarkStates()
	for _, first := range states {
		checkIntersection(t, &oneFollower, [2]markState{first, {}})
		for _, second := range states {
			checkIntersection(t, &inSyncConfig, [2]markState{first, second})
		}
	}
}

func TestCommit(t *testing.T) {
	for isRequired, expected := range map[[2]bool]uint64{{false, false}: 9, {true, false}: 4, {false, true}: 9, {true, true}: 4} {
		if actual := Commit([2]uint64{4, 9}, isRequired); actual != expected {
			t.Errorf("Commit with isRequired %v = %d, expected %d", isRequired, actual, expected)
		}
	}
}

func TestIsSufficient(t *testing.T) {
	for name, test := range map[string]struct {
		config   clustermap.Config
		evidence evidence
		expected bool
	}{
		"owner":                      {quorumConfig, evidence{answered: newSet(1)}, true},
		"both followers":             {quorumConfig, evidence{answered: newSet(2, 3)}, true},
		"one follower":               {quorumConfig, evidence{answered: newSet(2, 4, 5, 6)}, false},
		"one follower and dead pair": {quorumConfig, evidence{answered: newSet(2), sealed: newSet(1, 3)}, true},
		"all dead":                   {quorumConfig, evidence{sealed: newSet(1, 2, 3)}, true},
		"dead pair only":             {quorumConfig, evidence{sealed: newSet(1, 3)}, false},
		"unmarked follower":          {inSyncConfig, evidence{answered: newSet(2, 4, 6)}, true},
		"one witness":                {inSyncConfig, evidence{answered: newSet(2, 4)}, false},
		"witnesses only":             {inSyncConfig, evidence{answered: newSet(4, 5, 6)}, false},
		"mark on an asked witness":   {inSyncConfig, evidence{answered: newSet(2, 4, 5), counters: [2][3]uint32{{1}}}, false},
		"mark on a third witness":    {inSyncConfig, evidence{answered: newSet(2, 4, 5, 6), counters: [2][3]uint32{{1}}}, true},
		"cleared mark":               {inSyncConfig, evidence{answered: newSet(2, 4, 5), counters: [2][3]uint32{{1, 2}}}, true},
		"other follower marked":      {inSyncConfig, evidence{answered: newSet(2, 4, 5), counters: [2][3]uint32{1: {1, 1, 1}}}, true},
	} {
		if actual := IsSufficient(&test.config, &test.evidence); actual != test.expected {
			t.Errorf("%s: IsSufficient = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestFindInsufficientStopsAtEpochOfHighestLog(t *testing.T) {
	earlier := []clustermap.Config{quorumConfig, {Epoch: 3, Replicas: [3]clustermap.Incarnation{4, 5, 6}}}
	for _, test := range []struct {
		answered     processSet
		highestEpoch record.Epoch
		expected     *clustermap.Config
	}{
		{newSet(1), 3, &earlier[1]},
		{newSet(4), 3, nil},
		{newSet(4), 1, &earlier[0]},
		{newSet(1, 4), 0, nil},
	} {
		if actual := FindInsufficient(earlier, test.highestEpoch, &evidence{answered: test.answered}); actual != test.expected {
			t.Errorf("answers %06b, highest epoch %d: got %v, expected %v", test.answered, test.highestEpoch, actual, test.expected)
		}
	}
}
