package client

import (
	"context"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// ReadAtomic is ReadMany, except that the reads of each account see one revision of it, which their results name. An
// account may have 1,000 reads with 5 MiB of results. Its valid reads fail together, unless with ErrNotFound.
func (c *Client) ReadAtomic(ctx context.Context, reads []Read) []ReadResult {
	return c.ReadAtomicWithin(ctx, reads, nil)
}

// ReadAtomicWithin is ReadManyWithin for ReadAtomic. It reserves the results of an account together.
func (c *Client) ReadAtomicWithin(ctx context.Context, reads []Read, reserve func(sizeBytes int) bool) []ReadResult {
	plan, groups := atomicReads{readList: newReadList(reads)}, map[string]int{}
	for index := range reads {
		query, err := reads[index].newQuery()
		if err == nil {
			err = query.Validate()
		}
		if err != nil {
			plan.results[index].Err = err
			continue
		}
		number, isKnown := groups[reads[index].Account]
		if !isKnown {
			number, plan.groups = len(plan.groups), append(plan.groups, atomicGroup{account: reads[index].Account})
			groups[reads[index].Account] = number
		}
		group := &plan.groups[number]
		query.AcceptsCursorRow = query.Kind == record.QueryRecords
		group.indexes, group.encoded = append(group.indexes, index), record.AppendAtomicRead(group.encoded, query)
	}
	c.runReads(ctx, &plan, len(plan.groups), reserve)
	return plan.results
}

// atomicReads is a readPlan with one call for each account.
type atomicReads struct {
	readList
	groups []atomicGroup
}

type atomicGroup struct {
	account string
	// encoded has the reads with indexes.
	indexes []int
	encoded []byte
}

func (p *atomicReads) getAccount(number int) string { return p.groups[number].account }

func (p *atomicReads) newCall(number int, deadline time.Time) (*call, error) {
	group := &p.groups[number]
	return newQueryCall(&record.Query{Kind: record.QueryAtomic, Account: []byte(group.account), Key: group.encoded},
		deadline)
}

func (p *atomicReads) setResult(number int, reply nodeReply, err error) {
	indexes := p.groups[number].indexes
	page, err := decodeRows(nil, reply, err)
	if err == nil && len(page.Rows) != len(indexes) {
		err = newMalformedReplyError(fmt.Errorf("it has %d results, expected %d", len(page.Rows), len(indexes)))
	}
	for offset, index := range indexes {
		switch result := &p.results[index]; {
		case err != nil:
			*result = ReadResult{Err: err}
			continue
		case len(page.Rows[offset].Value) == 0:
			*result = ReadResult{Err: record.Errorf(record.CodeNotFound, "the record does not exist")}
		default:
			p.readList.setResult(index, nodeReply{page.Rows[offset].Value, reply.timelines}, nil)
		}
		if !page.Revision.IsZero() {
			p.results[index].AccountRevision = formatRevision(page.Timelines, page.Revision)
		}
	}
}
