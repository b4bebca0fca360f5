package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// verifyParallelism is the number of shards that Verify checks at once.
	verifyParallelism = 64
	// verifyChunkBytes is about the most that Verify reads of a shard at once.
	verifyChunkBytes = 4 << 20
	// maxManifestVersionCount bounds how often Verify follows a running owner to a newer manifest.
	maxManifestVersionCount = 16
)

// Report is the result of Verify.
type Report struct {
	ManifestCount, TableCount int
	// RowCount includes tombstones and replaced versions that compaction has not yet dropped.
	RowCount, StoredBytes int64
	// Orphans are listed tables that no manifest names. They are garbage or about to be committed.
	OrphanCount int
	OrphanBytes int64
	// ShardsWithoutManifest have tables but no manifest: it is lost, or their first checkpoint has
	// not ended. Only the log streams tell which.
	ShardsWithoutManifest []record.ShardID
	// Problems are the missing and damaged objects, as *record.Error with CodeDataCorrupt.
	Problems []error
}

// Verify reads every manifest and all of every table that they name, and changes nothing. The
// cluster may be running. An error means that the bucket could not be read.
func Verify(ctx context.Context, client bucket.Client) (Report, error) {
	objects, err := client.List(ctx, "shards/")
	if err != nil {
		return Report{}, err
	}
	var shards []record.ShardID
	listedBytes := map[table.ID]int64{}
	for _, object := range objects {
		if shard, isManifest := manifest.ParseObjectKey(object.Key); isManifest {
			shards = append(shards, shard)
		} else if id, isTable := table.ParseObjectKey(object.Key); isTable {
			listedBytes[id] = object.SizeBytes
		}
	}
	slices.Sort(shards)
	results := make([]shardReport, len(shards))
	err = client.Runtime.RunParallel(ctx, len(shards), verifyParallelism, func(ctx context.Context, index int) error {
		return results[index].verify(ctx, client, shards[index])
	})
	var report Report
	for _, result := range results {
		report.add(result, listedBytes)
	}
	for id, sizeBytes := range listedBytes {
		report.OrphanCount++
		report.OrphanBytes += sizeBytes
		if _, hasManifest := slices.BinarySearch(shards, id.Shard); !hasManifest {
			report.ShardsWithoutManifest = append(report.ShardsWithoutManifest, id.Shard)
		}
	}
	slices.Sort(report.ShardsWithoutManifest)
	report.ShardsWithoutManifest = slices.Compact(report.ShardsWithoutManifest)
	return report, err
}

// add counts a shard, and removes its tables from listedBytes.
func (r *Report) add(result shardReport, listedBytes map[table.ID]int64) {
	r.Problems = append(r.Problems, result.problems...)
	if result.manifest == nil {
		return
	}
	r.ManifestCount++
	for info := range result.manifest.Tables() {
		r.TableCount++
		r.RowCount += info.RowCount
		r.StoredBytes += info.SizeBytes()
		delete(listedBytes, info.ID)
	}
}

type shardReport struct {
	manifest *manifest.Manifest
	problems []error
}

func isCorruption(err error) bool { return errors.Is(err, &record.Error{Code: record.CodeDataCorrupt}) }

// verify checks a shard's tables. After a 404 it reloads the manifest: only a table that is still
// named is lost.
func (r *shardReport) verify(ctx context.Context, client bucket.Client, shard record.ShardID) error {
	checked, missing := map[table.ID]bool{}, map[table.ID]bool{}
	for range maxManifestVersionCount {
		var err error
		if r.manifest, err = manifest.Load(ctx, client, shard); isCorruption(err) {
			r.problems = append(r.problems, err)
			return nil
		} else if err != nil {
			return err
		}
		isComplete := true
		for info := range r.manifest.Tables() {
			switch {
			case checked[info.ID]:
				continue
			case missing[info.ID]:
				err = record.NewCorruptionError(info.ID.ObjectKey(), bucket.ErrNotFound)
			default:
				err = verifyTable(reader.NewSource(ctx, client, nil, nil), info, r.manifest.Checkpoint.Position)
			}
			if _, missing[info.ID] = errors.AsType[*reader.MissingTableError](err); missing[info.ID] {
				isComplete = false
				continue
			}
			if checked[info.ID] = true; isCorruption(err) {
				r.problems = append(r.problems, err)
			} else if err != nil {
				return err
			}
		}
		if isComplete {
			return nil
		}
	}
	return fmt.Errorf("the tables of shard %d were replaced %d times while they were being verified", shard, maxManifestVersionCount)
}

// verifyTable checks the checksums, and that the rows agree with the metadata and the manifest.
func verifyTable(source *reader.Source, info *table.Info, checkpoint record.Position) error {
	loaded, err := source.LoadMetadata(info)
	if err != nil {
		return err
	}
	metadata, rowCount := loaded[0], int64(0)
	var previous row.Key
	for rows := source.StreamRows(metadata, verifyChunkBytes); ; {
		next, err := rows.Next()
		if err != nil {
			return err
		}
		if next == nil {
			break
		}
		if problem := describeRowProblem(metadata, next, &previous, checkpoint); problem != "" {
			return record.NewCorruptionError(info.ID.ObjectKey(), fmt.Errorf("the row with revision %s %s", next.Revision, problem))
		}
		if previous.Set(&next.Key); !next.IsRequest() {
			rowCount++
		}
	}
	if rowCount != info.RowCount {
		return record.NewCorruptionError(info.ID.ObjectKey(), fmt.Errorf("it has %d rows, expected %d", rowCount, info.RowCount))
	}
	return nil
}

func describeRowProblem(metadata *table.Metadata, next *row.Row, previous *row.Key, checkpoint record.Position) string {
	var account row.Row
	switch {
	case next.Compare(previous) <= 0:
		return "is out of order"
	case next.Compare(&metadata.Info.First) < 0 || next.Compare(&metadata.Info.Last) > 0:
		return "is outside the table's bounds"
	case next.Revision.IsAfter(checkpoint):
		return "is beyond the manifest's checkpoint"
	case !metadata.MayContain(next.Hash()):
		return "is missing from the filter"
	case next.IsRequest():
		return ""
	case !metadata.FindAccount(next.Account, &account):
		return "has no account in the directory"
	case next.Revision.IsAfter(account.Revision) || next.Revision.Index < account.DeletionIndex:
		return "contradicts its account's revision or deletion"
	}
	return ""
}
