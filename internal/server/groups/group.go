// Package groups lets consumers that come and go share the change stream.
//
// A group has a fixed number of partitions, and no list of members. A poll reads the next page of a free partition and
// leases it, and a commit moves that partition's cursor and frees it. So one page of a partition is out at a time,
// which keeps each account's order, and no consumer's arrival or death needs a rebalance.
//
// All state is in the records of one reserved account, and each change of it is a conditional write. So any node serves
// any request, and retries and failovers are those of ordinary writes:
//
//   - A partition's record has its cursor, and the cursor after the leased page. Its revision names the lease, and
//     is the condition of the commit. Only this decides which changes count as consumed.
//   - A second record marks the partition as busy, and expires. It only keeps others from taking the same page, so no
//     clock can make a group skip a change.
//   - A third record may claim the read of the partition's next page, which only saves work.
//
// See journal/decisions/consumer-groups.md.
package groups

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/writechain"
)

const (
	// MaxPartitionCount lets one page list all records of a group.
	MaxPartitionCount = 256
	maxNameBytes      = 128

	accountPrefix   = record.ReservedAccountPrefix + "group."
	stateCollection = "state"
	busySuffix      = ".busy"
)

// Cluster is the part of client.Gateway that groups use.
type Cluster interface {
	Query(context.Context, *record.Query) (record.Page, error)
	WriteReserved(context.Context, client.Write) (client.Revision, error)
	ReadChanges(context.Context, client.ChangeOptions) (client.ChangePage, error)
	OpenStream(context.Context, client.ChangeOptions) (*change.Cursor, error)
	GetClusterID() string
}

// Group is one request's handle on a group, which need not exist.
type Group struct {
	// RequestID, unless zero, is shared by the attempts of the request. It makes them create, commit or delete once.
	RequestID record.RequestID
	// ClusterVersion decides whether all nodes understand a lease's tag, a filter's own record, and claims.
	ClusterVersion clusterversion.Version

	cluster       Cluster
	prober        *Prober
	name, account string
	authorize     func(*change.Filter) *record.Error
}

// New returns a Group whose calls fail unless authorize admits its filter.
func New(cluster Cluster, prober *Prober, name string, authorize func(*change.Filter) *record.Error) (*Group, error) {
	if err := record.ValidateName("group", []byte(name), maxNameBytes); err != nil {
		return nil, err
	}
	return &Group{
		cluster: cluster, prober: prober, name: name, account: accountPrefix + name,
		authorize: authorize,
	}, nil
}

// partition is the stored state of one of a group's partitions.
type partition struct {
	Cursor string `json:"cursor"`
	// NextCursor follows the leased page. It is empty without a lease.
	NextCursor string `json:"next_cursor,omitzero"`
	// CommittedLease is the revision of the last one that was committed, so that a repeated commit succeeds.
	CommittedLease client.Revision `json:"committed_lease,omitzero"`
	// DefaultStartUs is the start of a group that was created without since, or 0. Nodes of version 5 drop it.
	DefaultStartUs int64 `json:"default_start_us,omitzero"`
	// FilterHash, unless 0, identifies the filter that the stored cursors omit.
	FilterHash uint64 `json:"filter_hash,omitzero"`
	// HasBacklog is the HasMore of the last page, from cluster version 6 on. Polls then claim the partition.
	HasBacklog bool `json:"has_backlog,omitzero"`

	index    int
	revision client.Revision
}

func formatKey(index int) string { return fmt.Sprintf("%03d", index) }

func newPartitionDelete(index int) client.Operation {
	return client.Operation{Collection: stateCollection, Key: formatKey(index), Delete: true}
}

// newPut stores p on the condition that its record has not changed since it was read.
func (p *partition) newPut() client.Operation {
	stored := *p
	if p.FilterHash != 0 {
		stored.replaceFilter(change.Filter{})
	}
	value, _ := json.Marshal(stored) // Its strings are ASCII.
	return client.Operation{Collection: stateCollection, Key: formatKey(p.index), Value: value, IfRevision: p.revision}
}

func (g *Group) write(ctx context.Context, operations ...client.Operation) (client.Revision, error) {
	return g.cluster.WriteReserved(ctx, client.Write{Account: g.account, Operations: operations})
}

// writeOnce is write as the next of chain.
func (g *Group) writeOnce(ctx context.Context, chain *writechain.Chain, operations ...client.Operation) error {
	return chain.Send(func(id record.RequestID) error {
		_, err := g.cluster.WriteReserved(ctx,
			client.Write{Account: g.account, Operations: operations, ID: client.RequestID(id)})
		return err
	})
}

// endChain keeps all attempts of the request from writing from now on. It gives writechain.ErrApplied if one has.
func (g *Group) endChain(ctx context.Context, chain *writechain.Chain) error {
	if g.RequestID == (record.RequestID{}) {
		return nil
	}
	return g.writeOnce(ctx, chain,
		client.Operation{Collection: stateCollection, Key: "absent", Check: true, IfAbsent: true})
}

