package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/groups"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	maxChangesBodyBytes = 1 << 20
	// changeOverheadBytes is about what a change has in JSON besides its names and values.
	changeOverheadBytes = 160
	// operationOverheadBytes is about the memory of a client.Operation.
	operationOverheadBytes = 96
	// smallPageBytes is what a poll may collect without a slot.
	smallPageBytes = 32 << 10
)

// streamBody has the members that a poll of a group shares with POST /v1/changes. A null member counts as absent.
type streamBody struct {
	Since          *string  `json:"since"`
	PartitionCount *int     `json:"partition_count"`
	Collections    []string `json:"collections"`
	AccountPrefix  string   `json:"account_prefix"`
	Limit          *int     `json:"limit"`
	Wait           *string  `json:"wait"`
}

// convert refuses the values that the client would take for absent ones.
func (body *streamBody) convert() (options client.ChangeOptions, err error) {
	if body.Collections != nil && len(body.Collections) == 0 {
		return options, newInvalidArgumentError("collections is empty; leave it out to get all collections")
	}
	options.Collections, options.AccountPrefix = body.Collections, body.AccountPrefix
	if body.Since != nil {
		options.Since, err = record.ParseTime("since", *body.Since)
		if err != nil {
			return options, err
		}
	}
	if body.PartitionCount != nil {
		options.PartitionCount = *body.PartitionCount
		if options.PartitionCount == 0 {
			return options, newInvalidArgumentError("partition_count is 0, expected 1 or more")
		}
	}
	if body.Limit != nil {
		options.Limit = *body.Limit
		if options.Limit < 1 || options.Limit > client.MaxChangeLimit {
			return options, newInvalidArgumentError("limit is %d, expected 1 to %d", options.Limit,
				client.MaxChangeLimit)
		}
	}
	if body.Wait != nil {
		options.Wait, err = parseWaitDuration(*body.Wait)
	}
	return options, err
}

// changesBody is the body of POST /v1/changes.
type changesBody struct {
	streamBody `json:",inline"`
	Cursor     *string `json:"cursor"`
	Partition  *int    `json:"partition"`
	LossesOnly bool    `json:"losses_only"`
}

func decodeOptionalBody(text []byte, body any) error {
	if len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	return decodeBody(text, body)
}

func parseChangeOptions(text []byte) (options client.ChangeOptions, err error) {
	var body changesBody
	if err = decodeOptionalBody(text, &body); err == nil {
		options, err = body.convert()
	}
	if err != nil {
		return options, err
	}
	options.LossesOnly = body.LossesOnly
	if body.Cursor != nil {
		// A consumer that has lost its cursor would otherwise skip to the present unnoticed.
		options.Cursor = *body.Cursor
		if options.Cursor == "" && body.Since == nil {
			return options, newInvalidArgumentError("cursor is empty; leave it out to start from now")
		}
	}
	if body.Partition != nil {
		// Without a count, the client would take partition 0 for absent.
		options.Partition = *body.Partition
		options.PartitionCount = cmp.Or(options.PartitionCount, change.PeekPartitionCount(options.Cursor))
	}
	return options, nil
}

func (s *server) readChanges(x *exchange) error {
	var options client.ChangeOptions
	x.isRead = true
	err := s.consumeBody(x, maxChangesBodyBytes, func(text []byte) (err error) {
		options, err = parseChangeOptions(text)
		return err
	})
	if err != nil {
		return err
	}
	if err := s.authorizeStream(x, &options); err != nil {
		return err
	}
	x.timeout += options.Wait
	poll := func(ctx context.Context, readPage groups.Reader) (client.ChangePage, int, error) {
		page, err := s.pollRepeatably(ctx, &options, readPage)
		return page, measureChanges(page.Changes), err
	}
	page, reservedBytes, err := pollWithinBudget(x.startTimeout(), s, x, poll)
	defer s.releaseResult(reservedBytes)
	if err != nil {
		return err
	}
	x.replyWithChanges(&page, fmt.Sprintf(`"cursor":"%s",`, page.Cursor))
	return nil
}

