package benchmark

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/testing/dataset"
)

const (
	placeholderBytes = 64 << 20
	// A placeholder's keys and metadata are small, because a restarted node may read all of them.
	placeholderKeyBytes, placeholderMetadataBytes = 4 << 10, 4 << 10
	firstPlaceholderNumber                        = 100_000_000
	// storedSuffixBytes of a placeholder in the oldest run are on disk. They are whole chunks of any size.
	storedSuffixBytes = 4 << 20
	// maxLinkCount is below the limit of ext4 for one file.
	maxLinkCount = 60_000
)

// placeholderRunShares divides a shard's placeholders as merges would, the newest run first. The disks hold all but
// the last run whole, which with the suffixes is a third of the tables.
var placeholderRunShares = []int{1, 4, 16, 64}

// placeholders are the tables of old data that no request reads. Each holds one account that the load never uses,
// between those that it does. The manifests name them, the stand-in lists them, and each is a hard link in the caches.
type placeholders struct {
	clusterID string
	// tables has the runs of each shard.
	tables [][]manifest.Run
}

// addPlaceholders gives the shards in the directory of a stopped stand-in tableCount more tables.
func addPlaceholders(ctx context.Context, directory string, shardCount, tableCount int) (*placeholders, error) {
	p := &placeholders{tables: make([][]manifest.Run, shardCount)}
	var groups []bucketserver.Placeholders
	bucketName, prefix, _ := strings.Cut(strings.TrimPrefix(devcluster.DefaultBucketURL, "s3://"), "/")
	err := dataset.UseDirectory(ctx, directory, func(ctx context.Context, client bucket.Client) error {
		for shard := range record.ShardID(shardCount) {
			m, err := manifest.Load(ctx, client, shard)
			if err != nil || len(m.Runs) == 0 {
				return errors.Join(err, fmt.Errorf("shard %d has no aged table", shard))
			}
			oldest := m.Runs[len(m.Runs)-1][0]
			runs := createPlaceholderRuns(oldest, tableCount/shardCount)
			p.clusterID, p.tables[shard], m.Runs = m.ClusterID, runs, append(m.Runs, runs...)
			if _, err := client.Swap(ctx, manifest.GetObjectKey(shard), m.Encode(), m.ETag); err != nil {
				return err
			}
			groups = append(groups, bucketserver.Placeholders{
				Bucket: bucketName, FirstNumber: firstPlaceholderNumber, Count: uint64(tableCount / shardCount),
				KeyPrefix: fmt.Sprintf("%s/%s%d-", prefix, table.GetKeyPrefix(shard), oldest.ID.Epoch),
				SizeBytes: oldest.SizeBytes() - oldest.DataBytes - oldest.MetadataBytes + placeholderBytes,
			})
		}
		return nil
	})
	return p, errors.Join(err, bucketserver.WritePlaceholders(directory, groups))
}

// createPlaceholderRuns takes the shard, epoch and format from model.
func createPlaceholderRuns(model *table.Info, tableCount int) (runs []manifest.Run) {
	random, shareSum := rand.New(rand.NewPCG(uint64(model.ID.Shard), 0)), 0
	for _, share := range placeholderRunShares {
		shareSum += share
	}
	number, precedingShare := 0, 0
	for _, share := range placeholderRunShares {
		var run manifest.Run
		for precedingShare += share; number < tableCount*precedingShare/shareSum; number++ {
			info := *model
			info.ID.Number, info.RunMemo = uint64(firstPlaceholderNumber+number), nil
			info.DataBytes, info.MetadataBytes = placeholderBytes-placeholderMetadataBytes, placeholderMetadataBytes
			info.KeyBytes, info.RootBytes, info.RowCount = placeholderKeyBytes, placeholderMetadataBytes, 1<<16
			info.MaxIndex, info.MaxDeletionIndex, info.TombstoneBytes, info.RequestBytes = 1, 0, 0, 0
			if info.HasSections {
				info.HotBytes = storedSuffixBytes - placeholderMetadataBytes
			}
			// No name of the load has this suffix.
			account := []byte((&dataset.Account{Index: random.Uint32()}).GetName() + "-" + fmt.Sprint(number))
			name := []byte("3kabcdefghi2a")
			info.First = row.Key{Account: account, Collection: []byte("app.bsky.feed.like"), Name: name}
			info.Last = row.Key{Account: account, Collection: []byte("app.bsky.feed.post"), Name: name}
			run = append(run, &info)
		}
		slices.SortFunc(run, func(a, b *table.Info) int { return a.First.Compare(&b.First) })
		if len(run) > 0 {
			runs = append(runs, run)
		}
	}
	return runs
}

// linkCacheFiles gives each cache directory the files of all placeholders, and returns their size in one.
func (p *placeholders) linkCacheFiles(directories []string) (sizeBytes int64, _ error) {
	sizes := make([]int64, len(directories))
	var group errgroup.Group
	for index, directory := range directories {
		group.Go(func() (err error) {
			sizes[index], err = p.linkDirectory(directory)
			return err
		})
	}
	err := group.Wait()
	return sizes[0], err
}

func (p *placeholders) linkDirectory(directory string) (sizeBytes int64, err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return 0, err
	}
	whole, suffix := &linkSource{storedBytes: placeholderBytes}, &linkSource{storedBytes: storedSuffixBytes}
	for _, runs := range p.tables {
		for index, run := range runs {
			source := whole
			if index == len(runs)-1 {
				source = suffix
			}
			for _, info := range run {
				// Package cache documents these names, which every release shares.
				name := fmt.Sprintf("qshard-%x-%d-%d-%d-%x-%db.cache", xxhash.Sum64String(p.clusterID),
					info.ID.Shard, info.ID.Epoch, info.ID.Number, info.MetadataChecksum, placeholderBytes)
				if err := source.addLink(filepath.Join(directory, name)); err != nil {
					return 0, err
				}
				sizeBytes += source.storedBytes
			}
		}
	}
	return sizeBytes, nil
}

// linkSource creates cache files of which the last storedBytes are present.
type linkSource struct {
	storedBytes int64
	path        string
	linkCount   int
}

func (s *linkSource) addLink(path string) error {
	if s.linkCount++; s.linkCount%maxLinkCount != 1 {
		return os.Link(s.path, path)
	}
	s.path = path
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(bytes.Repeat([]byte{1}, int(s.storedBytes)), placeholderBytes-s.storedBytes)
	return errors.Join(err, file.Close())
}
