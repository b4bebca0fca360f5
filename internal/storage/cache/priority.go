package cache

import (
	"slices"

	"github.com/wuhollow/qshard/internal/storage/heads"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

// priority orders all chunks, from the first to be evicted. journal/disk-cache.md has the hit rates behind it.
type priority uint8

const (
	// priorityReleased is for shards that have left the node.
	priorityReleased priority = iota
	prioritySuccessorOld
	prioritySuccessorNewer
	priorityOwnedOld
	priorityOwnedNewer
	prioritySuccessorRead
	prioritySuccessorIndex
	// priorityOwnedNear is for the chunks that were fetched with one that a read needed.
	priorityOwnedNear
	// The four priorities of pages are for unread values, by the reads that their ranks predict.
	priorityOwnedLongPage
	// priorityOwnedDeepKeys is for the unread keys far below the highest of their collection.
	priorityOwnedDeepKeys
	priorityOwnedMediumPage
	priorityOwnedShortPage
	priorityOwnedSeveralPages
	// priorityOwnedRead is for chunks that one read has needed, and for the newest runs.
	priorityOwnedRead
	// priorityAdopted is for the files of an earlier process, until their shards' manifests are loaded.
	priorityAdopted
	priorityOwnedReread
	priorityOwnedWarm
	priorityOwnedWarmer
	priorityOwnedHot
	priorityOwnedIndex
	// priorityOwnedHeads is highest, because a shard has heads only if the disk may be too small for its keys.
	priorityOwnedHeads
	priorityCount
)

// chunkClass is what a chunk adds to its table's role and age in its priority.
type chunkClass uint8

const (
	classCold chunkClass = iota
	classNear
	classLongPage
	classDeepKeys
	classMediumPage
	classShortPage
	classSeveralPages
	classRead
	classReread
	classWarm
	classWarmer
	classHot
	// classIndex is for keys and metadata.
	classIndex
	chunkClassCount
)

var classesByHeat = [maxHeat + 1]chunkClass{
	classCold, classNear, classRead, classReread, classWarm, classWarm, classWarmer, classWarmer,
	classWarmer, classWarmer, classHot, classHot, classHot, classHot, classHot, classHot,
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

// age places a table within its shard.
type age uint8

const (
	ageOld age = iota
	// ageNewer and ageNewest are for the runs within the newest quarter and sixteenth of the shard's bytes.
	ageNewer
	ageNewest
	// ageHeads is for the heads of table format 2, and the tables written since.
	ageHeads
)

// A chunk has the higher of the priorities for its table's age and for its class.
type rolePriorities struct{ owned, successor priority }

var (
	prioritiesByAge = [...]rolePriorities{
		ageOld:    {priorityOwnedOld, prioritySuccessorOld},
		ageNewer:  {priorityOwnedNewer, prioritySuccessorNewer},
		ageNewest: {priorityOwnedRead, prioritySuccessorRead},
		ageHeads:  {priorityOwnedHeads, prioritySuccessorRead},
	}
	prioritiesByClass = [chunkClassCount]rolePriorities{
		classCold:         {priorityOwnedOld, prioritySuccessorOld},
		classNear:         {priorityOwnedNear, prioritySuccessorOld},
		classDeepKeys:     {priorityOwnedDeepKeys, prioritySuccessorRead},
		classLongPage:     {priorityOwnedLongPage, prioritySuccessorNewer},
		classMediumPage:   {priorityOwnedMediumPage, prioritySuccessorNewer},
		classShortPage:    {priorityOwnedShortPage, prioritySuccessorRead},
		classSeveralPages: {priorityOwnedSeveralPages, prioritySuccessorRead},
		classRead:         {priorityOwnedRead, prioritySuccessorNewer},
		classWarm:         {priorityOwnedWarm, prioritySuccessorRead},
		classReread:       {priorityOwnedReread, prioritySuccessorRead},
		classWarmer:       {priorityOwnedWarmer, prioritySuccessorRead},
		classHot:          {priorityOwnedHot, prioritySuccessorRead},
		classIndex:        {priorityOwnedIndex, prioritySuccessorIndex},
	}
)

func getPriority(role Role, tableAge age, class chunkClass) priority {
	switch role {
	case RoleNone:
		return priorityReleased
	case roleAdopted:
		return priorityAdopted
	case RoleSuccessor:
		return max(prioritiesByAge[tableAge].successor, prioritiesByClass[class].successor)
	default:
		return max(prioritiesByAge[tableAge].owned, prioritiesByClass[class].owned)
	}
}

// rank is what a claim says about a table.
type rank struct {
	role Role
	age  age
	// isResident is for DiskStats.ResidentBytes.
	isResident bool
}

func (r rank) getPriority(class chunkClass) priority { return getPriority(r.role, r.age, class) }

// listClaimedRuns returns the runs that reads use or will use, the newest first.
func listClaimedRuns(claim Claim) (claimed []claimedRun) {
	m := claim.Manifest
	if m == nil {
		return nil
	}
	runs, ages := slices.Clone(m.Runs), listRunAges(m.Runs)
	for _, merge := range m.Merges {
		runs = append(runs, merge.Output.Main, merge.Output.Overflow)
		ages = append(ages, ages[merge.End-1], ageOld)
	}
	headsRun, headsIndex := heads.GetTrusted(m)
	runs, ages = append(runs, headsRun, m.NextHeads.Run), append(ages, ageHeads, ageNewest)
	for index, run := range runs {
		if headsIndex > 0 && index < len(m.Runs) && run.Summarize().MaxIndex > headsIndex {
			ages[index] = ageHeads
		}
		if len(run) > 0 {
			isResident := ages[index] == ageHeads || m.HeadsIndex == 0
			claimed = append(claimed, claimedRun{tables: run, rank: rank{claim.Role, ages[index], isResident}})
		}
	}
	return claimed
}

func listRunAges(runs []manifest.Run) []age {
	const newerDivisor, newestDivisor = 4, 16
	var totalBytes, newerBytes int64
	for _, run := range runs {
		totalBytes += run.SizeBytes()
	}
	ages := make([]age, len(runs))
	for index, run := range runs {
		newerBytes += run.SizeBytes()
		if newerBytes <= totalBytes/newestDivisor {
			ages[index] = ageNewest
		} else if newerBytes <= totalBytes/newerDivisor {
			ages[index] = ageNewer
		}
	}
	return ages
}
