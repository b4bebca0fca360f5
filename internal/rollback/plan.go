package rollback

import (
	"cmp"
	"context"

	"github.com/wuhollow/qshard/internal/format/record"
)

// planner collects the rows of a Plan.
type planner struct {
	Plan
	header     record.WriteHeader
	operations []byte
	valueBytes int
}

// makePlan finishes a plan at once if it has nothing to write.
func (r *run) makePlan(ctx context.Context) error {
	p := &planner{Plan: Plan{End: r.Cursor}, header: record.WriteHeader{Account: r.account}}
	err := r.resolveStartTime(ctx)
	if err == nil {
		err = r.readDifference(ctx, p)
	}
	if err != nil {
		return r.explainAbsence(ctx, p.End, err)
	}
	p.header.ID, p.SecondID = r.cluster.NewRequestID(), r.cluster.NewRequestID()
	p.Write = append(record.AppendWriteHeader(nil, &p.header), p.operations...)
	if r.DryRun || p.header.OperationCount == 0 {
		r.finishPlan(&p.Plan)
	} else {
		r.Plan = &p.Plan
	}
	return nil
}

func (r *run) resolveStartTime(ctx context.Context) error {
	if r.StartTimeUs == 0 {
		return nil
	}
	page, err := r.query(ctx, &record.Query{
		Kind: record.QueryDifference, Account: r.account, Limit: 1, KeysOnly: true, AtUs: max(r.StartTimeUs, r.AtUs),
	})
	r.StartTimeUs, r.StartIndex = 0, min(r.StartIndex, page.Snapshot-1)
	return err
}

// readDifference joins pages, since an owner ends them early when it needs the bucket.
func (r *run) readDifference(ctx context.Context, p *planner) error {
	for {
		page, err := r.query(ctx, &record.Query{
			Kind: record.QueryDifference, Account: r.account, KeysOnly: true, AtUs: r.AtUs,
			Limit:      p.estimateRemainingCount(),
			Collection: []byte(p.End.Collection), Key: []byte(p.End.Key), CursorRevision: p.End.Revision,
		})
		if err = cmp.Or(err, r.checkTimeline(page.Timelines)); err != nil {
			return err
		}
		p.AccountRevision = cmp.Or(p.AccountRevision, page.Timelines.GetRevision(page.Revision))
		p.HasMore = page.HasMore
		for _, row := range page.Rows {
			if isAdded, err := p.addRow(&row, page.Timelines, r.isAfterStart(row.Revision)); !isAdded {
				p.HasMore = true
				return err
			}
			p.End = Cursor{string(row.Collection), string(row.Key), row.Revision}
		}
		if !page.HasMore || p.header.OperationCount == 0 || p.countRecords() == record.MaxV4OperationCount {
			return nil
		}
	}
}

// checkTimeline refuses a start in another branch of the history, whose positions say nothing about this one's writes.
func (s *State) checkTimeline(timelines record.Timelines) error {
	if timelines.IsForeign(max(s.Start.OpeningEpoch, s.Start.GetTimelineEpoch()), s.Start.Timeline) {
		return record.Errorf(record.CodeCursorExpired,
			"the rollback began in a history that a copy of the bucket has replaced")
	}
	return nil
}

func (s *State) isAfterStart(revision record.Position) bool {
	return revision.IsAfter(s.Start.GetCommitPoint()) || revision.Index > s.StartIndex
}

func (p *planner) countRecords() int { return p.header.OperationCount + len(p.Conflicts) }

// estimateRemainingCount keeps a write that is nearly full of large values from reading a whole page in vain.
func (p *planner) estimateRemainingCount() int {
	meanBytes := p.valueBytes/max(p.header.OperationCount, 1) + 1
	return min(record.MaxV4OperationCount-p.countRecords(), (record.MaxWriteValueBytes-p.valueBytes)/meanBytes+1)
}

// addRow returns false if the write is full.
func (p *planner) addRow(row *record.Row, timelines record.Timelines, isConflict bool) (isAdded bool, _ error) {
	if len(row.Value) == 0 {
		return true, nil
	}
	difference, err := record.ParseDifference(row.Value)
	switch {
	case err != nil:
		return false, record.Errorf(record.CodeUnavailable, "the owner's difference is invalid: %v", err)
	case isConflict:
		p.Conflicts = append(p.Conflicts, RecordName{string(row.Collection), string(row.Key)})
		return true, nil
	case p.valueBytes+len(difference.PastValue) > record.MaxWriteValueBytes:
		return false, nil
	}
	// The record keeps its time of expiry, so the owner deletes it instead if that has passed.
	operation := record.Operation{
		Collection: row.Collection, Key: row.Key, Value: difference.PastValue, Delete: !difference.ExistedThen,
		ExpiresAtMs: row.ExpiresAtMs,
	}
	// A condition on an expired record would log its delete, which the next plan would take for a conflict.
	if difference.ExistsNow && !difference.HasExpiryNow {
		revision := timelines.GetRevision(row.Revision)
		operation.HasIfRevision, operation.IfRevision, operation.IfTimeline = true, revision.Position, revision.Timeline
	} else {
		p.HasKeyWithoutCondition = true
	}
	p.header.OperationCount++
	p.header.HasComputedOperations = p.header.HasComputedOperations || operation.NeedsResolution()
	p.operations, p.valueBytes = record.AppendOperation(p.operations, &operation), p.valueBytes+len(operation.Value)
	return true, nil
}
