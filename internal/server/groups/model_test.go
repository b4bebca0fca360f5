package groups

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Each partition of the model is one shard.
const modelShardCount = 2

// modelLease is a page that a consumer has received.
type modelLease struct {
	name                string
	shard               int
	first, last         uint64
	isOver, isCommitted bool
}

// model restates a group's promises: pages start at the committed position, and only the latest lease commits.
type model struct {
	*rapid.T
	cluster   *fakeCluster
	group     *Group
	offers    []Offer
	leases    []*modelLease
	committed [modelShardCount]uint64
	isBusy    [modelShardCount]bool
}

func (m *model) findOffer() Offer {
	options := client.ChangeOptions{Limit: rapid.IntRange(1, 3).Draw(m.T, "limit")}
	offer, err := findOfferNow(m.group, options)
	if err != nil {
		m.Fatal(err)
	}
	hasFreeChange := false
	for shard := range modelShardCount {
		hasFreeChange = hasFreeChange || !m.isBusy[shard] && m.committed[shard] < m.cluster.logLength[shard]
	}
	if hasChanges := len(offer.Page.Changes) > 0; hasChanges != hasFreeChange {
		m.Fatalf("the offer has changes: %t, expected %t", hasChanges, hasFreeChange)
	} else if hasChanges {
		m.offers = append(m.offers, offer)
	}
	return offer
}

func parseIndex(revision client.Revision) uint64 {
	position, _ := record.ParsePosition(string(revision))
	return position.Index
}

// takeLease returns nil if the offer is stale.
func (m *model) takeLease(offer *Offer, losesReply bool) *modelLease {
	m.cluster.losesReply = losesReply
	name, err := m.group.Lease(m.Context(), offer, time.Second)
	if m.cluster.losesReply = false; name == "" && err == nil {
		return nil
	}
	changes := offer.Page.Changes
	lease := &modelLease{
		name: name, shard: changes[0].Shard, first: parseIndex(changes[0].Revision),
		last: parseIndex(changes[len(changes)-1].Revision),
	}
	if m.isBusy[lease.shard] || lease.first != m.committed[lease.shard]+1 {
		m.Fatalf("the lease is %+v, with the commits %v and the busy partitions %v", lease, m.committed, m.isBusy)
	}
	for _, earlier := range m.leases {
		earlier.isOver = earlier.isOver || earlier.shard == lease.shard
	}
	if m.isBusy[lease.shard] = true; name != "" {
		m.leases = append(m.leases, lease)
	}
	return lease
}

func (m *model) commit(lease *modelLease, losesReply bool) {
	m.cluster.losesReply = losesReply
	err := m.group.Commit(m.Context(), lease.name)
	m.cluster.losesReply, m.cluster.beforeWrite = false, nil
	isLastCommit := lease.isCommitted && m.committed[lease.shard] == lease.last
	switch isRefused := errors.Is(err, client.ErrConditionFailed); {
	case isRefused != (lease.isOver && !isLastCommit):
		m.Fatalf("the commit of %+v gave %v, with the commits %v", lease, err, m.committed)
	case !lease.isOver:
		m.committed[lease.shard], m.isBusy[lease.shard], lease.isOver, lease.isCommitted = lease.last, false, true, true
	}
}

func (m *model) expireLeases() {
	maps.DeleteFunc(m.cluster.rows, func(key string, _ record.Row) bool { return strings.HasSuffix(key, busySuffix) })
	m.isBusy, m.cluster.nowUs = [modelShardCount]bool{}, m.cluster.nowUs+refreshInterval.Microseconds()
}

func (m *model) poll() *modelLease {
	if offer := m.findOffer(); len(offer.Page.Changes) > 0 {
		return m.takeLease(&offer, false)
	}
	return nil
}

func TestGroupMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{T: t, cluster: newFakeCluster(modelShardCount)}
		m.group = newTestGroup(t, m.cluster, NewProber(t.Context()), "g")
		m.findOffer()
		drawLease := func() *modelLease {
			if len(m.leases) == 0 {
				t.Skip("no lease")
			}
			return m.leases[len(m.leases)-1-rapid.IntRange(0, len(m.leases)-1).Draw(t, "lease")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(*rapid.T) {
				m.cluster.logLength[rapid.IntRange(0, modelShardCount-1).Draw(t, "shard")] += 2
			},
			"find":   func(*rapid.T) { m.findOffer() },
			"poll":   func(*rapid.T) { m.poll() },
			"expire": func(*rapid.T) { m.expireLeases() },
			"lease late": func(*rapid.T) {
				if len(m.offers) > 0 {
					m.takeLease(new(rapid.SampledFrom(m.offers).Draw(t, "offer")), rapid.Bool().Draw(t, "loses reply"))
				}
			},
			"commit": func(*rapid.T) { m.commit(drawLease(), rapid.Bool().Draw(t, "loses reply")) },
			"pause within commit": func(*rapid.T) {
				lease := drawLease()
				m.cluster.beforeWrite = func() {
					m.expireLeases()
					m.poll()
				}
				m.commit(lease, false)
			},
		})
		m.expireLeases()
		for lease := m.poll(); lease != nil; lease = m.poll() {
			m.commit(lease, false)
		}
		if !slices.Equal(m.committed[:], m.cluster.logLength) {
			t.Fatalf("the group ends at %v, expected %v", m.committed, m.cluster.logLength)
		}
	})
}

func TestCursorWithoutChangesKeepsUpWithTheClock(t *testing.T) {
	cluster := newFakeCluster(modelShardCount)
	group := newTestGroup(t, cluster, NewProber(t.Context()), "g")
	for _, nowUs := range []int64{1, time.Hour.Microseconds()} {
		cluster.nowUs = nowUs
		_, err := group.FindOffer(t.Context(), client.ChangeOptions{}, time.Time{}, cluster.ReadChanges)
		described, describeErr := describeGroup(group)
		if err != nil || describeErr != nil || len(described.Partitions) != modelShardCount {
			t.Fatal(described, err, describeErr)
		}
		for _, partition := range described.Partitions {
			if issuedUs := change.PeekCursor(partition.Cursor).IssuedUs; issuedUs != nowUs {
				t.Errorf("a cursor is from %d, expected %d", issuedUs, nowUs)
			}
		}
	}
}
