package httpapi

import (
	"bytes"
	"context"
	"iter"
	"net/http"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

// recordOverheadBytes is about what a listed record has besides its key and value.
const recordOverheadBytes = 64

func (s *server) putRecord(x *exchange) error {
	if header := x.request.Header; header["If-Match"] != nil || header["If-None-Match"] != nil {
		x.mayNeedBucket = func([]byte) bool { return true }
	}
	var operation client.Operation
	if x.query.Has("expires_in") {
		if err := jsonl.ParseExpiry(&operation, new(x.query.Get("expires_in")), nil); err != nil {
			return err
		}
	}
	return s.consumeBody(x, record.MaxValueBytes, func(value []byte) error {
		operation.Value = value
		return s.writeRecord(x, operation)
	})
}

func (s *server) deleteRecord(x *exchange) error {
	return s.writeRecord(x, client.Operation{Delete: true})
}

// writeRecord completes operation from the path and the headers.
func (s *server) writeRecord(x *exchange, operation client.Operation) error {
	headers, err := parseWriteHeaders(x.request.Header)
	if err != nil {
		return err
	}
	operation.Collection = x.collection
	operation.Key = x.key
	operation.IfRevision = headers.ifRevision
	operation.IfAbsent = headers.ifAbsent
	return x.replyWithRevision(s.Client.Write(x.startCall(), client.Write{
		Account: x.account, Operations: []client.Operation{operation}, ID: headers.id,
	}))
}

func (s *server) applyBatch(x *exchange) error {
	headers, err := parseWriteHeaders(x.request.Header)
	if err != nil {
		return err
	}
	x.mayNeedBucket = hasCondition
	return s.consumeBody(x, min(maxBatchBodyBytes, s.bodyBudget.size), func(body []byte) error {
		write, err := parseBatch(body)
		if err != nil {
			return err
		}
		if err := x.checkOperations(write.Operations); err != nil {
			return err
		}
		write.Account, write.ID = x.account, headers.id
		// The write's names and values are garbage once the client has encoded them.
		kinds := jsonl.ListResultKinds(write.Operations)
		result, err := s.Client.Apply(x.startCall(), write)
		if err == nil {
			x.reply(http.StatusOK, jsonType, append(jsonl.AppendWriteResult(nil, kinds, &result), '\n'))
		}
		return err
	})
}

func (s *server) deleteAccount(x *exchange) error {
	headers, err := parseWriteHeaders(x.request.Header)
	if err != nil {
		return err
	}
	x.grant.LogAccountDeletion(s.Logger, x.account)
	return x.replyWithRevision(s.Client.Write(x.startCall(), client.Write{
		Account: x.account, DeleteAccount: true, IfAccountRevision: headers.ifRevision, ID: headers.id,
	}))
}

func (s *server) getErasure(x *exchange) error {
	if failure := s.authorize(x, x.grant.Permission.SelectForErasure()); failure != nil {
		return failure
	}
	erasure, err := s.Client.GetErasure(x.startTimeout(), x.account, client.Revision(x.query.Get("revision")))
	return x.replyWithJSON(erasure, err)
}

func (s *server) getRecord(x *exchange) error {
	get := func(ctx context.Context, reserve func(int) bool) (client.Record, error) {
		ctx = client.WithReservation(ctx, reserve)
		stored, _, err := s.Client.GetIfChanged(ctx, x.account, x.collection, x.key, x.findKnownRevision())
		return stored, err
	}
	stored, reservedBytes, err := readWithinBudget(x.startCall(), s, x, get)
	defer s.releaseResult(reservedBytes)
	if err != nil {
		return err
	}
	if !stored.ExpiresAt.IsZero() {
		x.writer.Header().Set("Qshard-Expires-At", stored.ExpiresAt.Format(jsonl.ExpiryLayout))
	}
	if isAnswered, err := x.checkPreconditions(stored.Revision); isAnswered {
		return err
	}
	x.reply(http.StatusOK, binaryType, stored.Value)
	return nil
}

func (s *server) getAccount(x *exchange) error {
	if x.query.Has("after") || x.query.Has("wait") {
		return s.waitForAccount(x)
	}
	return x.replyWithRevision(s.Client.GetAccountRevision(x.startCall(), x.account))
}

func (s *server) listRecords(x *exchange) (err error) {
	options := client.ListOptions{
		Cursor: x.query.Get("cursor"), Start: x.query.Get("start"), End: x.query.Get("end"),
		Prefix: x.query.Get("prefix"),
	}
	options.Limit, err = x.parseLimit()
	if err != nil {
		return err
	}
	options.Reverse, err = x.parseBoolean("reverse")
	if err != nil {
		return err
	}
	options.KeysOnly, err = x.parseBoolean("keys_only")
	if err != nil {
		return err
	}
	list := func(ctx context.Context, reserve func(int) bool) (client.Page, error) {
		return s.Client.List(client.WithReservation(ctx, reserve), x.account, x.collection, options)
	}
	page, reservedBytes, err := readWithinBudget(x.startCall(), s, x, list)
	defer s.releaseResult(reservedBytes)
	if err != nil {
		return err
	}
	reply, buffer := chunkedReply{exchange: x, contentType: jsonType}, bufferPool.Get().(*bytes.Buffer)
	defer releaseBuffer(buffer)
	buffer.Grow(min(measurePage(&page)*5/4+(len(page.Records)+1)*recordOverheadBytes, chunkBytes))
	reply.buffer = append(jsonl.AppendPage(buffer.AvailableBuffer(), &page, reply.drain), '\n')
	reply.finish()
	return nil
}

func measurePage(page *client.Page) (sizeBytes int) {
	for index := range page.Records {
		sizeBytes += len(page.Records[index].Key) + len(page.Records[index].Value)
	}
	return sizeBytes
}

func (s *server) listCollections(x *exchange) error {
	reply := chunkedReply{exchange: x, contentType: jsonType, buffer: []byte(`{"collections":[`)}
	separator := ""
	open := func(ctx context.Context) iter.Seq2[string, error] { return s.Client.Collections(ctx, x.account) }
	for name, err := range limitEachWait(x, open) {
		if err != nil {
			return s.failStream(&reply, err)
		}
		reply.buffer, separator = jsonl.AppendString(append(reply.buffer, separator...), name), ","
		reply.maybeSendChunk()
	}
	reply.buffer = append(reply.buffer, "]}\n"...)
	reply.finish()
	return nil
}

func (s *server) listAccounts(x *exchange) error {
	type account struct {
		Name     string          `json:"account"`
		Revision client.Revision `json:"revision"`
	}
	limit, err := x.parseLimit()
	if err != nil {
		return err
	}
	return s.replyWithList(x, s.accountListSlots, "account lists", func(ctx context.Context) (any, error) {
		page, err := client.Gateway{Client: s.Client}.ListAccountsInVersion(
			ctx, limit, x.query.Get("cursor"), s.GetClusterVersion())
		body := struct {
			Accounts []account `json:"accounts"`
			Cursor   string    `json:"cursor,omitempty"`
		}{Cursor: page.Cursor}
		for _, listed := range page.Accounts {
			body.Accounts = append(body.Accounts, account(listed))
		}
		return body, err
	})
}
