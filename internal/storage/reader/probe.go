package reader

import (
	"slices"

	"github.com/wuhollow/qshard/internal/prefetch"
	"github.com/wuhollow/qshard/internal/storage/cache"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/row"
	"github.com/wuhollow/qshard/internal/storage/table"
)

// A lookup in one run is a chain of dependent loads, most of which miss the processor's caches. So each step is taken
// for all runs of one lookup, or of a Batch, before the next, and their misses overlap.
// See journal/decisions/staged-lookups.md.

// expectedRunCount is above the number of runs of most shards.
const expectedRunCount = 12

// target is what one lookup searches the runs for.
type target struct {
	key row.Key
	// keyHash is that of key if isKeyLookup. Otherwise the lookup needs the account.
	keyHash     uint64
	isKeyLookup bool
}

// probe is the search of one run for a target.
type probe struct {
	run manifest.Run
	// info is nil if the run's bounds exclude the account.
	info *table.Info
	// root and partition are nil unless they are in the memory cache, and partition also without root.
	root        *table.Root
	partition   *table.Partition
	targetIndex int
	// account is that of partition if hasAccount. Both are meaningful only if isAccountSearched.
	account                       table.Account
	isAccountSearched, hasAccount bool
	// These pass from one step to the next.
	needsBlock bool
	candidates row.Interval
	cacheKey   cache.Key
}

// needsOnlyKey reports whether the filter can stand for the directory. It is faster, but says nothing about deletions.
func (p *probe) needsOnlyKey(t *target) bool { return t.isKeyLookup && p.info.MaxDeletionIndex == 0 }

// findAccount is partition.FindAccount for the probe's own partition or, if that is nil, the one that stands for it.
func (p *probe) findAccount(partition *table.Partition, name []byte, dst *table.Account) bool {
	if !p.isAccountSearched {
		return partition.FindAccount(name, dst)
	}
	*dst = p.account
	return p.hasAccount
}

// appendProbes appends an unresolved probe for each run, the newest first.
func appendProbes(dst []probe, m *manifest.Manifest, targetIndex int) []probe {
	for _, run := range m.Runs {
		dst = append(dst, probe{run: run, targetIndex: targetIndex})
	}
	return dst
}

// resolveProbes finds each probe's table, and what the memory cache has of its metadata.
func (s *Source) resolveProbes(probes []probe, targets []target) {
	for step, hasNextStep := 0, true; hasNextStep; step++ {
		hasNextStep = false
		for index := range probes {
			p := &probes[index]
			hasNextStep = p.run.PrefetchTable(step, targets[p.targetIndex].key.Account) || hasNextStep
		}
	}
	for index := range probes {
		p := &probes[index]
		if p.info = p.run.FindTable(&targets[p.targetIndex].key); p.info != nil && s.cache != nil {
			p.cacheKey = extent{p.info, p.info.GetRootLocation()}.getKey()
			s.cache.Prefetch(p.cacheKey)
		}
	}
	if s.cache != nil {
		s.findRoots(probes)
		s.selectPartitions(probes, targets)
		s.findPartitions(probes, targets)
	}
}

func (s *Source) findRoots(probes []probe) {
	for index := range probes {
		if p := &probes[index]; p.info != nil {
			s.cache.PrefetchEntry(p.cacheKey)
		}
	}
	for index := range probes {
		if p := &probes[index]; p.info != nil {
			if p.root, _ = s.cache.Get(p.cacheKey).(*table.Root); p.root != nil {
				prefetch.Load(p.root)
			}
		}
	}
}

// selectPartitions sets the cacheKey of each probe with a root to that of its partition.
func (s *Source) selectPartitions(probes []probe, targets []target) {
	for index := range probes {
		if p := &probes[index]; p.root != nil {
			p.root.PrefetchPrefixes()
		}
	}
	for index := range probes {
		if p := &probes[index]; p.root != nil {
			p.candidates = p.root.FindCandidates(targets[p.targetIndex].key.Account)
			p.root.PrefetchPartitionOffset(p.candidates)
			if !p.candidates.IsEmpty() {
				p.root.PrefetchOffsets(p.candidates)
			}
		}
	}
	for index := range probes {
		if p := &probes[index]; !p.candidates.IsEmpty() {
			p.root.PrefetchCandidates(p.candidates)
		}
	}
	for index := range probes {
		if p := &probes[index]; p.root != nil {
			p.cacheKey.Offset = p.root.GetOffset(p.root.SelectPartition(p.candidates, &targets[p.targetIndex].key))
			s.cache.Prefetch(p.cacheKey)
		}
	}
}

