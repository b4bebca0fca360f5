package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// damageReportDeadline is how long a missing, old or foreign object may go unreported.
const damageReportDeadline = 30 * time.Second

// storedShard is a shard with two rounds of checkpoints and trims, and three later segments.
type storedShard struct {
	*scenario
	// older is the bucket after the first round.
	older map[string][]byte
}

func newDamageSettings() Settings {
	settings := NewSettings(3)
	settings.Storage.CheckpointAge = time.Hour
	settings.Storage.IdleDelay, settings.TrimInterval = 40*time.Second, 20*time.Second
	settings.Storage.HistoryRetention = 24 * time.Hour
	return settings
}

// storeShard leaves the processes "running", "stopped" or "killed".
func storeShard(s *scenario, value, state string) storedShard {
	s.put("first", value)
	s.RunFor(70 * time.Second)
	stored := storedShard{s, s.SnapshotBucket()}
	s.put("second", value)
	s.RunFor(100 * time.Second)
	for index := range 3 {
		s.put(fmt.Sprint("flushed", index), value)
		s.waitForFlush(s.owner)
	}
	if state == "running" {
		return stored
	}
	s.RunFor(settleTime)
	// With no other node left, nothing takes the shard over and checkpoints the segments.
	for _, n := range s.Nodes {
		if n.Process != s.owner || state == "killed" {
			n.Process.Crash()
		}
	}
	if state == "stopped" {
		s.owner.Stop()
		s.waitUntil("a clean stop", s.owner.IsEnded)
	}
	return stored
}

func (s storedShard) decodeManifest() *manifest.Manifest {
	m, err := manifest.Decode(0, bucket.Object{Data: s.GetObject(manifest.GetObjectKey(0))})
	s.require(err == nil, "a manifest, but got %v", err)
	return m
}

func (s storedShard) getKey(kind string) string {
	slots := s.ListKeys(getStreamPrefix(s.owner) + "log/")
	return map[string]string{
		"manifest": manifest.GetObjectKey(0), "table": s.decodeManifest().Runs[0][0].ID.ObjectKey(),
		"segment": slots[1], "bound": getStreamPrefix(s.owner) + "bound", "seal": slots[len(slots)-1],
	}[kind]
}

// createDamaged returns what replaces the object, or nil for none.
func (s storedShard) createDamaged(kind, fault, state string) []byte {
	switch fault {
	case "older":
		return s.older[s.getKey(kind)]
	case "newer":
		m := s.decodeManifest()
		m.Epoch, m.Sequence = m.Epoch+100, m.Sequence+1
		return m.Encode()
	case "foreign":
		settings := s.Settings
		settings.Seed += 1000
		other := &scenario{Cluster: NewCluster(settings, nil), t: s.t, acknowledged: map[string]string{}}
		defer other.Close()
		other.require(other.RequireReady(), "a second cluster")
		other.owner = other.GetOwner(0)
		other.put("initial", "FLUSHED")
		return other.GetObject(storeShard(other, "THEIRS", state).getKey(kind))
	}
	return nil
}

func (s *scenario) isReported(key string) bool {
	return slices.ContainsFunc(s.GetStatus().Failures, func(failure status.NodeFailure) bool {
		return failure.Object != "" && strings.Contains(failure.Message, key)
	})
}

func (s *scenario) pollUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := s.Now() + timeout; !condition(); s.RunFor(100 * time.Millisecond) {
		if s.Now() >= deadline || s.Err() != nil {
			return false
		}
	}
	return true
}

func (s storedShard) checkDamage(kind, fault, state string) {
	key := s.getKey(kind)
	s.SetObject(key, s.createDamaged(kind, fault, state))
	tables, startedAt := s.ListKeys(table.GetKeyPrefix(0)), s.Now()
	for _, n := range s.Nodes {
		if n.Process.IsEnded() {
			n.Restart()
		}
	}
	// The checkers accept only the right value or data_corrupt.
	s.Execute(s.newGet("second"))
	s.require(s.pollUntil(startedAt+damageReportDeadline-s.Now(), func() bool { return s.isReported(key) }),
		"status to name %s", key)

	// A running process holds what its own stream has lost, so it can go on.
	if isHealed := state == "running" && (kind == "segment" || kind == "bound"); isHealed || kind == "table" {
		s.put("later", "kept")
	} else {
		s.requireCode(s.Execute(s.newPut("later", "refused")), record.CodeDataCorrupt)
	}
	s.RunFor(5 * time.Minute)
	if _, isDamaged := s.bucket.originals[key]; isDamaged && (state != "running" || kind != "segment") {
		s.require(s.isReported(key), "status to go on naming %s", key)
		for _, kept := range tables {
			s.require(s.GetObject(kept) != nil || kind == "table" ||
				state == "running" && kind == "bound", "%s to be kept", kept)
		}
		s.RestoreObjects()
	}
	s.require(s.pollUntil(damageReportDeadline, func() bool { return len(s.GetStatus().Failures) == 0 }),
		"no failure, but got %+v", s.GetStatus().Failures)
	s.require(state == "killed" || len(s.GetMap().LossReports) == 0, "no loss report")
}

