package groups

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Each cursor repeats the group's filter, and one write creates them all. So a filter whose copies would exceed
// maxRepeatedFilterBytes has a record of its own, and the stored cursors omit it.
const (
	maxRepeatedFilterBytes      = 1 << 20
	filterCollection, filterKey = "filter", "filter"
)

// storedFilter is the value of that record.
type storedFilter struct {
	AccountPrefix string   `json:"account_prefix"`
	Collections   []string `json:"collections"`
}

// newFilterPut returns the record of a new group's filter and its partition.FilterHash, or 0 if it needs none.
func (g *Group) newFilterPut(filter change.Filter, partitionCount int) (_ client.Operation, hash uint64) {
	value, err := json.Marshal(storedFilter(filter))
	if err != nil || len(value)*partitionCount <= maxRepeatedFilterBytes || g.ClusterVersion < clusterversion.V6 {
		return newFilterDelete(), 0
	}
	return client.Operation{Collection: filterCollection, Key: filterKey, Value: value}, hashFilter(value)
}

func newFilterDelete() client.Operation {
	return client.Operation{Collection: filterCollection, Key: filterKey, Delete: true}
}

func hashFilter(value []byte) uint64 { return xxhash.Sum64(value) | 1 }

// restoreFilter puts the filter back into the cursors of a partition that has just been read.
func (g *Group) restoreFilter(ctx context.Context, p *partition) error {
	if p.FilterHash == 0 {
		return nil
	}
	page, err := g.readRecord(ctx, filterCollection, filterKey)
	if err != nil {
		return err
	} else if len(page.Rows) == 0 || hashFilter(page.Rows[0].Value) != p.FilterHash {
		return g.newNotFoundError() // The group of p has been deleted since.
	}
	var filter storedFilter
	if err := json.Unmarshal(page.Rows[0].Value, &filter); err != nil {
		return record.Errorf(record.CodeDataCorrupt, "the filter of group %q: %v", g.name, err)
	}
	p.replaceFilter(change.Filter(filter))
	return nil
}

func (p *partition) replaceFilter(filter change.Filter) {
	p.Cursor, p.NextCursor = change.ReplaceFilter(p.Cursor, filter), change.ReplaceFilter(p.NextCursor, filter)
}
