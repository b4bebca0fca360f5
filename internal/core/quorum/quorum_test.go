package quorum

import (
	"math/bits"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
)

type processes = [3]clustermap.Incarnation

// Processes 1 to 3 are the owner and the followers, and 4 to 6 the witnesses.
var (
	quorumConfig     = clustermap.Config{Epoch: 1, Replicas: processes{1, 2, 3}}
	oneWitnessConfig = clustermap.Config{Epoch: 1, Replicas: processes{1, 2, 3}, Witnesses: processes{4}}
	inSyncConfig     = clustermap.Config{Epoch: 1, Replicas: processes{1, 2, 3}, Witnesses: processes{4, 5, 6}}
)

// statuses has the status of process i at index i-1.
type statuses [6]Status

func (s statuses) getStatus(process clustermap.Incarnation, _ record.Epoch) Status {
	return s[process-1]
}

// selectProcesses returns a bit for each process whose status is in [low, high].
func (s statuses) selectProcesses(low, high Status) (set uint) {
	for index, status := range s {
		if low <= status && status <= high {
			set |= 1 << index
		}
	}
	return set
}

// listCommitSets returns every set of participants whose copies commit an entry.
func listCommitSets(config *clustermap.Config) (sets []uint) {
	for set := uint(1); set < 1<<6; set += 2 {
		var held [6]uint64
		var holders uint
		for slot, process := range config.Participants() {
			if process != 0 && set>>slot&1 == 1 {
				held[slot], holders = 1, holders|1<<slot
			}
		}
		if Commit(config, [2]uint64(held[1:3]), [3]uint64(held[3:])) == 1 {
			sets = append(sets, holders)
		}
	}
	return sets
}

// checkIntersection tries every status of every process against every commit set.
func checkIntersection(t *testing.T, config *clustermap.Config) {
	const replicas, statusCount = 0b111, int(Answered) + 1
	commitSets := listCommitSets(config)
	if len(commitSets) == 0 {
		t.Fatalf("nothing can commit in %+v", config)
	}
	for encoded := range statusCount * statusCount * statusCount * statusCount * statusCount * statusCount {
		var s statuses
		for index := range s {
			s[index], encoded = Status(encoded%statusCount), encoded/statusCount
		}
		if config.Replicas[2] == 0 {
			s[2] = Silent
		}
		coverage, answered := Assess(config, s.getStatus), s.selectProcesses(Answered, Answered)
		// Only MayRecover takes a witness for Stopped, to start an epoch. A recovery needs its final answer.
		answered |= s.selectProcesses(Stopped, Stopped) &^ replicas
		for _, holders := range commitSets {
			sealed := holders & replicas & s.selectProcesses(Sealed, Stopped)
			isRead := sealed&1 == 1 && bits.OnesCount(sealed) >= 2
			isFlushed := sealed&s.selectProcesses(SealedCleanly, Stopped) != 0
			// A witness's fragment is usable only with a follower's answer.
			mayBeFound := answered&replicas != 0 && holders&s.selectProcesses(Silent, Silent) != 0
			if holders&answered == 0 &&
				(coverage == Complete && !isFlushed || coverage == Lossy && (!isRead || mayBeFound)) {
				t.Fatalf("%+v: statuses %v have coverage %d, but miss the commit set %06b",
					config, s, coverage, holders)
			}
		}
	}
}

func TestEveryCommitSetIntersectsEverySufficientSet(t *testing.T) {
	for _, config := range []clustermap.Config{quorumConfig, oneWitnessConfig, inSyncConfig} {
		checkIntersection(t, &config)
		config.Replicas[2] = 0
		checkIntersection(t, &config)
	}
}

func TestAnyTwoParticipantsMayBeSilent(t *testing.T) {
	for _, config := range []clustermap.Config{oneWitnessConfig, inSyncConfig} {
		for first := range len(statuses{}) {
			for second := range first {
				s := statuses{Answered, Answered, Answered, Answered, Answered, Answered}
				s[first], s[second] = Silent, Silent
				if Assess(&config, s.getStatus) != Complete {
					t.Errorf("%+v: the statuses %v are not complete", config, s)
				}
			}
		}
	}
}