func TestScenarioDamagedObjectIsReportedUntilRestored(t *testing.T) {
	faults := map[string][]string{
		"manifest": {"missing", "older", "newer", "foreign"}, "table": {"missing", "foreign"},
		"segment": {"missing", "foreign"}, "bound": {"missing", "older", "foreign"}, "seal": {"foreign"},
	}
	for kind := range faults {
		for _, fault := range faults[kind] {
			for _, state := range []string{"running", "stopped", "killed"} {
				if kind == "seal" && state != "stopped" {
					continue
				}
				t.Run(strings.Join([]string{kind, fault, state}, " "), func(t *testing.T) {
					runScenario(t, newDamageSettings(), func(s *scenario) {
						storeShard(s, "stored", state).checkDamage(kind, fault, state)
					})
				})
			}
		}
	}
}

// With the log trimmed and the tables gone too, only the floor in the stream's bound shows that the shard had data.
func TestScenarioFloorOutlivesAllObjectsOfShard(t *testing.T) {
	runScenario(t, newCheckpointSettings(), func(s *scenario) {
		s.waitUntil("an empty stream", func() bool { return s.countSegments(s.owner) == 0 })
		for _, n := range s.Nodes {
			n.Process.Crash()
		}
		s.RunFor(settleTime)
		for _, key := range s.ListKeys("shards/") {
			s.RemoveObject(key)
		}
		s.restartFromBucket()
		s.requireCode(s.Execute(s.newGet("initial")), record.CodeDataCorrupt)
		s.RestoreObjects()
		s.RunFor(bucket.RepairCheckInterval)
	})
}

func TestScenarioMissingSealIsWrittenAgain(t *testing.T) {
	runScenario(t, newDamageSettings(), func(s *scenario) {
		key := storeShard(s, "stored", "stopped").getKey("seal")
		s.RemoveObject(key)
		s.checker.getStream(s.owner.Incarnation).isClean = false
		s.restartFromBucket()
		s.requireAcknowledgedValues()
		s.require(s.GetObject(key) != nil && len(s.GetMap().LossReports) == 1,
			"a new seal, and a loss report since nothing shows a clean stop")
	})
}

func (s *scenario) crashAllNodes() {
	for _, n := range s.Nodes {
		n.Process.Crash()
	}
	s.RunFor(settleTime)
}

func (s *scenario) putAndWaitForTrim(key, value string) {
	s.t.Helper()
	revision := s.put(key, value)
	s.waitUntil("a checkpoint and an empty stream", func() bool {
		return !revision.IsAfter(s.GetCheckpoint(0)) && s.countSegments(s.owner) == 0
	})
}

// requireLostStreamIsNamed starts the crashed nodes, and then restores the bucket.
func (s *scenario) requireLostStreamIsNamed() {
	s.t.Helper()
	s.restartFromBucket()
	s.requireCode(s.Execute(s.newGet("key")), record.CodeDataCorrupt)
	boundKey := getStreamPrefix(s.owner) + "bound"
	s.waitUntil("status to name "+boundKey, func() bool { return s.isReported(boundKey) })
	s.RestoreObjects()
	s.RunFor(bucket.RepairCheckInterval)
}

// In the first epoch, only the manifest shows that the owner has flushed.
func TestRolledBackManifestIsNoticedWithoutBound(t *testing.T) {
	runScenario(t, newDamageSettings(), func(s *scenario) {
		s.putAndWaitForTrim("key", "old")
		olderManifest := s.GetObject(manifest.GetObjectKey(0))
		s.putAndWaitForTrim("key", "new")
		s.crashAllNodes()
		s.SetObject(manifest.GetObjectKey(0), olderManifest)
		s.RemoveObject(getStreamPrefix(s.owner) + "bound")
		s.requireLostStreamIsNamed()
	})
}

