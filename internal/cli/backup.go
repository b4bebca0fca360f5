package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/backup"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Without a terminal, progress is printed at intervals that double between these.
const minProgressLogInterval, maxProgressLogInterval = time.Second, time.Minute

// DestinationFlags are common to backup and restore.
type DestinationFlags struct {
	To         string `required:"" placeholder:"s3://NAME/PREFIX" help:"Bucket and prefix of the destination."`
	ToEndpoint string `placeholder:"URL" help:"S3 endpoint of the destination. The default is that of the source; 'aws' selects AWS."`
	ToProfile  string `placeholder:"NAME" help:"Profile in the AWS configuration files with the destination's credentials and region, if they differ from the source's."`
	JSON       bool   `help:"Print the report as JSON."`

	NoServerCopy bool `help:"Upload every table, also if the store could copy it."`
	WorkerFlags
	RunID string `placeholder:"ID" help:"With --part, a name that all workers of this run share, and no earlier run had."`
}

func (f *DestinationFlags) validate() error {
	if (f.Part == nil) != (f.RunID == "") {
		return errors.New("--part and --run-id need each other")
	}
	return f.WorkerFlags.validate()
}

// BackupCommand copies a cluster's bucket.
type BackupCommand struct {
	Bucket         string `required:"" placeholder:"s3://NAME/PREFIX" help:"Bucket and prefix of the cluster. That of 'qshard dev' is ${default_bucket}."`
	BucketEndpoint string `placeholder:"URL" help:"S3 endpoint, if the cluster's bucket is not on AWS. That of 'qshard dev' is http://127.0.0.1:7400."`
	DestinationFlags
	Keep int `default:"7" help:"Number of generations to keep in the destination, with this one."`
}

// Help is the parser's detailed help.
func (*BackupCommand) Help() string {
	return `Each run adds a generation with every write that was flushed when it began, and copies only
the objects that the destination lacks or has damaged. It reads and verifies all that it
reuses. The cluster may be running, and is only read. After an interruption, run the same
command again. With --part, the run is complete once every worker has succeeded.`
}

// Validate is called by the parser.
func (c *BackupCommand) Validate() error {
	if c.Keep < 1 {
		return fmt.Errorf("--keep is %d, expected 1 or more", c.Keep)
	}
	return c.validate()
}

// Run implements the command.
func (c *BackupCommand) Run(ctx context.Context, streams *Streams) error {
	return c.runTransfer(ctx, streams, s3store.Config{
		URL: c.Bucket, Endpoint: c.BucketEndpoint,
	}, func(transfer *backup.Transfer) (backup.Result, string, error) {
		result, err := transfer.Backup(ctx, c.Keep)
		state := "is complete"
		if len(result.SkippedShards) > 0 {
			state = "has skipped the damaged shards"
		} else if err != nil {
			state = "may be incomplete"
		}
		text := fmt.Sprintf("The backup of cluster %s %s. Each generation holds the writes flushed by:",
			escapeText(result.ClusterID), state)
		for _, startTime := range result.GenerationTimes {
			text += "\n  " + startTime.Format(time.RFC3339Nano)
		}
		return result, text, err
	})
}

// RestoreCommand makes a new cluster from a backup.
type RestoreCommand struct {
	From         string `required:"" placeholder:"s3://NAME/PREFIX" help:"Bucket and prefix of the backup."`
	FromEndpoint string `placeholder:"URL" help:"S3 endpoint, if the backup is not on AWS."`
	DestinationFlags
	At time.Time `placeholder:"TIME" help:"Restore the last generation that began by this RFC 3339 time. The default is the newest."`

	AllowSkippedShards bool `help:"Accept a generation that skipped damaged shards. They get their last earlier copy, or are empty."`

	AsStandby bool `help:"Make the new cluster a standby of the one that was backed up, which must still have its history since then."`

	AboveRevision RevisionFlag `placeholder:"REVISION" help:"Give only new revisions that sort above this one, whatever the clocks say. Name the highest that an application has seen."`
}

// Help is the parser's detailed help.
func (*RestoreCommand) Help() string {
	return `The destination must be empty. The new cluster has its own ID and no nodes, and its new revisions
differ from all of the original's. They are also higher, if the original's clocks were right.
After an interruption, run the same command again. With --part, the restore is complete once every
worker has succeeded.`
}

// Validate is called by the parser.
func (c *RestoreCommand) Validate() error { return c.validate() }

// Run implements the command.
func (c *RestoreCommand) Run(ctx context.Context, streams *Streams) error {
	return c.runTransfer(ctx, streams, s3store.Config{
		URL: c.From, Endpoint: c.FromEndpoint,
	}, func(transfer *backup.Transfer) (backup.Result, string, error) {
		transfer.AllowsSkippedShards, transfer.AboveRevision = c.AllowSkippedShards, c.AboveRevision.position
		transfer.AsStandby = c.AsStandby
		result, err := transfer.Restore(ctx, c.At)
		standbyFlag := ""
		if c.AsStandby {
			standbyFlag = " --standby-of URL"
		}
		return result, fmt.Sprintf(
			"The backup of %s is restored as cluster %s. Start its nodes with --bucket %s --shards %d%s.",
			result.StartTime.Format(time.RFC3339Nano), result.ClusterID,
			escapeText(c.To), result.ShardCount, standbyFlag), err
	})
}

