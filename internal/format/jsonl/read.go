package jsonl

import (
	"strconv"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Read is a get or a list: an element of POST /v1/reads, or a line of `qshard read`.
type Read struct {
	Account    string  `json:"account"`
	Collection string  `json:"collection"`
	Key        *string `json:"key"`
	Limit      *int    `json:"limit"`
	Cursor     string  `json:"cursor"`
	Reverse    bool    `json:"reverse"`
	Start      string  `json:"start"`
	End        string  `json:"end"`
	Prefix     string  `json:"prefix"`
	KeysOnly   bool    `json:"keys_only"`
}

// Convert refuses the values that the client would take for absent ones.
func (r *Read) Convert() (client.Read, error) {
	read := client.Read{Account: r.Account, Collection: r.Collection, ListOptions: client.ListOptions{
		Cursor: r.Cursor, Reverse: r.Reverse, Start: r.Start, End: r.End, Prefix: r.Prefix, KeysOnly: r.KeysOnly,
	}}
	if r.Key != nil {
		read.Key = *r.Key
		if read.Key == "" {
			return read, record.Errorf(record.CodeInvalidArgument, "key is empty")
		}
	}
	if r.Limit != nil {
		read.Limit = *r.Limit
		if read.Limit == 0 {
			return read, record.Errorf(record.CodeInvalidArgument, "limit is 0, expected 1 to %d", record.MaxPageLimit)
		}
	}
	return read, nil
}

// AppendListedRecord appends a record's key, its revision and, unless that is nil, its value.
func AppendListedRecord(dst []byte, r *client.Record) []byte {
	dst = AppendString(append(dst, `{"key":`...), r.Key)
	dst = AppendString(append(dst, `,"revision":`...), r.Revision)
	if r.Value != nil {
		dst = AppendValue(append(dst, ','), r.Value)
	}
	return append(appendExpiry(dst, r.ExpiresAt), '}')
}

// AppendPage appends a page. After each record it continues with the result of drain, which may
// send the buffer and empty it.
func AppendPage(dst []byte, page *client.Page, drain func([]byte) []byte) []byte {
	dst = append(dst, `{"records":[`...)
	for index := range page.Records {
		if index > 0 {
			dst = append(dst, ',')
		}
		dst = drain(AppendListedRecord(dst, &page.Records[index]))
	}
	dst = append(dst, ']')
	if page.Cursor != "" {
		dst = AppendString(append(dst, `,"cursor":`...), page.Cursor)
	}
	return append(dst, '}')
}

// AppendError appends an error's code, its message and, for a failed condition, its operation's index. It marks the
// refusal of a cluster that is not the primary.
func AppendError(dst []byte, failure *record.Error) []byte {
	dst = AppendString(append(dst, `{"code":`...), failure.Code.String())
	dst = AppendString(append(dst, `,"message":`...), failure.Message)
	if failure.Code == record.CodeConditionFailed && failure.OperationIndex != record.NoOperation {
		dst = strconv.AppendInt(append(dst, `,"operation_index":`...), int64(failure.OperationIndex), 10)
	}
	if failure.Cause == record.CauseNotPrimary {
		dst = append(dst, `,"not_primary":true`...)
	}
	return append(dst, '}')
}

// AppendResult appends an error, a record or a page. See AppendPage for drain.
func AppendResult(dst []byte, result *client.ReadResult, drain func([]byte) []byte) []byte {
	switch {
	case result.Err != nil:
		dst = AppendError(dst, record.ConvertError(result.Err))
	case result.Record.Key != "":
		dst = AppendListedRecord(dst, &result.Record)
	default:
		dst = AppendPage(dst, &result.Page, drain)
	}
	if result.AccountRevision == "" {
		return dst
	}
	// The member replaces the object's closing brace.
	return append(AppendString(append(dst[:len(dst)-1], `,"account_revision":`...), result.AccountRevision), '}')
}
