package reader

import (
	"slices"

	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A lookup in one run is a chain of dependent loads, most of which miss the processor's caches. So a read takes
// each step for all runs before the next, and the misses of the runs overlap. See journal/decisions/cheap-lookups.md.

// expectedRunCount is above the number of runs of most shards.
const expectedRunCount = 12

// probe is the table of a run that may have a key.
type probe struct {
	run  manifest.Run
	info *table.Info
	// root and partition are nil unless they are in the memory cache, and partition also without root.
	root            *table.Root
	partition       *table.Partition
	partitionOffset int64
	// keyHash is meaningful if needsOnlyKey.
	needsOnlyKey bool
	keyHash      uint64
}

func (p *probe) getPartitionKey() cache.Key {
	return cache.Key{Table: p.info.ID, Offset: p.partitionOffset}
}

// appendProbes appends a probe for each run whose bounds cover key.Account, the newest first.
func (s *Source) appendProbes(dst []probe, m *manifest.Manifest, key *row.Key) []probe {
	for _, run := range m.Runs {
		if info := run.FindTable(key); info != nil {
			dst = append(dst, probe{run: run, info: info})
		}
	}
	for index := range dst {
		p := &dst[index]
		if root, isCached := s.cache.Get(extent{p.info, p.info.GetRootLocation()}.getKey()).(*table.Root); isCached {
			p.root, p.partitionOffset = root, root.GetOffset(root.FindPartition(key))
			s.cache.Prefetch(p.getPartitionKey())
		}
	}
	// A run that misses here is counted when it is loaded.
	hitCount := 0
	for index := range dst {
		if p := &dst[index]; p.root != nil {
			if p.partition, _ = s.cache.Get(p.getPartitionKey()).(*table.Partition); p.partition != nil {
				prefetch.Load(p.partition)
				hitCount += 2
			}
		}
	}
	s.hitCounter.CountHits(hitCount)
	return dst
}

func prefetchFilters(probes []probe, keyHash uint64) {
	for index := range probes {
		// The filter is faster than the directory, but says nothing about deletions.
		probes[index].needsOnlyKey, probes[index].keyHash = probes[index].info.MaxDeletionIndex == 0, keyHash
		if partition := probes[index].partition; partition != nil {
			partition.PrefetchFilter(keyHash)
		}
	}
}

func prefetchAccounts(probes []probe, account []byte) {
	for index := range probes {
		if partition := probes[index].partition; partition != nil {
			partition.PrefetchIndexes()
		}
	}
	for index := range probes {
		if partition := probes[index].partition; partition != nil {
			partition.PrefetchAccount(account)
		}
	}
}

// isExcludedOnDisk reports whether the stored partition of key shows that its run has nothing for the read. So old
// data, whose metadata far exceeds the memory, costs little for each such run, and evicts nothing. A partition that is
// read again soon, or for which there is capacity, is loaded instead.
func (s *Source) isExcludedOnDisk(p *probe, key *row.Key) bool {
	if s.canBlock() || p.root == nil || s.cache.HasFreeMemory() {
		return false
	}
	l, stored := s.loop, part{extent: extent{p.info, p.root.GetLocation(p.root.FindPartition(key))}}
	if stored.StoredBytes > maxReusedBytes || l.remainingBytes < loopPartBytes || l.noteRead(&stored) {
		return false
	}
	l.remainingBytes -= loopPartBytes
	l.compressed = slices.Grow(l.compressed[:0], stored.StoredBytes)[:stored.StoredBytes]
	if !s.cache.TryReadDisk(p.info, stored.Location, l.compressed) {
		return false
	}
	partition := table.StoredPartition{Info: p.info, Location: stored.Location, Stored: l.compressed}
	if p.needsOnlyKey && !partition.LacksKey(p.keyHash) || !p.needsOnlyKey && !partition.LacksAccount(key.Account) {
		return false
	}
	s.hitCounter.CountMiss()
	s.hasUsedDisk = true
	return true
}

// loadProbedPartition returns the partition of key for the first of probes, or an empty one if the read needs nothing
// of it. The others share a round of GETs.
func (s *Source) loadProbedPartition(probes []probe, key *row.Key) (*table.Partition, error) {
	if probes[0].partition != nil {
		return probes[0].partition, nil
	}
	if s.isExcludedOnDisk(&probes[0], key) {
		return table.EmptyPartition, nil
	}
	return s.loadKeyPartition(probes[0].info, key, func() (others []*table.Info) {
		for index := 1; index < len(probes); index++ {
			others = append(others, probes[index].info)
		}
		return others
	})
}
