// Package jsonl writes records as JSON: the lines of an export, which an import reads back, and the
// value member that the HTTP API shares with them.
package jsonl

import (
	"encoding/base64"
	"unicode/utf8"

	"github.com/wuhollow/qshard/client"
)

// AppendRecord appends one export line, with its newline. It omits the revision, which an import
// cannot preserve.
func AppendRecord(dst []byte, account string, r client.Record) []byte {
	dst = AppendString(append(dst, `{"account":`...), account)
	dst = AppendString(append(dst, `,"collection":`...), r.Collection)
	dst = AppendString(append(dst, `,"key":`...), r.Key)
	return append(AppendValue(append(dst, ','), r.Value), "}\n"...)
}

// AppendValue appends the member "value" if value is valid UTF-8, and "value_base64" otherwise.
func AppendValue(dst, value []byte) []byte {
	if utf8.Valid(value) {
		return appendValidString(append(dst, `"value":`...), value)
	}
	return append(base64.StdEncoding.AppendEncode(append(dst, `"value_base64":"`...), value), '"')
}