// Before an epoch's first checkpoint, only the map shows that its owner has flushed.
func TestLostStreamOfDurableEpochIsNoticed(t *testing.T) {
	runScenario(t, newDamageSettings(), func(s *scenario) {
		s.putAndWaitForTrim("key", "old")
		s.restartFromBucket()
		s.put("key", "new")
		s.waitUntil("a durable epoch", func() bool { return s.GetMap().Shards[0].DurableEpoch == s.GetConfig(0).Epoch })
		s.owner = s.GetOwner(0)
		s.RunFor(logstream.FlushDeadline / 2)
		s.crashAllNodes()
		s.require(s.GetCheckpoint(0).Epoch == 1, "no checkpoint in the second epoch")
		for _, key := range s.ListKeys(getStreamPrefix(s.owner)) {
			s.RemoveObject(key)
		}
		s.requireLostStreamIsNamed()
	})
}

// loseTableWithOrphan kills all nodes before the swap of the manifest that isOrphan selects, removes the
// oldest table, and returns the failure of a later write.
func (s *scenario) loseTableWithOrphan(isOrphan func(table.ID) bool) (err error) {
	s.putAndWaitForTrim("first", "stored")
	lostKey := s.ListKeys(table.GetKeyPrefix(0))[0]
	swaps := s.matchRequests(Drop, func(request *BucketRequest) bool {
		return isManifestPut(request) && slices.ContainsFunc(s.ListKeys(table.GetKeyPrefix(0)), func(key string) bool {
			id, _ := table.ParseObjectKey(key)
			return isOrphan(id)
		})
	})
	for index := 0; !swaps.hasMatched(); index++ {
		s.require(index < 20, "a table without its manifest after %d checkpoints", index)
		s.put(fmt.Sprint("later", index), "stored")
		s.pollUntil(2*s.Settings.Storage.IdleDelay, swaps.hasMatched)
	}
	s.crashAllNodes()
	swaps.Remove()
	s.RemoveObject(lostKey)
	s.restartFromBucket()
	s.RunFor(time.Minute)
	if write := s.Execute(s.NewPut("another account", "key", "value")); !write.IsOK() {
		err = write.Failure
	}
	s.RestoreObjects()
	s.RunFor(bucket.RepairCheckInterval)
	return err
}

func TestLostTableBesideOrphanStopsNoWrite(t *testing.T) {
	runScenario(t, newDamageSettings(), func(s *scenario) {
		err := s.loseTableWithOrphan(func(table.ID) bool { return true })
		s.require(err == nil, "a write, but got %v", err)
	})
}

// startScenario returns a ready cluster with one write. Unlike runScenario, it ends with no audit.
func startScenario(t *testing.T, settings Settings) *scenario {
	t.Helper()
	s := &scenario{Cluster: startCluster(t, settings), t: t, acknowledged: map[string]string{}}
	s.owner, s.first, s.second = s.GetOwner(0), s.GetFollowers(0)[0], s.GetFollowers(0)[1]
	s.put("initial", "flushed")
	return s
}

func TestLostTableBesideOrphanOfMergeStopsNoWrite(t *testing.T) {
	runScenario(t, newDamageSettings(), func(s *scenario) {
		err := s.loseTableWithOrphan(func(id table.ID) bool { return id.Number < table.FirstCheckpointNumber })
		s.require(err == nil, "a write, but got %v", err)
	})
}

// loseLastSegment flushes a write, ends its owner, and removes the segment. It returns that segment.
func (s *scenario) loseLastSegment() (key string, data []byte) {
	s.put("key", "value")
	s.RunFor(logstream.FlushDeadline)
	keys := s.ListKeys(getStreamPrefix(s.owner) + "log/")
	key = keys[len(keys)-1]
	data = s.GetObject(key)
	s.owner.Crash()
	s.RemoveObject(key)
	s.owner.Node.Restart()
	return key, data
}

func TestScenarioSurvivorsStoreLostLastSegmentAgain(t *testing.T) {
	settings := newInSyncScenarioSettings()
	settings.Storage.InheritedLogDelay = 0
	runScenario(t, settings, func(s *scenario) {
		s.loseLastSegment()
		s.RunFor(bucket.AuditInterval)
		s.restartFromBucket()
		s.requireValue(s.Execute(s.newGet("key")), "value")
	})
}

func TestScenarioLostLastSegmentIsNamed(t *testing.T) {
	runScenario(t, newInSyncScenarioSettings(), func(s *scenario) {
		key, data := s.loseLastSegment()
		s.put("later", "value")
		s.restartFromBucket()
		call := s.Execute(s.newGet("key"))
		s.requireCode(call, record.CodeDataCorrupt)
		s.require(strings.Contains(call.Failure.Message, key),
			"the error to name %s, but got %v", key, call.Failure)
		s.SetObject(key, data)
	})
}
