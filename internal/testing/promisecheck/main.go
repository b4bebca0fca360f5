// Command promisecheck records what clients of every shard send and receive while someone else injects
// faults, and checks the record against each documented promise. journal/promise-check.md describes its use.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli"
)

type recordCommand struct {
	Connection cli.ClientFlags `embed:""`
	Options    RecordOptions   `embed:""`
	File       string          `arg:"" help:"The recording to write."`
}

func (c *recordCommand) Run(ctx context.Context) error {
	connection, err := c.Connection.Options()
	if err != nil {
		return err
	}
	r, err := recordLoad(ctx, connection, c.Options)
	if err != nil {
		return err
	}
	return r.save(c.File)
}

type auditCommand struct {
	Connection  cli.ClientFlags `embed:""`
	BackupStart time.Time       `placeholder:"TIME" help:"The endpoint is a cluster restored from a backup that began at this RFC 3339 time."`
	File        string          `arg:"" help:"The recording to read."`
	Output      string          `arg:"" help:"The recording to write."`
}

func (c *auditCommand) Run(ctx context.Context) error {
	connection, err := c.Connection.Options()
	if err != nil {
		return err
	}
	r := &recorder{}
	if r.recording, err = loadRecording(c.File); err != nil {
		return err
	}
	if r.cluster, err = client.New(connection); err != nil {
		return err
	}
	defer r.cluster.Close()
	if c.BackupStart.IsZero() {
		err = r.auditCluster(ctx)
	} else {
		err = r.auditRestoredCluster(ctx, c.BackupStart)
	}
	if err != nil {
		return err
	}
	return r.save(c.Output)
}

type checkCommand struct {
	File            string        `arg:"" help:"An audited recording."`
	Faults          []byte        `arg:"" type:"filecontent" help:"File with a JSON array of the injected faults."`
	ErasureDeadline time.Duration `default:"30m" help:"The nodes' --erasure-delay."`
}

func (c *checkCommand) Run() error {
	var faults []fault
	decoder := json.NewDecoder(bytes.NewReader(c.Faults))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&faults); err != nil {
		return fmt.Errorf("decode the faults: %w", err)
	}
	r, err := loadRecording(c.File)
	if err != nil {
		return err
	}
	result := checkRecording(r, faults, c.ErasureDeadline)
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil || len(result.Violations) == 0 {
		return err
	}
	return fmt.Errorf("%d promises are violated", len(result.Violations))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	var commands struct {
		Record recordCommand `cmd:"" help:"Send load to a partition of the shards, follow its changes, and save the recording."`
		Audit  auditCommand  `cmd:"" help:"Add to a recording what a cluster now holds."`
		Check  checkCommand  `cmd:"" help:"Check an audited recording, and print the verdict as JSON."`
	}
	command := kong.Parse(&commands, kong.Name("promisecheck"), kong.Vars{"default_endpoint": "none"},
		kong.BindTo(ctx, (*context.Context)(nil)))
	command.FatalIfErrorf(command.Run())
}
