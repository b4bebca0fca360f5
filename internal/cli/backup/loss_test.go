package backup

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/heartbeat"
)

func storeHeartbeat(t *testing.T, store bucket.Store, running ...clustermap.Incarnation) {
	t.Helper()
	object, _ := store.Get(t.Context(), heartbeat.Key, bucket.Range{})
	_, err := heartbeat.Store(t.Context(), newClient(store), running, rand.Uint64(), object.ETag)
	requireSuccess(t, err)
}

// The map shows all nodes as up in every case, as it does after a power cut.
func TestRestoreReportsLossUnlessReplicasRunOrStoppedCleanly(t *testing.T) {
	all := []clustermap.Incarnation{owner, follower, lateFollower, witness}
	for name, test := range map[string]struct {
		running, stopped, stopping  []clustermap.Incarnation
		heartbeatCount              int
		expectsLoss, expectsWarning bool
		maxDuration                 time.Duration
	}{
		"running cluster":              {running: all, heartbeatCount: 2, maxDuration: 3 * heartbeat.Interval},
		"clean stop":                   {stopped: all},
		"power cut":                    {expectsLoss: true, expectsWarning: true, maxDuration: 2 * heartbeat.Timeout},
		"clean stop during the backup": {stopping: all, maxDuration: 2 * heartbeat.Timeout},
		"only a witness stops during the backup": {
			stopping: all[3:], expectsLoss: true, expectsWarning: true, maxDuration: 2 * heartbeat.Timeout,
		},
		"late heartbeat": {
			running: all, heartbeatCount: 1, expectsLoss: true, expectsWarning: true,
			maxDuration: 2 * heartbeat.Timeout,
		},
		"lone controller": {
			running: all[3:], heartbeatCount: 2, expectsLoss: true, maxDuration: 3 * heartbeat.Interval,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFakeClock(t, func(t *testing.T) {
				c, copied := newFailedCluster(t), memstore.New()
				c.setState(clustermap.Up, all...)
				storeHeartbeat(t, c.Store, all...)
				for _, process := range test.stopped {
					c.sealCleanly(process)
				}
				for _, process := range test.stopping {
					time.AfterFunc(heartbeat.Interval, func() { c.sealCleanly(process) })
				}
				for index := range test.heartbeatCount {
					time.AfterFunc(time.Duration(index+1)*heartbeat.Interval,
						func() { storeHeartbeat(t, c.Store, test.running...) })
				}
				startTime := time.Now()
				result, err := NewTransfer(c.Store, copied).Backup(t.Context(), 1)
				requireSuccess(t, err)
				if elapsed := time.Since(startTime); elapsed > test.maxDuration {
					t.Errorf("the backup took %v, expected at most %v", elapsed, test.maxDuration)
				}
				if strings.Contains(strings.Join(result.Warnings, ""), "no heartbeat") != test.expectsWarning {
					t.Errorf("the warnings are %q, expected one: %t", result.Warnings, test.expectsWarning)
				}
				expectRestoredEnd(t, copied, 1, test.expectsLoss)
			})
		})
	}
}
