package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/backup"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/task"
)

// VerifyCommand reads the objects of a cluster or a backup, and reports those that are missing or
// damaged. It needs no running node and changes nothing.
type VerifyCommand struct {
	Bucket         string          `required:"" placeholder:"s3://NAME/PREFIX" help:"Bucket and prefix of the cluster or backup. That of 'qshard dev' is ${default_bucket}."`
	BucketEndpoint string          `placeholder:"URL" help:"S3 endpoint, if the bucket is not on AWS. That of 'qshard dev' is http://127.0.0.1:7400."`
	Shard          *record.ShardID `placeholder:"N" help:"Check only this shard."`
	WorkerFlags
	JSON bool `help:"Print the report as JSON."`
}

type verifyReport struct {
	OK                bool     `json:"ok"`
	ManifestCount     int      `json:"manifests"`
	TableCount        int      `json:"tables"`
	RowCount          int64    `json:"rows"`
	TableBytes        int64    `json:"table_bytes"`
	OrphanCount       int      `json:"unreferenced_tables"`
	OrphanBytes       int64    `json:"unreferenced_bytes"`
	StreamObjectCount int      `json:"stream_objects"`
	GenerationCount   int      `json:"generations,omitempty"`
	Problems          []string `json:"problems"`
}

// Validate is called by the parser.
func (c *VerifyCommand) Validate() error {
	if c.Shard != nil && c.PartCount != 0 {
		return errors.New("--shard and --part exclude each other")
	}
	return c.validate()
}

// Run implements the command. It fails if any object is missing or damaged.
func (c *VerifyCommand) Run(ctx context.Context, streams *Streams) error {
	store, err := s3store.Open(ctx, s3store.Config{
		URL: c.Bucket, Endpoint: c.BucketEndpoint, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	defer store.Close()
	check := &bucketCheck{backup: backup.NewTransfer(store, nil)}
	check.Client = bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: bucket.JobAttemptCount}
	check.onlyShard, check.BufferBytes = c.Shard, c.getBufferBytes()
	c.configure(check.backup, "")
	check.part = check.backup.Part
	stopProgress := newProgressLine(streams.Error).start(check.formatProgress)
	report, err := check.buildReport(ctx)
	stopProgress()
	if err != nil {
		return fmt.Errorf("verify %s: %w", c.Bucket, err)
	}
	if c.JSON {
		err = printJSON(streams.Output, report)
	} else {
		printVerifyReport(streams.Output, report)
	}
	if err == nil && !report.OK {
		err = fmt.Errorf("%s has missing or damaged objects: %d", c.Bucket, len(report.Problems))
	}
	return err
}

// bucketCheck is one run of the command.
type bucketCheck struct {
	integrity.Verifier
	streams logstream.Report
	backup  *backup.Transfer
	// onlyShard and part select the shards. selected is nil for all.
	onlyShard *record.ShardID
	part      backup.Part
	selected  []record.ShardID
}

func (c *bucketCheck) formatProgress() string {
	if shardCount := c.backup.ShardCount.Load(); shardCount > 0 {
		return fmt.Sprintf("Checked %d of the backup's %d shards", c.backup.DoneShardCount.Load(), shardCount)
	}
	totalBytes := c.TotalBytes.Load()
	if totalBytes == 0 {
		return "Reading log streams and manifests"
	}
	return fmt.Sprintf("Checked %s of %s of tables",
		humanize.IBytes(uint64(c.CheckedBytes.Load())), humanize.IBytes(uint64(totalBytes)))
}

func (c *bucketCheck) buildReport(ctx context.Context) (*verifyReport, error) {
	stored, mapErr := clustermap.LoadChecked(ctx, c.Client)
	if errors.Is(mapErr, bucket.ErrNotFound) {
		if report, err := c.buildBackupReport(ctx); !errors.Is(err, bucket.ErrNotFound) {
			return report, err
		}
	}
	err := mapErr
	if _, isCorrupt := errors.AsType[*record.Error](mapErr); mapErr == nil {
		c.Shards, err = c.part.ListShards(len(stored.Shards), c.onlyShard)
		if len(c.Shards) < len(stored.Shards) {
			c.selected = c.Shards
		}
	} else if isCorrupt || errors.Is(mapErr, bucket.ErrNotFound) {
		if c.onlyShard != nil {
			c.Shards = []record.ShardID{*c.onlyShard}
		} else if c.part.Index > 0 {
			// Without a map the parts are unknown, so the first has all shards.
			c.Shards = []record.ShardID{}
		}
		c.streams, err = logstream.Verify(ctx, c.Client, c.Shards)
	}
	if err != nil {
		return nil, err
	}
	c.Map, c.ReadConstraints = stored.Map, c.readConstraints
	tables, err := c.Run(ctx)
	if err != nil {
		return nil, err
	}
	problems := slices.Concat(c.streams.Problems, tables.Problems)
	switch {
	case mapErr == nil && len(problems) == 0:
		// Any damaged object would be reported again, for each shard that needs it.
		if problems, err = c.verifyRecovery(ctx, stored.Map); err != nil {
			return nil, err
		}
	case mapErr == nil:
	case !errors.Is(mapErr, bucket.ErrNotFound):
		problems = append(problems, mapErr)
	case c.streams.ObjectCount+tables.ManifestCount+tables.OrphanCount+len(problems) == 0:
		return nil, errors.New("no cluster exists under this prefix")
	default:
		problems = append(problems, record.NewCorruptionError(clustermap.Key, mapErr))
	}
	report := &verifyReport{
		ManifestCount: tables.ManifestCount, TableCount: tables.TableCount, RowCount: tables.RowCount,
		TableBytes: tables.StoredBytes, OrphanCount: tables.OrphanCount, OrphanBytes: tables.OrphanBytes,
		StreamObjectCount: c.streams.ObjectCount,
	}
	report.setProblems(problems)
	return report, nil
}

// verifyRecovery returns what would keep a cold start from recovering, although every object is intact.
func (c *bucketCheck) verifyRecovery(ctx context.Context, m *clustermap.Map) (problems []error, _ error) {
	err := cmp.Or(logstream.CheckStreams(ctx, c.Client, m), clustermap.VerifyNumbered(ctx, c.Client, m))
	if record.IsCorruption(err) {
		return []error{err}, nil
	} else if err != nil {
		return nil, err
	}
	return c.backup.VerifyLogs(ctx, m, c.Shards)
}

// buildBackupReport returns bucket.ErrNotFound if the prefix holds no backup.
func (c *bucketCheck) buildBackupReport(ctx context.Context) (*verifyReport, error) {
	checked, err := c.backup.Verify(ctx, c.onlyShard)
	if err != nil {
		return nil, err
	}
	report := &verifyReport{
		ManifestCount: int(checked.SnapshotCount.Load()), TableCount: int(checked.TableCount.Load()),
		RowCount: checked.RowCount.Load(), TableBytes: checked.TableBytes.Load(),
		StreamObjectCount: int(checked.LogCount.Load()), GenerationCount: checked.GenerationCount,
	}
	report.setProblems(checked.Problems)
	return report, nil
}

func (r *verifyReport) setProblems(problems []error) {
	r.OK, r.Problems = len(problems) == 0, []string{}
	for _, problem := range problems {
		r.Problems = append(r.Problems, problem.Error())
	}
}

// readConstraints checks the streams, and returns what they and the map say about each shard.
func (c *bucketCheck) readConstraints(ctx context.Context) (constraints []integrity.Constraint, err error) {
	c.streams, err = logstream.Verify(ctx, c.Client, c.selected)
	if err != nil {
		return nil, err
	}
	// Only a map that is read after the streams has issued all their epochs.
	current, err := clustermap.Load(ctx, c.Client)
	if err != nil {
		return nil, err
	}
	storedVersion := current.Version
	if current.Map, err = logstream.ResolveMap(ctx, c.Client, current.Map, c.streams.Streams); err != nil {
		return nil, err
	}
	if current.Version != storedVersion {
		c.streams.Problems = append(c.streams.Problems, record.NewCorruptionError(clustermap.Key, fmt.Errorf(
			"it was rolled back to version %d; start a node, which restores version %d from its proposal",
			storedVersion, current.Version)))
	}
	// A start fails on a damaged proposal that is newer than the map.
	if _, err := clustermap.LoadProposed(ctx, c.Client, current.Map); record.IsCorruption(err) {
		c.streams.Problems = append(c.streams.Problems, err)
	} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return nil, err
	}
	c.checkRestoredStream(current.Map)
	for index, shard := range current.Shards {
		known := integrity.Constraint{
			Shard: record.ShardID(index), Epoch: shard.GetLastActive().Epoch,
			Floor: record.Floor{Position: shard.GetCheckpointedPosition()},
		}
		for _, stream := range c.streams.Streams {
			// The map's floor covers the stream of a member that it has dropped.
			if current.FindMember(stream.ID) != nil {
				known.Floor = known.Floor.Merge(stream.Floors.Get(known.Shard))
			}
		}
		constraints = append(constraints, known)
	}
	for _, stream := range c.streams.Streams {
		if err := logstream.CheckMap(current.Map, stream); err != nil {
			c.streams.Problems = append(c.streams.Problems, err)
			continue
		}
		for _, extent := range stream.Extents {
			constraints[extent.Shard].LogEnd = record.MaxPosition(constraints[extent.Shard].LogEnd, extent.End)
		}
	}
	return constraints, nil
}

