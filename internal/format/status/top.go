package status

import (
	"cmp"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Rates are averages over about the last two seconds.
type Rates struct {
	WritesPerSecond       float64 `json:"writes_per_s"`
	ReadsPerSecond        float64 `json:"reads_per_s"`
	WrittenBytesPerSecond float64 `json:"written_bytes_per_s"`
	ReadBytesPerSecond    float64 `json:"read_bytes_per_s"`
	// RefusalsPerSecond counts the attempts that were refused for lack of a resource.
	RefusalsPerSecond float64 `json:"refusals_per_s"`
}

// GetRates returns r, for the types that embed it.
func (r Rates) GetRates() Rates { return r }

// AccountLoad is the traffic of one account.
type AccountLoad struct {
	Account string `json:"account"`
	// Node is the ID of the owner that measured it. A node of cluster version 2 leaves it empty.
	Node string `json:"node,omitempty"`
	Rates
}

// ShardLoad is the traffic of one shard.
type ShardLoad struct {
	Shard int `json:"shard"`
	Rates
}

// Top lists the busiest accounts and shards.
type Top struct {
	Accounts []AccountLoad `json:"accounts"`
	Shards   []ShardLoad   `json:"shards"`
	// SilentNodes has the addresses of the nodes that are up, but whose load is missing.
	SilentNodes []string `json:"silent_nodes,omitempty"`
}

const maxTopLimit = 100

// CheckTopLimit checks Request.Limit.
func CheckTopLimit(limit int) *record.Error {
	if limit < 1 || limit > maxTopLimit {
		return record.Errorf(record.CodeInvalidArgument, "limit is %d, expected 1 to %d", limit, maxTopLimit)
	}
	return nil
}

// SelectTop returns the loads that are among the first count by bytes, writes, reads or refusals. It reorders loads.
func SelectTop[Load interface {
	comparable
	GetRates() Rates
}](loads []Load, count int) []Load {
	top := []Load{}
	for _, getKey := range []func(Rates) float64{
		func(r Rates) float64 { return r.WrittenBytesPerSecond + r.ReadBytesPerSecond },
		func(r Rates) float64 { return r.WritesPerSecond },
		func(r Rates) float64 { return r.ReadsPerSecond },
		func(r Rates) float64 { return r.RefusalsPerSecond },
	} {
		slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(getKey(b.GetRates()), getKey(a.GetRates())) })
		for _, load := range loads[:min(count, len(loads))] {
			if getKey(load.GetRates()) > 0 && !slices.Contains(top, load) {
				top = append(top, load)
			}
		}
	}
	return top
}
