package groups

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
)

func TestInheritedGroupRestartsBeforeItsSlowestPartition(t *testing.T) {
	created := time.Unix(1e6, 0).UTC()
	restart, later := created.Add(-time.Minute), created.Add(time.Hour)
	for name, test := range map[string]struct{ since, retainedSince, expected time.Time }{
		"no since":                  {expected: restart},
		"later since":               {since: later, expected: restart},
		"earlier since":             {since: time.Unix(1, 0), expected: time.Unix(1, 0)},
		"dropped history":           {retainedSince: created},
		"dropped history and since": {since: later, retainedSince: created, expected: later},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(modelShardCount)
			group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
			cluster.nowUs = created.UnixMicro()
			consumePage(t, group, client.ChangeOptions{})
			cluster.nowUs, cluster.logLength[1] = later.UnixMicro(), 100
			consumePage(t, group, client.ChangeOptions{})

			cluster.id, cluster.retainedSinceUs = "standby", test.retainedSince.UnixMicro()
			_, err := findOfferNow(group, client.ChangeOptions{})
			if !errors.Is(err, client.ErrCursorExpired) ||
				!strings.HasSuffix(err.Error(), restart.Format(time.RFC3339)) {
				t.Errorf("the poll gave %v, expected an expiry that names %v", err, restart)
			}
			for range 2 {
				requireSuccess(t, group.Delete(t.Context()))
			}
			offer, err := findOfferNow(group, client.ChangeOptions{Since: test.since})
			if test.expected.IsZero() {
				if !errors.Is(err, client.ErrCursorExpired) {
					t.Errorf("the poll gave %v, expected an expiry", err)
				}
				return
			}
			requireSuccess(t, err)
			if sinceUs := change.PeekCursor(offer.Page.Cursor).SinceUs; sinceUs != test.expected.UnixMicro() {
				t.Errorf("the group starts at %v, expected %v", time.UnixMicro(sinceUs), test.expected)
			}
			if requireSuccess(t, group.Delete(t.Context())); len(cluster.rows) > 0 {
				t.Errorf("the deletion of the new group left %d records", len(cluster.rows))
			}
		})
	}
}

func TestSinceIsRefusedIfAnotherPollHasStartedTheGroupLaterByDefault(t *testing.T) {
	now := time.Unix(1e6, 0)
	earlier := now.Add(-time.Second)
	for _, test := range []struct {
		first, second time.Time
		expected      error
	}{{second: earlier, expected: client.ErrInvalidArgument}, {second: now}, {first: now, second: earlier}} {
		cluster := newFakeCluster(modelShardCount)
		cluster.nowUs = now.UnixMicro()
		group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
		consumePage(t, group, client.ChangeOptions{Since: test.first})
		if _, err := findOfferNow(group, client.ChangeOptions{Since: test.second}); !errors.Is(err, test.expected) {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}
