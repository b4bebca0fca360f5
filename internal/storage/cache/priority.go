package cache

import (
	"iter"
	"slices"

	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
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
	// priorityOwnedRead is for chunks that one read has needed, and for the newest runs.
	priorityOwnedRead
	// priorityAdopted is for the files of an earlier process, until their shards' manifests are loaded.
	priorityAdopted
	prioritySuccessorIndex
	priorityOwnedWarm
	priorityOwnedHot
	priorityOwnedIndex
	priorityCount
)

// chunkClass is what a chunk adds to its table's role and age in its priority.
type chunkClass uint8

const (
	classCold chunkClass = iota
	classRead
	classWarm
	classHot
	// classIndex is for keys and metadata.
	classIndex
	chunkClassCount
)

var classesByHeat = [maxHeat + 1]chunkClass{classCold, classRead, classWarm, classWarm, classHot, classHot, classHot, classHot}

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

func getPriority(role Role, tableAge age, class chunkClass) priority {
	switch role {
	case RoleNone:
		return priorityReleased
	case roleAdopted:
		return priorityAdopted
	case RoleSuccessor:
		const read = prioritySuccessorRead
		byAge := [...]priority{prioritySuccessorOld, prioritySuccessorNewer, read, read}
		byClass := [...]priority{prioritySuccessorOld, prioritySuccessorNewer, read, read, prioritySuccessorIndex}
		return max(byAge[tableAge], byClass[class])
	default:
		byAge := [...]priority{priorityOwnedOld, priorityOwnedNewer, priorityOwnedRead, priorityOwnedWarm}
		byClass := [...]priority{priorityOwnedOld, priorityOwnedRead, priorityOwnedWarm, priorityOwnedHot, priorityOwnedIndex}
		return max(byAge[tableAge], byClass[class])
	}
}

// iterateTables yields the tables of m that reads use or will use, the newest run first. m may be nil.
func iterateTables(m *manifest.Manifest) iter.Seq2[*table.Info, age] {
	return func(yield func(*table.Info, age) bool) {
		if m == nil {
			return
		}
		runs, ages := slices.Clone(m.Runs), listRunAges(m.Runs)
		for _, merge := range m.Merges {
			runs = append(runs, merge.Output.Main, merge.Output.Overflow)
			ages = append(ages, ages[merge.End-1], ageOld)
		}
		runs, ages = append(runs, m.Heads, m.NextHeads.Run), append(ages, ageHeads, ageNewest)
		for index, run := range runs {
			for _, info := range run {
				tableAge := ages[index]
				if m.HeadsIndex > 0 && info.MaxIndex > m.HeadsIndex && index < len(m.Runs) {
					tableAge = ageHeads
				}
				if !yield(info, tableAge) {
					return
				}
			}
		}
	}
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
