package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
	"github.com/wuhollow/qshard/internal/testing/checker/workload"
)

// maxReadGap is the longest time between two failed reads of a shard that by itself makes them one outage.
const maxReadGap = 2 * time.Second

var readKindNames = [...]string{
	history.KindGet: "gets", history.KindList: "lists", history.KindExport: "exports",
	history.KindAccountRevision: "reads of revisions",
}

func (a *auditor) checkReadOutages(recording *Recording) {
	for kind := history.KindGet; int(kind) < len(readKindNames); kind++ {
		checker := a.newOutageChecker(recording, readKindNames[kind])
		for _, outage := range findReadOutages(recording.Accounts, kind) {
			checker.checkOutage(outage, nil)
		}
		for _, outage := range recording.ReadOutages {
			if outage.Kind == kind {
				checker.checkOutage(outage.Interval, nil)
			}
		}
		checker.addMeasurements()
	}
}

type sampledRead struct {
	shard      int
	calledAt   time.Time
	isAnswered bool
}

// listReads leaves out the direct routes, which also lead to former owners.
func listReads(accounts []*history.Account, kind history.Kind) (reads []sampledRead) {
	for _, account := range accounts {
		for _, operation := range account.Operations {
			attempt := operation.Attempts[0]
			if operation.Kind == kind && !strings.HasPrefix(attempt.Route, workload.NameDirectRoute("")) {
				isAnswered := attempt.Code == record.CodeOK || attempt.Code == record.CodeNotFound
				reads = append(reads, sampledRead{account.Shard, attempt.Call, isAnswered})
			}
		}
	}
	slices.SortFunc(reads, func(a, b sampledRead) int { return a.calledAt.Compare(b.calledAt) })
	return reads
}

// findReadOutages returns the periods in which all of a shard's reads of kind failed. The workload visits few
// shards at a time, so an outage also spans a gap in which no shard answered such a read.
func findReadOutages(accounts []*history.Account, kind history.Kind) (outages []shardInterval) {
	var lastAnsweredAt time.Time
	openIndexes := map[int]int{}
	for _, read := range listReads(accounts, kind) {
		switch index, isOpen := openIndexes[read.shard]; {
		case read.isAnswered:
			lastAnsweredAt = read.calledAt
			delete(openIndexes, read.shard)
		case isOpen && (read.calledAt.Sub(outages[index].End) <= maxReadGap ||
			lastAnsweredAt.Before(outages[index].End)):
			outages[index].End = read.calledAt
		default:
			openIndexes[read.shard] = len(outages)
			outages = append(outages, shardInterval{read.shard, read.calledAt, read.calledAt})
		}
	}
	return outages
}
