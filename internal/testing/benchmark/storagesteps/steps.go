// Package storagesteps measures memory, reads and space, through the Go client and the HTTP API. It checks every
// answer and each node's memory limit, and checks no other measurement.
package storagesteps

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/testing/testcluster"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// Options are the flags of a run. With --run-dir, a later run continues with its data.
type Options struct {
	Cluster testcluster.Options `kong:"embed,set=shards=4096,set=memory_limit=256MiB,set=cache_limit=32MiB"`
	Load    Load                `embed:"" group:"Load"`
	Steps   []string            `arg:"" enum:"${steps}" help:"Steps to run in order: ${enum}."`
}

// Load describes the steps' requests.
type Load struct {
	Accounts       int           `default:"100000" help:"Accounts that fill and churn write."`
	Records        int           `default:"10" help:"Records in each of them."`
	DeletedRecords int           `default:"100000" help:"Records that delete-collection deletes."`
	ValueSize      int           `default:"1024" help:"Bytes of incompressible data in a value."`
	Rate           int           `default:"20000" help:"Writes a second of bench, fill and churn."`
	Duration       time.Duration `default:"1m" help:"Length of bench and idle, and of each load of overload."`
	Overload       string        `help:"Run only the loads of overload whose name contains this text."`
}

var steps = map[string]func(*runner, context.Context) error{
	"bench":             (*runner).runBench,
	"fill":              (*runner).fill,
	"settle":            (*runner).settle,
	"idle":              (*runner).measureIdle,
	"dormant":           (*runner).measureColdAccountWrites,
	"reads":             (*runner).measureReads,
	"takeover-reads":    (*runner).measureTakeoverReads,
	"failover":          (*runner).measureFailover,
	"failover-reads":    (*runner).measureFailoverReads,
	"restart":           (*runner).measureRestart,
	"crash":             (*runner).measureCrash,
	"churn":             (*runner).measureChurn,
	"erase":             (*runner).measureErasure,
	"large-account":     (*runner).measureLargeAccount,
	"overload":          (*runner).measureOverload,
	"merge-faults":      (*runner).measureMergeFaults,
	"fill-collection":   (*runner).fillCollection,
	"delete-collection": (*runner).deleteCollection,
	"list-collection":   (*runner).measureCollectionLists,
}

// ListNames returns the names of the steps, separated by commas.
func ListNames() string { return strings.Join(slices.Sorted(maps.Keys(steps)), ",") }

type runner struct {
	*testcluster.Cluster
	Load
}

// Measure runs the steps, and stops the nodes cleanly.
func (o *Options) Measure(ctx context.Context, output io.Writer) (verdict.Result, error) {
	setup := testcluster.Setup{Name: "storage", Output: output}
	return testcluster.Run(ctx, &o.Cluster, setup, func(c *testcluster.Cluster) error {
		defer c.StopGracefully(c.ListNodes()...)
		for _, name := range o.Steps {
			c.LogEvent("step %s", name)
			if err := steps[name](&runner{c, o.Load}, c.Context); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			c.CheckMemory(name)
		}
		return nil
	})
}
