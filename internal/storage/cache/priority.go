package cache

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// chunkClass estimates how often a chunk is read, from the part of its table that it is in and from its heat.
type chunkClass uint8

const (
	// classCold is for values outside the hot section.
	classCold chunkClass = iota
	// classNear is for those that were fetched with one that a read needed.
	classNear
	// classShallowKeys is for the cold keys that are nearest to the hot rows of their collection. A collection that has
	// no others is small, so each of its keys gets more of its conditions.
	classDeepKeys
	classShallowKeys
	classRead
	classReread
	// classHotSection is for first pages. It and the classes above it are the working set.
	classHotSection
	classFrequent
	classFrequent2
	classFrequent3
	classMostFrequent
	classMetadata
	chunkClassCount
)

// maxHeatBoost is the highest of heatBoosts.
const maxHeatBoost = 2

// heatBoosts counts a read as more where the layout predicts further ones.
var heatBoosts = [chunkClassCount]uint8{classDeepKeys: 1, classShallowKeys: 1, classHotSection: maxHeatBoost}

var classesByHeat = [maxHeat + maxHeatBoost + 1]chunkClass{
	classCold, classNear, classRead, classReread, classFrequent, classFrequent, classFrequent2, classFrequent2,
	classFrequent2, classFrequent3, classFrequent3, classFrequent3, classFrequent3, classMostFrequent,
	classMostFrequent, classMostFrequent, classMostFrequent, classMostFrequent,
}

func (c chunk) getClass() chunkClass {
	predicted := c.getPredicted()
	if c.getHeat() == 0 {
		return predicted
	}
	return max(predicted, classesByHeat[c.getHeat()+heatBoosts[predicted]])
}

// isChosenByReads reports whether only heat gives a chunk the class.
func (class chunkClass) isChosenByReads() bool {
	return class == classNear || class >= classRead && class != classHotSection && class != classMetadata
}

// priority orders all chunks, from the first to be evicted. journal/decisions/working-set.md has the hit rates behind
// it.
type priority uint8

// The owner's working set comes first, then the successor's, and then the rest of each. So no read of an old record
// takes the successor's share, and a disk that is too small for both serves the present reads.
const (
	// priorityReleased is for shards that have left the node.
	priorityReleased priority = iota
	prioritySuccessorCold
	priorityOwnedCold
	prioritySuccessorKeys
	priorityOwnedNear
	priorityOwnedDeepKeys
	priorityOwnedShallowKeys
	priorityOwnedRead
	priorityOwnedReread
	prioritySuccessorHotSection
	prioritySuccessorFrequent
	prioritySuccessorFrequent2
	prioritySuccessorFrequent3
	prioritySuccessorMostFrequent
	priorityOwnedHotSection
	// priorityAdopted is for the files of an earlier process, until their shards' manifests are loaded.
	priorityAdopted
	priorityOwnedFrequent
	priorityOwnedFrequent2
	priorityOwnedFrequent3
	priorityOwnedMostFrequent
	priorityOwnedMetadata
	priorityCount
)

var prioritiesByClass = [chunkClassCount]struct{ owned, successor priority }{
	classCold:         {priorityOwnedCold, prioritySuccessorCold},
	classNear:         {priorityOwnedNear, prioritySuccessorCold},
	classDeepKeys:     {priorityOwnedDeepKeys, prioritySuccessorKeys},
	classShallowKeys:  {priorityOwnedShallowKeys, prioritySuccessorKeys},
	classRead:         {priorityOwnedRead, prioritySuccessorKeys},
	classReread:       {priorityOwnedReread, prioritySuccessorKeys},
	classHotSection:   {priorityOwnedHotSection, prioritySuccessorHotSection},
	classFrequent:     {priorityOwnedFrequent, prioritySuccessorFrequent},
	classFrequent2:    {priorityOwnedFrequent2, prioritySuccessorFrequent2},
	classFrequent3:    {priorityOwnedFrequent3, prioritySuccessorFrequent3},
	classMostFrequent: {priorityOwnedMostFrequent, prioritySuccessorMostFrequent},
	classMetadata:     {priorityOwnedMetadata, prioritySuccessorMostFrequent},
}

// Role says why a node keeps a shard's tables.
type Role uint8

// The roles.
const (
	// RoleNone releases a shard.
	RoleNone Role = iota
	RoleSuccessor
	// RoleIncoming is for a shard that is moving to the node, and ranks as RoleOwner.
	RoleIncoming
	RoleOwner
	roleAdopted
)

// rank is what a claim says about a table.
type rank struct {
	role Role
	// isRecent is true for the runs within the newest sixteenth of the shard's bytes. All of their chunks count as
	// read, which also spares the next merge its GETs.
	isRecent bool
}

func (r rank) getPriority(class chunkClass) priority {
	if r.isRecent {
		class = max(class, classRead)
	}
	switch r.role {
	case RoleNone:
		return priorityReleased
	case roleAdopted:
		return priorityAdopted
	case RoleSuccessor:
		return prioritiesByClass[class].successor
	default:
		return prioritiesByClass[class].owned
	}
}

// listClaimedRuns returns the runs that reads use or will use, the newest first.
func listClaimedRuns(claim Claim) (claimed []claimedRun) {
	m := claim.Manifest
	if m == nil {
		return nil
	}
	recentCount := countRecentRuns(m.Runs)
	for index, run := range m.Runs {
		claimed = append(claimed, claimedRun{tables: run, rank: rank{claim.Role, index < recentCount}})
	}
	for _, merge := range m.Merges {
		claimed = append(claimed,
			claimedRun{tables: merge.Output.Main, rank: rank{claim.Role, merge.End <= recentCount}},
			claimedRun{tables: merge.Output.Overflow, rank: rank{role: claim.Role}})
	}
	return slices.DeleteFunc(claimed, func(run claimedRun) bool { return len(run.tables) == 0 })
}

func countRecentRuns(runs []manifest.Run) (count int) {
	const recentDivisor = 16
	var totalBytes, recentBytes int64
	for _, run := range runs {
		totalBytes += run.SizeBytes()
	}
	for ; count < len(runs); count++ {
		if recentBytes += runs[count].SizeBytes(); recentBytes > totalBytes/recentDivisor {
			break
		}
	}
	return count
}