// replyWithChanges takes any further members as JSON, each with its comma.
func (x *exchange) replyWithChanges(page *client.ChangePage, members string) {
	reply := chunkedReply{exchange: x, contentType: jsonType, buffer: []byte(`{"changes":[`)}
	for index := range page.Changes {
		if index > 0 {
			reply.buffer = append(reply.buffer, ',')
		}
		reply.drain(jsonl.AppendChangeInParts(reply.buffer, &page.Changes[index], reply.drain))
	}
	reply.buffer = fmt.Appendf(reply.buffer, `],%s"has_more":%t,"stalled_shard_count":%d}`+"\n",
		members, page.HasMore, page.StalledShardCount)
	reply.finish()
}

// authorizeStream checks the filter that applies, which is that of any cursor.
func (s *server) authorizeStream(x *exchange, options *client.ChangeOptions) error {
	filter, err := options.GetFilter()
	if err != nil {
		return err
	}
	if options.Cursor != "" {
		filter = change.PeekCursor(options.Cursor).Filter
	}
	if failure := x.grant.CheckStream(&filter); failure != nil {
		return failure
	}
	if !filter.IsForLosses() {
		if failure := s.authorize(x, security.PermissionChanges); failure != nil {
			return failure
		}
	}
	return nil
}

// pollRepeatably first gives options a cursor if they start from now, since a repeat would otherwise start later.
// It deducts its duration from options.Wait.
func (s *server) pollRepeatably(
	ctx context.Context, options *client.ChangeOptions, readPage groups.Reader,
) (client.ChangePage, error) {
	waitEnd := time.Now().Add(options.Wait)
	deductWait := func() { options.Wait = max(time.Until(waitEnd), 0) }
	defer deductWait()
	if options.Cursor == "" && options.Since.IsZero() {
		options.Wait = 0
		page, err := s.Client.ReadChanges(ctx, *options)
		deductWait()
		if err != nil || options.Wait == 0 {
			return page, err
		}
		options.Cursor = page.Cursor
	}
	return readPage(ctx, *options)
}

// pollWithinBudget is readWithinBudget for a poll, which reads its changes with readPage. A page grows beyond
// smallPageBytes only if a slot is free. It never waits for one, whose holder may be waiting for the bucket.
//
// No part of such a page is read twice, since its owners may have replaced that history by the next, and would make
// the repeat wait. So the page keeps its slot, which bounds its memory, until it has a share of the budget.
func pollWithinBudget[T any](
	ctx context.Context, s *server, x *exchange,
	poll func(ctx context.Context, readPage groups.Reader) (_ T, sizeBytes int, _ error),
) (_ T, reservedBytes int64, _ error) {
	hasSlot, gate := false, largeChangeGate{slots: s.largeChangeSlots}
	defer gate.release()
	defer func() {
		if hasSlot {
			s.changeSlots.Release(1)
		}
	}()
	readExtensible := func(ctx context.Context, options client.ChangeOptions) (client.ChangePage, error) {
		return client.Gateway{Client: s.Client}.ReadExtensibleChanges(ctx, options, smallPageBytes, func() bool {
			hasSlot = hasSlot || s.changeSlots.TryAcquire(1)
			return hasSlot
		})
	}
	readPage := func(ctx context.Context, options client.ChangeOptions) (client.ChangePage, error) {
		return gate.readPage(ctx, x, options, readExtensible)
	}
	var kept *T
	return readWithinBudget(ctx, s, x, reserveAfter(func(ctx context.Context) (T, int, error) {
		if kept != nil {
			return *kept, 0, nil
		}
		ctx, cancel := s.endAtShutdown(ctx)
		defer cancel()
		result, sizeBytes, err := poll(ctx, readPage)
		// A repeat has the budget for the largest page. It must not wait for a slot, whose holders wait for it.
		readPage = readExtensible
		if (hasSlot || gate.hasSlot) && err == nil {
			kept = &result
		}
		return result, sizeBytes, err
	}))
}

func measureChanges(changes []client.Change) (sizeBytes int) {
	for index := range changes {
		sizeBytes += changeOverheadBytes + len(changes[index].Account)
		for _, operation := range changes[index].Operations {
			sizeBytes += operationOverheadBytes + len(operation.Collection) + len(operation.Key) + len(operation.Value)
		}
	}
	return sizeBytes
}