func TestCommit(t *testing.T) {
	for _, test := range []struct {
		config    *clustermap.Config
		witnesses [3]uint64
		expected  uint64
	}{
		{&quorumConfig, [3]uint64{}, 9},
		{&inSyncConfig, [3]uint64{}, 4},
		{&inSyncConfig, [3]uint64{0, 9, 0}, 4},
		{&inSyncConfig, [3]uint64{8, 0, 6}, 6},
		{&inSyncConfig, [3]uint64{12, 12, 12}, 9},
		{&oneWitnessConfig, [3]uint64{}, 4},
		{&oneWitnessConfig, [3]uint64{7}, 7},
	} {
		if actual := Commit(test.config, [2]uint64{4, 9}, test.witnesses); actual != test.expected {
			t.Errorf("%+v: Commit with witnesses at %v = %d, expected %d",
				test.config, test.witnesses, actual, test.expected)
		}
	}
}

func TestAssess(t *testing.T) {
	for name, test := range map[string]struct {
		config   clustermap.Config
		statuses statuses
		expected Coverage
	}{
		"owner":          {quorumConfig, statuses{Answered}, Complete},
		"both followers": {quorumConfig, statuses{Silent, Answered, Answered}, Complete},
		"one follower": {
			quorumConfig, statuses{Silent, Answered, Silent, Answered, Answered}, Insufficient,
		},
		"one follower and dead pair": {quorumConfig, statuses{Sealed, Answered, Sealed}, Lossy},
		"dead pair only":             {quorumConfig, statuses{Sealed, Silent, Sealed}, Insufficient},
		"one witness of three":       {inSyncConfig, statuses{Silent, Answered, Silent, Answered}, Insufficient},
		"witnesses only":             {inSyncConfig, statuses{3: Answered, Answered, Answered}, Insufficient},
		"dead pair and a silent witness": {
			inSyncConfig, statuses{Sealed, Answered, Sealed, Answered, Dead, Silent}, Insufficient,
		},
		"dead pair and dead witnesses": {inSyncConfig, statuses{Sealed, Answered, Sealed, Answered, Dead, Dead}, Lossy},
		"clean pair, silent witnesses": {inSyncConfig, statuses{Sealed, Answered, SealedCleanly}, Complete},
		"all replicas dead":            {inSyncConfig, statuses{Sealed, Sealed, Sealed}, Lossy},
		"clean follower, owner's stream unread": {
			inSyncConfig, statuses{Dead, SealedCleanly, Dead, Answered, Answered, Answered}, Insufficient,
		},
		"clean stop, silent owner": {quorumConfig, statuses{Silent, SealedCleanly, Answered}, Insufficient},
		"stop, silent owner":       {quorumConfig, statuses{Silent, Stopped, Answered}, Complete},
		"clean stop":               {inSyncConfig, statuses{SealedCleanly, Sealed, Sealed}, Complete},
	} {
		if actual := Assess(&test.config, test.statuses.getStatus); actual != test.expected {
			t.Errorf("%s: Assess = %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestAssessEarlierStopsAtEpochOfHighestLog(t *testing.T) {
	earlier := []clustermap.Config{quorumConfig, {Epoch: 3, Replicas: processes{4, 5, 6}}}
	for _, test := range []struct {
		statuses     statuses
		highestEpoch record.Epoch
		expected     *clustermap.Config
	}{
		{statuses{0: Answered}, 3, &earlier[1]},
		{statuses{3: Answered}, 3, nil},
		{statuses{3: Answered}, 1, &earlier[0]},
		{statuses{0: Answered, 3: Answered}, 0, nil},
	} {
		if _, actual := AssessEarlier(earlier, test.highestEpoch, test.statuses.getStatus); actual != test.expected {
			t.Errorf("statuses %v, highest epoch %d: got %v, expected %v",
				test.statuses, test.highestEpoch, actual, test.expected)
		}
	}
}
