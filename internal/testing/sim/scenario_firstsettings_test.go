package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

// A process that stops before it has joined can be the controller, and no member then reports its flags.
func TestScenarioFirstSettingsNeedMemberFlags(t *testing.T) {
	initial := NewSettings(3)
	initial.ClusterVersion = clusterversion.V4
	initial.Storage.ErasureDelay, initial.Storage.HistoryRetention = 5*time.Minute, time.Hour
	runScenario(t, initial, func(s *scenario) {
		for _, node := range s.Nodes {
			node.Process.CrashSilently()
		}
		s.Nodes[0].Restart()
		stopping := s.Nodes[0].Process
		seal := s.matchRequests(Drop, func(request *BucketRequest) bool {
			return strings.HasPrefix(request.Key, getStreamPrefix(stopping))
		})
		s.FinalizeUpgrade()
		s.RunFor(time.Second)
		stopping.Stop()
		s.waitUntil("an update of the map by the stopping process",
			func() bool { return s.GetMap().Controller == stopping.Incarnation })
		s.RunFor(2 * time.Second)
		s.require(s.GetMap().ClusterVersion == clusterversion.V4, "no finalization without a member")
		seal.Remove()
		for _, node := range s.Nodes {
			node.Restart()
		}
		s.waitUntil("the finalization", func() bool { return s.GetMap().ClusterVersion == clusterversion.V5 })
		stored := s.GetMap().Settings
		s.require(stored.ErasureDelay == initial.Storage.ErasureDelay,
			"the nodes' erasure delay, but got %v", stored.Format())
		s.require(stored.HistoryRetention == time.Hour, "the nodes' retention, but got %v", stored.Format())
		err := stored.CheckFlags(s.Nodes[0].getSettingFlags())
		s.require(err == nil, "a node to restart with its flags, but got %v", err)
	})
}
