package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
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
	// rollbackStartHeader has the start parameter that resumes a rollback.
	rollbackStartHeader = "Qshard-Rollback-Start"
)

// changesBody is the body of POST /v1/changes. A null member counts as absent.
type changesBody struct {
	Cursor         *string  `json:"cursor"`
	Since          *string  `json:"since"`
	Partition      *int     `json:"partition"`
	PartitionCount *int     `json:"partition_count"`
	Collections    []string `json:"collections"`
	AccountPrefix  string   `json:"account_prefix"`
	LossesOnly     bool     `json:"losses_only"`
	Limit          *int     `json:"limit"`
	Wait           *string  `json:"wait"`
}

// parseChangeOptions refuses the values that the client would take for absent ones.
func parseChangeOptions(text []byte) (options client.ChangeOptions, err error) {
	var body changesBody
	if len(bytes.TrimSpace(text)) > 0 {
		if err := decodeBody(text, &body); err != nil {
			return options, err
		}
	}
	// An empty list would select nothing, but the client would take it for all collections.
	if body.Collections != nil && len(body.Collections) == 0 {
		return options, newInvalidArgumentError("collections is empty; leave it out to get all collections")
	}
	options.Collections, options.AccountPrefix, options.LossesOnly = body.Collections, body.AccountPrefix, body.LossesOnly
	if body.Since != nil {
		options.Since, err = record.ParseTime("since", *body.Since)
		if err != nil {
			return options, err
		}
	}
	if body.Cursor != nil {
		// A consumer that has lost its cursor would otherwise skip to the present unnoticed.
		options.Cursor = *body.Cursor
		if options.Cursor == "" && body.Since == nil {
			return options, newInvalidArgumentError("cursor is empty; leave it out to start from now")
		}
	}
	if body.Partition != nil {
		// Without a count, the client would take partition 0 for absent.
		options.Partition, options.PartitionCount = *body.Partition, change.PeekPartitionCount(options.Cursor)
	}
	if body.PartitionCount != nil {
		options.PartitionCount = *body.PartitionCount
		if options.PartitionCount == 0 {
			return options, newInvalidArgumentError("partition_count is 0, expected 1 or more")
		}
	}
	if body.Limit != nil {
		options.Limit = *body.Limit
		if options.Limit == 0 {
			return options, newInvalidArgumentError("limit is 0, expected 1 to %d", client.MaxChangeLimit)
		}
	}
	if body.Wait != nil {
		options.Wait, err = time.ParseDuration(*body.Wait)
		if err != nil || options.Wait < 0 {
			return options, newInvalidArgumentError("wait is %.64q, expected a duration such as 500ms or 10s",
				*body.Wait)
		}
	}
	options.Wait = min(options.Wait, maxRequestTimeout)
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
	poll := func(ctx context.Context) (client.ChangePage, int, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.lifetime, cancel)()
		page, err := s.pollRepeatably(ctx, &options)
		return page, measureChanges(page.Changes), err
	}
	page, reservedBytes, err := readWithinBudget(x.startTimeout(), s, x, reserveAfter(poll))
	defer s.releaseResult(reservedBytes)
	if err != nil {
		return err
	}
	reply := chunkedReply{exchange: x, contentType: jsonType, buffer: []byte(`{"changes":[`)}
	for index := range page.Changes {
		if index > 0 {
			reply.buffer = append(reply.buffer, ',')
		}
		reply.drain(jsonl.AppendChange(reply.buffer, &page.Changes[index]))
	}
	reply.buffer = fmt.Appendf(reply.buffer, `],"cursor":"%s","has_more":%t,"stalled_shard_count":%d}`+"\n",
		page.Cursor, page.HasMore, page.StalledShardCount)
	reply.finish()
	return nil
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
func (s *server) pollRepeatably(ctx context.Context, options *client.ChangeOptions) (client.ChangePage, error) {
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
	return s.pollWithSlot(ctx, *options)
}

// pollWithSlot reads a small page without a slot. If that page is full and a slot is free, it reads the whole page
// instead. It never waits for a slot, whose holder may be waiting for the bucket.
func (s *server) pollWithSlot(ctx context.Context, options client.ChangeOptions) (client.ChangePage, error) {
	small, err := s.Client.ReadChangesWithin(ctx, options, smallPageBytes)
	if err != nil || !small.HasMore || len(small.Changes) == options.Limit ||
		measureChanges(small.Changes) < smallPageBytes || !s.changeSlots.TryAcquire(1) {
		return small, err
	}
	defer s.changeSlots.Release(1)
	options.Wait = 0
	page, err := s.Client.ReadChanges(ctx, options)
	if len(page.Changes) == 0 && !errors.Is(err, client.ErrCursorExpired) {
		return small, nil
	}
	return page, err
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

// partialRollback is an error with what was written before it.
type partialRollback struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	client.RollbackResult
}

// rollBackAccount answers a conflict with 409, so that a caller who checks only the status notices it.
func (s *server) rollBackAccount(x *exchange) error {
	headers, err := parseWriteHeaders(x.request.Header)
	if err != nil {
		return err
	}
	if headers.ifAbsent || headers.ifRevision != "" {
		return newInvalidArgumentError("a rollback takes neither If-Match nor If-None-Match")
	}
	options := client.RollbackOptions{Start: x.query.Get("start"), SaveStart: func(start string) error {
		x.writer.Header().Set(rollbackStartHeader, start)
		return nil
	}}
	if options.Start == "" && x.query.Has("start") {
		return newInvalidArgumentError("start is empty; leave it out to begin a new rollback")
	}
	options.At, err = x.parseTime("at")
	if err != nil {
		return err
	}
	options.DryRun, err = x.parseBoolean("dry_run")
	if err != nil {
		return err
	}
	required := security.PermissionRollBack
	if options.DryRun {
		required = security.PermissionRead
	}
	if failure := s.authorize(x, required); failure != nil {
		return failure
	}
	if !options.DryRun {
		x.grant.LogRollback(s.Logger, x.account)
	}
	result, err := s.Client.RollBackAccount(x.startTimeout(), x.account, options)
	if err != nil && !options.DryRun && result.Restored.Count+result.Deleted.Count > 0 {
		failure := s.classifyError(err)
		partial := partialRollback{Code: failure.Code.String(), Message: failure.Message, RollbackResult: result}
		return x.replyWithStatusAndJSON(errorStatuses[failure.Code], partial)
	}
	if err != nil || result.Conflicts.Count == 0 {
		return x.replyWithJSON(result, err)
	}
	return x.replyWithStatusAndJSON(http.StatusConflict, result)
}

func (s *server) getErasure(x *exchange) error {
	erasure, err := s.Client.GetErasure(x.startTimeout(), x.account, client.Revision(x.query.Get("revision")))
	return x.replyWithJSON(erasure, err)
}
