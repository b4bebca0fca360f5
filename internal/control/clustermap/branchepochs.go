package clustermap

import (
	"math"
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
)

// A branch epoch is the last epoch that a cold start has skipped. Change cursors carry it.

// requiredBranchEpochMarker precedes a skip with RequiresBranchEpoch. It is no valid After.
const requiredBranchEpochMarker = math.MaxUint32

func (s EpochSkip) getBranchEpoch() record.Epoch { return s.Next - 1 }

// FindBranchEpoch returns the branch epoch of the last cold start before epoch, or 0.
func (m *Map) FindBranchEpoch(epoch record.Epoch) record.Epoch {
	for _, skip := range slices.Backward(m.EpochSkips) {
		if skip.Next <= epoch {
			return skip.getBranchEpoch()
		}
	}
	return 0
}

// FindNextBranchEpoch returns the first branch epoch above epoch, or 0.
func (m *Map) FindNextBranchEpoch(epoch record.Epoch) (branchEpoch record.Epoch) {
	for _, skip := range slices.Backward(m.EpochSkips) {
		if skip.getBranchEpoch() <= epoch {
			break
		}
		branchEpoch = skip.getBranchEpoch()
	}
	return branchEpoch
}

// FindRequiredBranchEpoch returns the branch epoch of the last skip with RequiresBranchEpoch, or 0.
func (m *Map) FindRequiredBranchEpoch() record.Epoch {
	for _, skip := range slices.Backward(m.EpochSkips) {
		if skip.RequiresBranchEpoch {
			return skip.getBranchEpoch()
		}
	}
	return 0
}

// requireBranchEpoch ends the epochs of cluster version 2, whose cursors have no branch epoch.
func (m *Map) requireBranchEpoch() {
	if after := m.GetMaxEpoch(); after > 0 {
		m.EpochSkips = append(m.EpochSkips, EpochSkip{After: after, Next: after + 2, RequiresBranchEpoch: true})
	}
}
