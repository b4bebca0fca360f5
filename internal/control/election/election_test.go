package election

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
)

type processes = []clustermap.Incarnation

const (
	// joiner and the later incarnations are not in the map.
	joiner clustermap.Incarnation = 11
	never                         = time.Hour
)

// newView has the members 1 to memberCount, the last of which is the controller. A new process has the node ID of the
// member with its last digit.
func newView(memberCount int, down, supporters processes) View {
	getIdentity := func(process clustermap.Incarnation) clustermap.Identity {
		return clustermap.Identity{Incarnation: process, ID: fmt.Sprint("n", int(process%10))}
	}
	view := View{Map: &clustermap.Map{Controller: clustermap.Incarnation(memberCount)}}
	for process := clustermap.Incarnation(1); process <= view.Map.Controller; process++ {
		member := clustermap.Member{Identity: getIdentity(process)}
		if slices.Contains(down, process) {
			member.State = clustermap.Down
		}
		view.Map.Members = append(view.Map.Members, member)
	}
	view.Map.IndexMembers()
	for _, process := range supporters {
		report := &nodereport.Report{}
		if process >= joiner {
			report.Join = new(getIdentity(process))
		}
		view.Supporters = append(view.Supporters, nodereport.Received{Sender: process, Report: report})
	}
	return view
}

// measureDelay returns how long the first supporter waits until it may act.
func measureDelay(view View) time.Duration {
	e := New(view.Supporters[0].Sender)
	for ; view.Now < never && !e.MayAct(view); view.Now += time.Second {
	}
	return view.Now
}

func TestDelayOfCandidateAmongSixMembers(t *testing.T) {
	for name, test := range map[string]struct {
		down, supporters, ended processes
		// The first holds while the controller's counter advances, and the second once it has stood still.
		expected [2]time.Duration
	}{
		"majority":                   {supporters: processes{1, 2, 3, 4}},
		"half":                       {supporters: processes{1, 2, 3}},
		"minority":                   {supporters: processes{1, 2}, expected: [2]time.Duration{Timeout, Timeout}},
		"majority of those up":       {down: processes{3, 4, 5}, supporters: processes{1, 2}},
		"majority that is down":      {down: processes{1, 2, 3, 4}, supporters: processes{1, 2, 3, 4}},
		"majority after restarts":    {supporters: processes{11, 12, 13, 14}, ended: processes{1, 2, 3, 4}},
		"new process":                {supporters: processes{11}, expected: [2]time.Duration{never, 0}},
		"new processes have no vote": {supporters: processes{11, 12, 13, 14}, expected: [2]time.Duration{never, 0}},
		"half that is down": {
			down: processes{1, 2, 3}, supporters: processes{1, 2, 3}, expected: [2]time.Duration{never, 2 * Timeout},
		},
		"one that is down": {down: processes{1}, supporters: processes{1}, expected: [2]time.Duration{never, never}},
		"one that is down, with more new processes than members are up": {
			down: processes{1, 2, 3, 4}, supporters: processes{1, 15, 16}, expected: [2]time.Duration{never, 0},
		},
		"after the controller's end": {
			down: processes{1}, supporters: processes{1}, ended: processes{6},
			expected: [2]time.Duration{Timeout, Timeout},
		},
	} {
		for index, expected := range test.expected {
			view := newView(6, test.down, test.supporters)
			view.Supporters[0].Replaces, view.IsControllerSilent = test.ended, index == 1
			if delay := measureDelay(view); delay != expected {
				t.Errorf("%s: with IsControllerSilent=%t the delay is %v, expected %v",
					name, index == 1, delay, expected)
			}
		}
	}
}

func TestNewProcessTakesMapOnlyIfItCanJoin(t *testing.T) {
	view := newView(1, processes{1}, processes{joiner})
	if !New(joiner).MayAct(view) {
		t.Error("MayAct is false with Join")
	}
	if view.Supporters[0].Join = nil; New(joiner).MayAct(view) {
		t.Error("MayAct is true without Join")
	}
}

func TestChainOfThreeLeavesMapToPair(t *testing.T) {
	view := newView(5, processes{1, 2, 3}, processes{1, 2, 3})
	if !New(1).MayAct(view) {
		t.Error("MayAct is false without a broken link")
	}
	if view.Supporters[1].Suspected = (processes{3}); New(1).MayAct(view) {
		t.Error("MayAct is true with a broken link")
	}
}

func TestRoleIsNotPassedToMemberWithoutBucket(t *testing.T) {
	view := newView(3, processes{1}, processes{1, 2, 3})
	for _, expected := range (processes{3, 2, 1}) {
		if chosen := ChooseController(1, view.Map, view.Supporters); chosen != expected {
			t.Fatalf("the controller is %v, expected %v", chosen, expected)
		}
		view.Supporters.Find(expected).IsBucketStalled = true
	}
}

func TestSilenceNeedsBothTimeAndRenewals(t *testing.T) {
	for readInterval, expected := range map[time.Duration]time.Duration{
		100 * time.Millisecond: 200 * time.Millisecond, time.Minute: 2 * RenewalInterval,
	} {
		var counter Counter
		for index, etag := range []string{"a", "a", "b", "b", "b"} {
			now := time.Duration(index) * readInterval
			if hasChanged := counter.RecordRead(etag, now, now); hasChanged != (index == 2) {
				t.Errorf("read %d returns %t", index, hasChanged)
			}
		}
		if silence := counter.GetSilence(); silence != expected {
			t.Errorf("with reads every %v the silence is %v, expected %v", readInterval, silence, expected)
		}
	}
}