// checkRestoredStream requires the stream that a restore wrote before m. A damaged one has a problem already.
func (c *bucketCheck) checkRestoredStream(m *clustermap.Map) {
	initialOwner := m.FindRestoreOwner()
	isInitialOwner := func(stream logstream.Summary) bool { return stream.ID == initialOwner.Incarnation }
	if initialOwner != nil && !initialOwner.IsCollected && len(c.streams.Problems) == 0 &&
		!slices.ContainsFunc(c.streams.Streams, isInitialOwner) {
		c.streams.Problems = append(c.streams.Problems,
			record.NewCorruptionError(logstream.KeyPrefix+initialOwner.Incarnation.String()+"/", bucket.ErrNotFound))
	}
}

func printVerifyReport(output io.Writer, report *verifyReport) {
	if report.GenerationCount > 0 {
		fmt.Fprintf(output, "Backup generations: %d\n", report.GenerationCount)
	}
	fmt.Fprintf(output,
		"Manifests: %d\nTables: %d, with %d rows in %s\nUnreferenced tables: %d, with %s\nLog stream objects: %d\n",
		report.ManifestCount, report.TableCount, report.RowCount, humanize.IBytes(uint64(report.TableBytes)),
		report.OrphanCount, humanize.IBytes(uint64(report.OrphanBytes)), report.StreamObjectCount)
	for _, problem := range report.Problems {
		fmt.Fprintf(output, "Problem: %s\n", escapeText(problem))
	}
	if report.OK {
		fmt.Fprintln(output, "All objects are intact.")
	}
}
