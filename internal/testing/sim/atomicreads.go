package sim

import (
	"slices"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// NewAtomicRead returns a read of account with the gets and lists of reads.
func (c *Cluster) NewAtomicRead(account []byte, reads ...record.Query) *Call {
	query := record.Query{Kind: record.QueryAtomic, Account: account}
	for _, read := range reads {
		query.Key = record.AppendAtomicRead(query.Key, read)
	}
	return c.NewQuery(query)
}

// NewWait returns a read that waits until account has a later revision than after.
func (c *Cluster) NewWait(account []byte, after record.Position) *Call {
	return c.NewQuery(record.Query{Kind: record.QueryWait, Account: account, IfNotRevision: after})
}

// matchesAtomicReply requires that this one version explains all results.
func (v accountVersion) matchesAtomicReply(query *record.Query, reply *wire.Reply) bool {
	reads, _ := query.ListAtomicReads()
	page, err := record.ParsePage(reply.Body, nil)
	hasRevision := v.exists && page.Revision == v.position || !v.exists && page.Revision.IsZero()
	return err == nil && hasRevision &&
		slices.EqualFunc(reads, page.Rows, func(read record.Query, row record.Row) bool {
			if len(row.Value) == 0 {
				return v.matchesReply(&read, &wire.Reply{Failure: &record.Error{Code: record.CodeNotFound}})
			}
			return v.matchesReply(&read, &wire.Reply{Body: row.Value})
		})
}

// checkPresentRows follows the comparison of a reply with the model.
func (k *checker) checkPresentRows(call *Call, arrived arrival, reply *wire.Reply) {
	query := &call.query
	page, _ := record.ParsePage(reply.Body, nil)
	switch {
	case arrived.isOnStandby:
		// A record stays there until its source's delete arrives.
	case query.Kind == record.QueryAtomic:
		for _, row := range page.Rows {
			part, _ := record.ParsePage(row.Value, nil)
			k.checkUnexpired(call, part.Rows, k.clocks.getEarliestMs(arrived.at))
		}
		k.Coverage[PathAtomicRead]++
	case query.Kind == record.QueryWait:
		k.Coverage.countIf(PathEndedWait,
			page.Revision.IsAfter(record.MaxPosition(query.IfNotRevision, arrived.committed)))
	case query.AtUs == 0 && query.Snapshot == 0:
		k.checkUnexpired(call, page.Rows, k.clocks.getEarliestMs(arrived.at))
	}
}

func (w *workload) drawAtomicRead(account []byte) *Call {
	var reads []record.Query
	for range 2 + w.random.IntN(4) {
		reads = append(reads, w.drawRead(account, drawOne(w.random, record.QueryRecord, record.QueryRecords)))
	}
	return w.NewAtomicRead(account, reads...)
}

// startWait waits for the write that follows the last acknowledged one.
func (w *workload) startWait() {
	account := drawOne(w.random, w.accounts...)
	w.startCall(w.NewWait(account, w.revisions[[3]string{string(account)}]), func() {})
}
