package jsonl

import (
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/internal/format/record"
)

// MaxLineBytes admits the largest value with every byte written as a six-byte escape.
const MaxLineBytes = 8 << 20

// Decode refuses unknown members. It uses the json v2 package, because encoding/json accepts duplicate and wrongly
// cased names, and replaces invalid UTF-8 and lone surrogates without an error. An error names subject and the
// location in text, instead of the Go types that the library names.
func Decode(subject string, text []byte, value any) error {
	err := json.Unmarshal(text, value, json.RejectUnknownMembers(true))
	if err == nil {
		return nil
	}
	if failure, ok := errors.AsType[*record.Error](err); ok {
		return failure
	}
	const code = record.CodeInvalidArgument
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return record.Errorf(code, "%s is not valid JSON at byte %d: %.200v", subject, syntax.ByteOffset, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return record.Errorf(code, "%s is not valid JSON: %.200v", subject, err)
	case semantic.Err != nil:
		return record.Errorf(code, "%s is invalid at %.200q: %.200v", subject, semantic.JSONPointer, semantic.Err)
	default:
		return record.Errorf(code, "%s has a value of the wrong JSON type at %.200q", subject, semantic.JSONPointer)
	}
}
