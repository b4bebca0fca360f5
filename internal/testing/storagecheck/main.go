// Command storage-check measures memory, reads and space. It starts the same cluster as
// `qshard dev`, runs the named steps through the Go client and the HTTP API, and checks every answer.
// It reports figures and judges none, except that it fails if a node exceeds its memory limit.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/internal/cli"
)

type options struct {
	Steps []string `arg:"" enum:"${steps}" help:"Steps to run in order: ${enum}."`

	Binary         string       `default:"bin/qshard" help:"The qshard executable."`
	Dir            string       `required:"" help:"Directory of the cluster. A later run continues with its data."`
	BasePort       int          `help:"First port (default: any free range). To continue after an interrupted run, repeat its port."`
	BucketInMemory bool         `help:"Keep the stand-in's objects in memory."`
	Nodes          int          `default:"6" help:"Number of nodes."`
	Shards         int          `default:"4096" help:"Number of shards."`
	MemoryLimit    cli.ByteSize `default:"256MiB" help:"Memory limit of each node."`
	CacheLimit     cli.ByteSize `default:"32MiB" help:"Disk cache of each node."`
	NodeFlag       []string     `sep:"none" help:"A further flag for every node. Repeatable."`

	Accounts       int           `default:"100000" help:"Accounts that fill and churn write."`
	Records        int           `default:"10" help:"Records in each of them."`
	DeletedRecords int           `default:"100000" help:"Records that delete-collection deletes."`
	ValueSize      int           `default:"1024" help:"Bytes of incompressible data in a value."`
	Rate           int           `default:"20000" help:"Writes a second of bench, fill and churn."`
	Duration       time.Duration `default:"1m" help:"Length of bench and idle, and of each load of overload."`
	Overload       string        `help:"Run only the loads of overload whose name contains this text."`
}

var steps = map[string]func(*rig, context.Context) error{
	"bench": (*rig).runBench, "fill": (*rig).fill, "settle": (*rig).settle, "idle": (*rig).measureIdle,
	"dormant": (*rig).measureDormantWrites, "reads": (*rig).measureReads, "takeover-reads": (*rig).measureTakeoverReads,
	"failover": (*rig).measureFailover, "failover-reads": (*rig).measureFailoverReads, "restart": (*rig).measureRestart, "crash": (*rig).measureCrash,
	"churn": (*rig).measureChurn, "erase": (*rig).measureErasure, "large-account": (*rig).measureLargeAccount,
	"overload": (*rig).measureOverload, "merge-faults": (*rig).measureMergeFaults,
	"fill-collection": (*rig).fillCollection, "delete-collection": (*rig).deleteCollection, "list-collection": (*rig).measureCollectionLists,
}

func main() {
	var o options
	kong.Parse(&o, kong.Vars{"steps": strings.Join(slices.Sorted(maps.Keys(steps)), ",")})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runSteps(ctx, &o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "storage-check:", err)
		os.Exit(1)
	}
}

func runSteps(ctx context.Context, o *options) (err error) {
	r, err := startRig(ctx, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.memoryErr, r.client.Close(), r.cluster.Stop()) }()
	for _, name := range o.Steps {
		fmt.Printf("%s (%s)\n", name, time.Now().Format(time.TimeOnly))
		if err := steps[name](r, ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := r.reportPeakMemory(); err != nil {
			return err
		}
	}
	return nil
}

func report(format string, arguments ...any) { fmt.Printf("  "+format+"\n", arguments...) }