func ignoreApplied(err error) error {
	if errors.Is(err, writechain.ErrApplied) {
		return nil
	}
	return err
}

func (g *Group) newNotFoundError() error {
	return record.Errorf(record.CodeNotFound, "group %q does not exist", g.name)
}

// readRecord returns no row for an absent record.
func (g *Group) readRecord(ctx context.Context, collection, key string) (record.Page, error) {
	page, err := g.cluster.Query(ctx, &record.Query{
		Kind: record.QueryRecord, Account: []byte(g.account), Collection: []byte(collection), Key: []byte(key),
	})
	if errors.Is(err, client.ErrNotFound) {
		return record.Page{}, nil
	}
	return page, explainEarlierRelease(err)
}

func getFirstRevision(page *record.Page) client.Revision {
	return client.Revision(page.Timelines.GetRevision(page.Rows[0].Revision).String())
}

// readPartition also authorizes the request, so no call can use a cursor without that.
func (g *Group) readPartition(ctx context.Context, index int) (*partition, error) {
	page, err := g.readRecord(ctx, stateCollection, formatKey(index))
	if err != nil {
		return nil, err
	} else if len(page.Rows) == 0 {
		return nil, g.newNotFoundError()
	}
	p := &partition{index: index, revision: getFirstRevision(&page)}
	if err := json.Unmarshal(page.Rows[0].Value, p); err != nil {
		return nil, record.Errorf(record.CodeDataCorrupt, "partition %d of group %q: %v", index, g.name, err)
	}
	if err := g.restoreFilter(ctx, p); err != nil {
		return nil, err
	}
	if failure := g.authorize(new(change.PeekCursor(p.Cursor).Filter)); failure != nil {
		return nil, failure
	}
	return p, nil
}

func (g *Group) newStateKeysQuery() *record.Query {
	return &record.Query{
		Kind: record.QueryRecords, Account: []byte(g.account), Collection: []byte(stateCollection),
		Limit: record.MaxPageLimit, KeysOnly: true,
	}
}

func (g *Group) listStateKeys(ctx context.Context) (record.Page, error) {
	return g.cluster.Query(ctx, g.newStateKeysQuery())
}

// readBusyFlags returns an element for each partition, and none if the group does not exist. It also serves a cluster
// that refuses writes, whose groups a rebuild describes. A lease has the absence of its mark as a condition anyway.
func (g *Group) readBusyFlags(ctx context.Context) (isBusy []bool, _ error) {
	query := g.newStateKeysQuery()
	query.AllowUnloggedExpiry()
	page, err := g.cluster.Query(ctx, query)
	for _, row := range page.Rows {
		// Each mark directly follows its partition.
		if strings.HasSuffix(string(row.Key), busySuffix) {
			isBusy[len(isBusy)-1] = true
		} else {
			isBusy = append(isBusy, false)
		}
	}
	return isBusy, explainEarlierRelease(err)
}

// Describe returns the group's filter, after it has passed each partition to visit. All of their cursors together can
// take megabytes. getContext gives the context of each read, so that a slow visit uses up no timeout.
func (g *Group) Describe(getContext func() context.Context, visit func(client.GroupPartition)) (change.Filter, error) {
	isBusy, err := g.readBusyFlags(getContext())
	if err == nil && len(isBusy) == 0 {
		err = g.newNotFoundError()
	}
	var filter change.Filter
	for index := 0; err == nil && index < len(isBusy); index++ {
		var p *partition
		if p, err = g.readPartition(getContext(), index); err == nil {
			filter = change.PeekCursor(p.Cursor).Filter
			visit(client.GroupPartition{Cursor: p.Cursor, IsLeased: isBusy[index]})
		}
	}
	return filter, err
}

// Delete removes the group, if it exists. It deletes records, since an account's deletion would start an erasure.
func (g *Group) Delete(ctx context.Context) error {
	for chain := writechain.New(g.RequestID, g.account, "delete"); ; {
		first, err := g.readPartition(ctx, 0)
		if errors.Is(err, client.ErrNotFound) {
			return explainEarlierRelease(ignoreApplied(g.endChain(ctx, chain)))
		} else if err != nil {
			return err
		}
		restartUpdates, err := g.newRestartUpdates(ctx, first)
		if errors.Is(err, client.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		var deletes []client.Operation
		for index := range change.PeekPartitionCount(first.Cursor) {
			deletes = append(deletes, newPartitionDelete(index), newBusyDelete(index), newClaimDelete(index))
		}
		// A group that has replaced this one may have other partitions, and another filter.
		deletes[0].IfRevision = first.revision
		deletes = append(append(deletes, newFilterDelete()), restartUpdates...)
		if err := g.writeOnce(ctx, chain, deletes...); !errors.Is(err, client.ErrConditionFailed) {
			return ignoreApplied(err)
		}
	}
}
