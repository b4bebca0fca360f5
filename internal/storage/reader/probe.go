package reader

import (
	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A lookup in one run is a chain of dependent loads, most of which miss the processor's caches. So a read takes
// each step for all runs before the next, and the misses of the runs overlap. See journal/cheap-lookups.md.

// expectedRunCount is above the number of runs of most shards.
const expectedRunCount = 12

// probe is the table of a run that may have a key.
type probe struct {
	run  manifest.Run
	info *table.Info
	// partition is nil unless it and its root are in the memory cache. partitionOffset is -1 without the root.
	partition       *table.Partition
	partitionOffset int64
}

func (p *probe) getPartitionKey() cache.Key {
	return cache.Key{Table: p.info.ID, Offset: p.partitionOffset}
}

// appendProbes appends a probe for each run whose bounds cover key.Account, the newest first.
func (s *Source) appendProbes(dst []probe, m *manifest.Manifest, key *row.Key) []probe {
	for _, run := range m.Runs {
		if info := run.FindTable(key); info != nil {
			dst = append(dst, probe{run: run, info: info, partitionOffset: -1})
		}
	}
	for index := range dst {
		p := &dst[index]
		if root, isCached := s.cache.Get(extent{p.info, p.info.GetRootLocation()}.getKey()).(*table.Root); isCached {
			p.partitionOffset = root.GetOffset(root.FindPartition(key))
			s.cache.Prefetch(p.getPartitionKey())
		}
	}
	// A run that misses here is counted when it is loaded.
	hitCount := 0
	for index := range dst {
		if p := &dst[index]; p.partitionOffset >= 0 {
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

// loadProbedPartition returns the partition of key for the first of probes. The others share a round of GETs.
func (s *Source) loadProbedPartition(probes []probe, key *row.Key) (*table.Partition, error) {
	if probes[0].partition != nil {
		return probes[0].partition, nil
	}
	return s.loadKeyPartition(probes[0].info, key, func() (others []*table.Info) {
		for index := 1; index < len(probes); index++ {
			others = append(others, probes[index].info)
		}
		return others
	})
}