// findPartitions also starts the loads of the filter or the account that each probe needs first.
func (s *Source) findPartitions(probes []probe, targets []target) {
	for index := range probes {
		if p := &probes[index]; p.root != nil {
			s.cache.PrefetchEntry(p.cacheKey)
		}
	}
	// A run that misses here is counted when it is loaded.
	hitCount := 0
	for index := range probes {
		p := &probes[index]
		if p.root == nil {
			continue
		}
		if p.partition, _ = s.cache.Get(p.cacheKey).(*table.Partition); p.partition == nil {
			continue
		}
		if hitCount += 2; p.needsOnlyKey(&targets[p.targetIndex]) {
			p.partition.PrefetchFilterHeader()
		} else {
			prefetch.Load(p.partition)
		}
	}
	s.hitCounter.CountHits(hitCount)
	for index := range probes {
		if p, t := &probes[index], &targets[probes[index].targetIndex]; p.partition != nil {
			if t.isKeyLookup {
				p.partition.PrefetchFilter(t.keyHash)
			}
			if !p.needsOnlyKey(t) {
				p.partition.PrefetchDirectory()
			}
		}
	}
}

// searchPartitions finds the accounts that the probes need, and loads what the search for their blocks reads.
func searchPartitions(probes []probe, targets []target) {
	for index := range probes {
		p, t := &probes[index], &targets[probes[index].targetIndex]
		if p.partition == nil {
			continue
		}
		p.isAccountSearched = !p.needsOnlyKey(t)
		p.hasAccount = p.isAccountSearched && p.partition.PrefetchAccount(t.key.Account)
		p.needsBlock = (p.hasAccount || !p.isAccountSearched) && (!t.isKeyLookup || p.partition.MayContain(t.keyHash))
		if p.needsBlock && t.isKeyLookup {
			prefetch.Load(&p.partition.Index)
		}
	}
	for index := range probes {
		if p := &probes[index]; p.needsBlock {
			p.partition.PrefetchPrefixes()
		}
	}
	for index := range probes {
		if p := &probes[index]; p.needsBlock {
			p.candidates = p.partition.FindCandidates(targets[p.targetIndex].key.Account)
			p.partition.PrefetchOffsets(p.candidates)
		}
	}
	for index := range probes {
		p := &probes[index]
		if p.needsBlock {
			p.partition.PrefetchCandidates(p.candidates)
		}
		p.hasAccount = p.hasAccount && p.partition.FindAccount(targets[p.targetIndex].key.Account, &p.account)
	}
}

// isExcludedOnDisk reports whether the stored partition of t shows that its run has nothing for the read. So old
// data, whose metadata far exceeds the memory, costs little for each such run, and evicts nothing. A partition that is
// read again soon, or for which there is capacity, is loaded instead.
func (s *Source) isExcludedOnDisk(p *probe, t *target) bool {
	if s.canBlock() || p.root == nil || s.cache.HasFreeMemory() {
		return false
	}
	l, stored := s.loop, part{extent: extent{p.info, p.root.GetLocation(p.root.FindPartition(&t.key))}}
	if stored.StoredBytes > maxReusedBytes || l.remainingBytes < loopPartBytes || l.noteRead(&stored) {
		return false
	}
	l.remainingBytes -= loopPartBytes
	l.compressed = slices.Grow(l.compressed[:0], stored.StoredBytes)[:stored.StoredBytes]
	if !s.cache.TryReadDisk(p.info, stored.Location, l.compressed) {
		return false
	}
	partition := table.StoredPartition{Info: p.info, Location: stored.Location, Stored: l.compressed}
	needsOnlyKey := p.needsOnlyKey(t)
	if needsOnlyKey && !partition.LacksKey(t.keyHash) || !needsOnlyKey && !partition.LacksAccount(t.key.Account) {
		return false
	}
	s.hitCounter.CountMiss()
	s.hasUsedDisk = true
	return true
}

// loadProbedPartition returns the partition of t for the first of probes, or an empty one if the read needs nothing
// of it. The others share a round of GETs.
func (s *Source) loadProbedPartition(probes []probe, t *target) (*table.Partition, error) {
	if probes[0].partition != nil {
		return probes[0].partition, nil
	}
	if s.isExcludedOnDisk(&probes[0], t) {
		return table.EmptyPartition, nil
	}
	return s.loadKeyPartition(probes[0].info, &t.key, func() (others []*table.Info) {
		for index := 1; index < len(probes); index++ {
			if info := probes[index].info; info != nil {
				others = append(others, info)
			}
		}
		return others
	})
}
