package cli

import (
	"context"
	"fmt"
	"maps"
	"strings"

	"github.com/wuhollow/qshard/client"
)

// SettingFlags are the flags of a node that give a new cluster its settings. An empty one is omitted.
type SettingFlags struct {
	CommitPolicy     string `placeholder:"POLICY" help:"With in-sync, shards keep serving when any two nodes die together. With quorum, a shard that loses its owner and a follower waits for one of them (default: in-sync)."`
	DeclareDeadAfter string `placeholder:"DURATION" help:"Declare a node dead once it has reached neither its peers nor the bucket for this long, at least 10s (default: never). Risk: if it was only paused or cut off from both, its unflushed acknowledged writes can be lost. Use it only where a supervisor ends silent nodes sooner."`
	ErasureDelay     string `placeholder:"DURATION" help:"Longest time that tables and the log keep the bytes of a deleted account (default: 30m)."`
	HistoryRetention string `placeholder:"DURATION" help:"How long the change stream and past states are kept, or 0 to keep none (default: 72h)."`
}

func (f *SettingFlags) getAssignments() client.Settings {
	flags := client.Settings{
		"commit-policy":      f.CommitPolicy,
		"declare-dead-after": f.DeclareDeadAfter,
		"erasure-delay":      f.ErasureDelay,
		"history-retention":  f.HistoryRetention,
	}
	maps.DeleteFunc(flags, func(_, text string) bool { return text == "" })
	return flags
}

// SettingsCommand shows or changes the cluster's settings.
type SettingsCommand struct {
	ClientFlags
	Changes []string `arg:"" optional:"" name:"name=value" help:"New values, as the node's flags of the same names take them, such as history-retention=168h. A lower retention deletes older history for good."`
}

// Validate is called by the parser.
func (c *SettingsCommand) Validate() error {
	_, err := c.parseChanges()
	return err
}

func (c *SettingsCommand) parseChanges() (client.Settings, error) {
	changes := client.Settings{}
	for _, argument := range c.Changes {
		name, text, hasValue := strings.Cut(argument, "=")
		if !hasValue {
			return nil, fmt.Errorf("the argument is %q, expected NAME=VALUE", argument)
		}
		if _, isRepeated := changes[name]; isRepeated {
			return nil, fmt.Errorf("setting %q is given twice", name)
		}
		changes[name] = text
	}
	return changes, changes.Validate()
}

// Run implements the command.
func (c *SettingsCommand) Run(ctx context.Context, streams *Streams) error {
	changes, err := c.parseChanges()
	if err != nil {
		return err
	}
	call := func(ctx context.Context, cluster *client.Client) (client.Settings, error) {
		if len(changes) == 0 {
			return cluster.GetSettings(ctx)
		}
		return cluster.ChangeSettings(ctx, changes)
	}
	current, err := callCluster(ctx, &c.ClientFlags, call)
	if err != nil {
		return err
	}
	return c.printReport(streams.Output, current, strings.ReplaceAll(escapeText(current.String()), " ", "\n"))
}
