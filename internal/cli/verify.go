package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	verifyAttemptCount      = 8
	verifyStreamBufferBytes = 64 << 20
)

// VerifyCommand reads a cluster's objects and reports those that are missing or damaged. It needs
// no running node and changes nothing.
type VerifyCommand struct {
	Bucket         string `required:"" placeholder:"s3://NAME/PREFIX" help:"Bucket and prefix of the cluster. That of 'qshard dev' is ${default_bucket}."`
	BucketEndpoint string `placeholder:"URL" help:"S3 endpoint, if the bucket is not on AWS. That of 'qshard dev' is http://127.0.0.1:7400."`
	JSON           bool   `help:"Print the report as JSON."`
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
	Problems          []string `json:"problems"`
}

// Run implements the command. It fails if any object is missing or damaged.
func (c *VerifyCommand) Run(ctx context.Context, streams *Streams) error {
	store, err := s3store.Open(ctx, s3store.Config{URL: c.Bucket, Endpoint: c.BucketEndpoint, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer store.Close()
	report, err := verifyBucket(ctx, bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: verifyAttemptCount})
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

func verifyBucket(ctx context.Context, client bucket.Client) (*verifyReport, error) {
	stored, mapErr := clustermap.Load(ctx, client)
	if _, isCorrupt := errors.AsType[*record.Error](mapErr); mapErr != nil && !isCorrupt && !errors.Is(mapErr, bucket.ErrNotFound) {
		return nil, mapErr
	}
	streamObjectCount, problems, err := logstream.Verify(ctx, client)
	if err != nil {
		return nil, err
	}
	tables, err := storage.Verify(ctx, client)
	if err != nil {
		return nil, err
	}
	problems = append(problems, tables.Problems...)
	switch {
	case mapErr == nil:
		lost, err := findLostManifests(ctx, client, stored.Map, tables.ShardsWithoutManifest)
		if err != nil {
			return nil, err
		}
		problems = append(problems, lost...)
	case !errors.Is(mapErr, bucket.ErrNotFound):
		problems = append(problems, mapErr)
	case streamObjectCount+tables.ManifestCount+tables.OrphanCount+len(problems) == 0:
		return nil, errors.New("no cluster exists under this prefix")
	default:
		problems = append(problems, record.NewCorruptionError(clustermap.Key, mapErr))
	}
	report := &verifyReport{
		OK: len(problems) == 0, ManifestCount: tables.ManifestCount, TableCount: tables.TableCount, RowCount: tables.RowCount,
		TableBytes: tables.StoredBytes, OrphanCount: tables.OrphanCount, OrphanBytes: tables.OrphanBytes,
		StreamObjectCount: streamObjectCount, Problems: []string{},
	}
	for _, problem := range problems {
		report.Problems = append(report.Problems, problem.Error())
	}
	return report, nil
}

// findLostManifests checks shards that have tables but no manifest. That is normal during a
// shard's first checkpoint, and a log stream then still holds its first entry.
func findLostManifests(ctx context.Context, client bucket.Client, m *clustermap.Map, shards []record.ShardID) (problems []error, err error) {
	for index := 0; index < len(m.Members) && len(shards) > 0; index++ {
		contents, err := logstream.Stream{Client: client, ID: m.Members[index].Incarnation}.Read(ctx, &logstream.Request{Shards: shards, Window: &logstream.Window{LimitBytes: verifyStreamBufferBytes}})
		if _, isCorrupt := errors.AsType[*record.Error](err); err != nil && !isCorrupt {
			return nil, err
		}
		shards = slices.DeleteFunc(shards, func(shard record.ShardID) bool {
			log := contents.Logs[shard]
			return log != nil && slices.ContainsFunc(log.Runs, func(run record.Run) bool { return run.Previous.IsZero() })
		})
	}
	for _, shard := range shards {
		// The checkpoint may have ended since the listing.
		checkpoint, err := storage.ReadCheckpoint(ctx, client, shard)
		if err != nil {
			return nil, err
		}
		if checkpoint.Position.IsZero() {
			problems = append(problems, record.NewCorruptionError(manifest.GetObjectKey(shard), bucket.ErrNotFound))
		}
	}
	return problems, nil
}

func printVerifyReport(output io.Writer, report *verifyReport) {
	fmt.Fprintf(output, "Manifests: %d\nTables: %d, with %d rows in %s\nUnreferenced tables: %d, with %s\nLog stream objects: %d\n",
		report.ManifestCount, report.TableCount, report.RowCount, humanize.IBytes(uint64(report.TableBytes)),
		report.OrphanCount, humanize.IBytes(uint64(report.OrphanBytes)), report.StreamObjectCount)
	for _, problem := range report.Problems {
		fmt.Fprintf(output, "Problem: %s\n", escapeText(problem))
	}
	if report.OK {
		fmt.Fprintln(output, "All objects are intact.")
	}
}
