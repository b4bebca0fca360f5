// Package jsonl writes records as JSON: the lines of an export, which an import reads back, and the
// value member that the HTTP API shares with them.
package jsonl

import (
	"encoding/base64"
	"time"
	"unicode/utf8"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// AppendRecord appends one export line, with its newline. It omits the revision, which an import
// cannot preserve.
func AppendRecord(dst []byte, account string, r client.Record) []byte {
	dst = AppendString(append(dst, `{"account":`...), account)
	dst = AppendString(append(dst, `,"collection":`...), r.Collection)
	dst = AppendString(append(dst, `,"key":`...), r.Key)
	return append(appendExpiry(AppendValue(append(dst, ','), r.Value), r.ExpiresAt), "}\n"...)
}

// ExpiryLayout is RFC 3339 at a fixed width, for a time in UTC.
const ExpiryLayout = "2006-01-02T15:04:05.000Z"

// appendExpiry appends the member "expires_at" with its comma, unless expiresAt is zero.
func appendExpiry(dst []byte, expiresAt time.Time) []byte {
	if expiresAt.IsZero() {
		return dst
	}
	return append(expiresAt.UTC().AppendFormat(append(dst, `,"expires_at":"`...), ExpiryLayout), '"')
}

// ParseExpiry sets the expiry of operation from the members expires_in and expires_at, of which nil is absent.
func ParseExpiry(operation *client.Operation, expiresIn, expiresAt *string) (err error) {
	if expiresIn != nil {
		operation.ExpiresIn, err = record.ParseDuration("expires_in", *expiresIn)
	}
	if expiresAt != nil && err == nil {
		operation.ExpiresAt, err = record.ParseTime("expires_at", *expiresAt)
	}
	return err
}

// AppendValue appends the member "value" if value is valid UTF-8, and "value_base64" otherwise.
func AppendValue(dst, value []byte) []byte {
	if utf8.Valid(value) {
		return appendValidString(append(dst, `"value":`...), value)
	}
	return append(base64.StdEncoding.AppendEncode(append(dst, `"value_base64":"`...), value), '"')
}
