package sim

import (
	"bytes"
	"testing"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// rollBackUncopiedUpdates drops the map's copies during run, which must end all processes. It then replaces the map
// with its newest copy, and returns the map before that.
func (s *scenario) rollBackUncopiedUpdates(run func()) (newest *clustermap.Map) {
	s.t.Helper()
	copies := s.matchRequests(Drop, isMapCopyPut)
	run()
	copies.Remove()
	newest, copyKeys := s.GetMap(), s.ListKeys(clustermap.CopyKeyPrefix)
	s.SetObject(clustermap.Key, s.GetObject(copyKeys[len(copyKeys)-1]))
	var err error
	s.checker.current, err = clustermap.Decode(s.GetObject(clustermap.Key))
	s.require(err == nil, "an intact copy, but got %v", err)
	return newest
}

func TestWriteOutlivesRollbackOfItsUncopiedEpoch(t *testing.T) {
	for _, name := range []string{"cold start", "activation", "trimmed stream", "clean stop of the owner"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := createStoppedCopies(t, clusterversion.Newest)
			s.restartFromBucket()
			isCopied := func() bool { return s.GetObject(clustermap.GetCopyKey(s.GetMap())) != nil }
			switch name {
			case "activation":
				s.waitUntil("a copy with an inactive epoch",
					func() bool { return !s.GetMap().Shards[0].Current().IsActive && isCopied() })
			case "clean stop of the owner":
				s.RunFor(2 * FailoverDeadline)
				s.GetOwner(0).Stop()
			}
			newest := s.rollBackUncopiedUpdates(func() {
				if name == "clean stop of the owner" {
					s.waitUntil("a clean stop", s.GetOwner(0).IsEnded)
				}
				s.put("key", "value")
				s.RunFor(logstream.FlushDeadline)
				if name == "trimmed stream" {
					s.owner = s.GetOwner(0)
					s.putAndWaitForTrim("key", "value")
				}
				s.crashAllNodes()
			})
			rolledBack := s.GetObject(clustermap.Key)
			s.restartFromBucket()
			for _, n := range s.Nodes {
				s.waitUntil("the exit of "+n.ID, n.Process.IsEnded)
				err := n.Process.ExitErr
				s.require(record.IsCorruption(err) && record.ConvertError(err).ObjectKey == clustermap.Key,
					"%s to name the map, but got %v", n.ID, err)
			}
			s.require(bytes.Equal(s.GetObject(clustermap.Key), rolledBack), "an unchanged map")

			s.RestoreObjects()
			s.checker.current = newest
			s.restartFromBucket()
			s.requireAcknowledgedValues()
		})
	}
}
