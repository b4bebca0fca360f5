package backup

import (
	"context"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/reader"
	"github.com/wuhollow/qshard/internal/storage/table"
)

const (
	// searchChunkBytes is about the most that a shardCountSearch reads of a table at once.
	searchChunkBytes = 1 << 20
	// An account fits twice the true count with probability 1/2, so conclusiveAccountCount never all do by chance.
	conclusiveAccountCount = 32
)

// shardCountSearch derives a cluster's shard count from its accounts, each of which is in the shard of its hash modulo
// that count. The snapshots' keys alone cannot tell an interrupted run from the whole of a smaller cluster.
type shardCountSearch struct {
	client bucket.Client
	// listedCount is the highest shard that has a snapshot, plus 1.
	listedCount int

	mutex sync.Mutex
	// candidates has the ascending counts that agree with all accounts so far.
	candidates []int
	// accountHashes has those of up to conclusiveAccountCount accounts.
	accountHashes map[uint64]bool
}

// loadGenerations is loadCatalog for a command that has no cluster to ask for the shard count.
func loadGenerations(ctx context.Context, client bucket.Client) (*catalog, error) {
	c, err := loadCatalog(ctx, client)
	if err != nil || !c.hasUnknownShardCount {
		return c, err
	}
	search := &shardCountSearch{client: client, accountHashes: map[uint64]bool{}}
	if err := search.readSnapshots(ctx, c.clusterID); err != nil || search.hasMissingShards() {
		return c, err
	}
	// If other counts remain, all accounts were read, so this one misplaces none.
	c.hasUnprovenShardCount = len(search.candidates) > 1
	return c, c.rebuildGenerations(ctx, client, search.listedCount)
}

func (s *shardCountSearch) hasMissingShards() bool {
	return len(s.candidates) == 0 || s.candidates[0] > s.listedCount ||
		len(s.candidates) > 1 && len(s.accountHashes) == conclusiveAccountCount
}

// isDecided reports whether no further account can change the result.
func (s *shardCountSearch) isDecided() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.candidates) <= 1 || s.candidates[0] > s.listedCount
}

func (s *shardCountSearch) addAccount(shard record.ShardID, account []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hash := record.HashAccount(account)
	if len(s.accountHashes) < conclusiveAccountCount {
		s.accountHashes[hash] = true
	}
	s.candidates = slices.DeleteFunc(s.candidates,
		func(count int) bool { return record.SelectShard(hash, count) != shard })
}

// readSnapshots skips damaged objects. Whatever needs one reports it.
func (s *shardCountSearch) readSnapshots(ctx context.Context, clusterID string) error {
	shardsByRun, err := listSnapshots(ctx, s.client, 0)
	if err != nil {
		return err
	}
	for _, shards := range shardsByRun {
		s.listedCount = max(s.listedCount, int(slices.Max(shards))+1)
	}
	for count := max(s.listedCount, 1); count <= clustermap.MaxShardCount; count++ {
		s.candidates = append(s.candidates, count)
	}
	for runNumber, shards := range shardsByRun {
		if err := s.client.Runtime.RunParallel(ctx, len(shards),
			parallelShardCount, func(ctx context.Context, index int) error {
				return s.readSnapshot(ctx, clusterID, shards[index], runNumber)
			}); err != nil {
			return err
		}
	}
	return nil
}

func (s *shardCountSearch) readSnapshot(
	ctx context.Context, clusterID string, shard record.ShardID, runNumber uint64,
) error {
	if s.isDecided() {
		return nil
	}
	stored, err := loadSnapshot(ctx, s.client, clusterID, shard, runNumber)
	if record.IsCorruption(err) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, object := range stored.listObjects() {
		switch {
		case s.isDecided():
			return nil
		case object.table != nil:
			err = s.readTable(ctx, object.table)
		default:
			err = s.readLog(ctx, clusterID, shard, object.log)
		}
		if err != nil && !isMissingOrDamaged(err) {
			return err
		}
	}
	return nil
}

func (s *shardCountSearch) readLog(ctx context.Context, clusterID string, shard record.ShardID, stored logRange) error {
	fragment, err := loadLog(ctx, s.client, clusterID, shard, stored)
	if err != nil {
		return err
	}
	for _, entry := range fragment.Entries {
		if entry.Kind() == record.EntryWrite {
			s.addAccount(shard, entry.Write().Account)
		}
	}
	return nil
}

func (s *shardCountSearch) readTable(ctx context.Context, info *table.Info) error {
	source := reader.NewSource(ctx, s.client, nil, nil)
	loaded, err := source.LoadMetadata(info)
	if err != nil {
		return err
	}
	for rows := source.StreamRows(loaded[0], searchChunkBytes); !s.isDecided(); {
		next, err := rows.Next()
		if err != nil || next == nil {
			return err
		}
		if !next.IsRequest() {
			s.addAccount(info.ID.Shard, next.Account)
		}
	}
	return nil
}