type transferReport struct {
	ClusterID       string      `json:"cluster_id"`
	Time            time.Time   `json:"time"`
	GenerationTimes []time.Time `json:"generations"`
	ShardCount      int64       `json:"shards"`
	CopiedCount     int64       `json:"copied_objects"`
	CopiedBytes     int64       `json:"copied_bytes"`
	ReusedCount     int64       `json:"reused_objects"`
	ReusedBytes     int64       `json:"reused_bytes"`

	ServerCopiedCount int64 `json:"server_copied_objects"`

	MissingParts  []int            `json:"missing_parts,omitempty"`
	SkippedShards []record.ShardID `json:"skipped_shards,omitempty"`
	Warnings      []string         `json:"warnings,omitempty"`
}

// checkNesting refuses a destination within the prefix of the source, or of any cluster or backup, with
// which it would be deleted or copied. Two endpoints can name one store, so it also reads those prefixes.
func checkNesting(ctx context.Context, from, to s3store.Config) error {
	for parent := to; ; {
		end := strings.LastIndex(strings.TrimRight(parent.URL, "/"), "/")
		if end < len("s3://") {
			return nil
		}
		parent.URL = parent.URL[:end]
		content := "the source"
		if parent.Endpoint != from.Endpoint || parent.URL != strings.TrimRight(from.URL, "/") {
			store, err := s3store.Open(ctx, parent)
			if err != nil {
				return err
			}
			content = backup.DescribePrefix(ctx, store)
			store.Close()
		}
		if content != "" {
			return fmt.Errorf("--to %s is inside %s, the prefix of %s; expected a prefix outside it",
				to.URL, parent.URL, content)
		}
	}
}

func (f *DestinationFlags) runTransfer(
	ctx context.Context, streams *Streams, from s3store.Config,
	run func(*backup.Transfer) (backup.Result, string, error),
) error {
	to := s3store.Config{URL: f.To, Endpoint: cmp.Or(f.ToEndpoint, from.Endpoint), Profile: f.ToProfile}
	if f.ToEndpoint == "aws" {
		to.Endpoint, to.IsAWS = "", true
	}
	source, err := s3store.Open(ctx, from)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := s3store.Open(ctx, to)
	if err != nil {
		return err
	}
	defer destination.Close()
	if err := checkNesting(ctx, from, to); err != nil {
		return err
	}
	t := backup.NewTransfer(source, destination)
	t.CheckDestination = destination.CheckRequirements
	t.GetDestinationTimeMs = destination.GetTimeMs
	f.configure(t, f.RunID)
	if !f.NoServerCopy && to.Endpoint == from.Endpoint {
		t.CopyOnServer = destination.NewCopyFunc(source)
	}
	stopProgress := startProgress(streams.Error, func() string { return formatTransfer(&t.Progress) })
	result, text, err := run(t)
	stopProgress()
	if err != nil {
		err = fmt.Errorf("copy %s to %s: %w", from.URL, to.URL, cmp.Or(context.Cause(ctx), err))
	}
	if result.ClusterID == "" {
		return err
	}
	for _, warning := range result.Warnings {
		fmt.Fprintf(streams.Error, "Warning: %s\n", escapeText(warning))
	}
	if f.JSON {
		return cmp.Or(err, printJSON(streams.Output, transferReport{
			result.ClusterID, result.StartTime, result.GenerationTimes,
			t.ShardCount.Load(), t.CopiedCount.Load(), t.CopiedBytes.Load(), t.ReusedCount.Load(), t.ReusedBytes.Load(),
			t.ServerCopiedCount.Load(), result.MissingParts, result.SkippedShards, result.Warnings,
		}))
	}
	if len(result.MissingParts) > 0 {
		text = fmt.Sprintf("Part %d is done. The run is complete once these parts are too: %s.",
			*f.Part, strings.Trim(fmt.Sprint(result.MissingParts), "[]"))
	}
	_, printErr := fmt.Fprintf(streams.Output, "%s.\n%s\n", formatTransfer(&t.Progress), text)
	return cmp.Or(err, printErr)
}

func formatTransfer(p *backup.Progress) string {
	return fmt.Sprintf("%d of %d shards: copied %d objects with %s, reused %d with %s",
		p.DoneShardCount.Load(), p.ShardCount.Load(),
		p.CopiedCount.Load(), humanize.IBytes(uint64(p.CopiedBytes.Load())),
		p.ReusedCount.Load(), humanize.IBytes(uint64(p.ReusedBytes.Load())))
}

// startProgress also shows progress in the log of a scheduled job.
func startProgress(output io.Writer, format func() string) (stop func()) {
	if line := newProgressLine(output); line.isVisible() {
		return line.start(format)
	}
	stopped := make(chan struct{})
	go func() {
		for interval := minProgressLogInterval; ; interval = min(2*interval, maxProgressLogInterval) {
			select {
			case <-time.After(interval):
				fmt.Fprintln(output, format())
			case <-stopped:
				return
			}
		}
	}()
	return func() { stopped <- struct{}{} }
}
