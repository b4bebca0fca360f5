package clustermap

import (
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
)

// requiredGenerationMarker precedes a skip with RequiresGeneration. It is no valid After.
const requiredGenerationMarker = math.MaxUint32

// FindRequiredGeneration returns the generation of the first skip above epoch with RequiresGeneration, or 0.
func (m *Map) FindRequiredGeneration(epoch record.Epoch) record.Epoch {
	for _, skip := range m.EpochSkips {
		if skip.RequiresGeneration && skip.getGeneration() > epoch {
			return skip.getGeneration()
		}
	}
	return 0
}

// MaybeClearRequiredGenerations must accompany each new epoch. It clears RequiresGeneration if that epoch's
// owner is of an earlier release.
func (m *Map) MaybeClearRequiredGenerations(owner Incarnation) {
	isEarlierRelease := func(member Member) bool {
		return member.Incarnation == owner && member.GetSupportedVersion() < clusterversion.V4
	}
	if m.FindRequiredGeneration(0) != 0 && slices.ContainsFunc(m.Members, isEarlierRelease) {
		m.EpochSkips = slices.Clone(m.EpochSkips)
		for index := range m.EpochSkips {
			m.EpochSkips[index].RequiresGeneration = false
		}
	}
}
