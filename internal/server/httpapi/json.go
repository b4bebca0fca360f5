package httpapi

import (
	"bytes"
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/internal/format/record"
)

const byteOrderMark = "\xef\xbb\xbf"

// decodeBody uses the json v2 package, because encoding/json accepts duplicate and wrongly cased
// names, and replaces invalid UTF-8 and lone surrogates without an error.
func decodeBody(text []byte, body any) error {
	err := json.Unmarshal(bytes.TrimPrefix(text, []byte(byteOrderMark)), body, json.RejectUnknownMembers(true))
	if err != nil {
		return describeJSONError(err)
	}
	return nil
}

// decodeArray passes each element of the member name to consume. It stops at maxCount, so that a long
// array costs no more than a full one.
func decodeArray[Element any](
	decoder *jsontext.Decoder, name string, maxCount int, consume func(index int, element *Element) error,
) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() != '[' {
		return newInvalidArgumentError("%s must be an array", name)
	}
	for index := 0; decoder.PeekKind() != ']'; index++ {
		var element Element
		if err := json.UnmarshalDecode(decoder, &element); err != nil {
			return err
		}
		if index == maxCount {
			return record.Errorf(record.CodeTooLarge, "the request has more than %d %s, which is the limit",
				maxCount, name)
		}
		if err := consume(index, &element); err != nil {
			return err
		}
	}
	_, err = decoder.ReadToken()
	return err
}

// describeJSONError names the location in the body, instead of the Go types that the library names.
func describeJSONError(err error) error {
	if failure, ok := errors.AsType[*record.Error](err); ok {
		return failure
	}
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return newInvalidArgumentError("the body is not valid JSON at byte %d: %.200v", syntax.ByteOffset, syntax.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return newInvalidArgumentError("the body is not valid JSON: %.200v", err)
	case semantic.Err != nil:
		return newInvalidArgumentError("the body is invalid at %.200q: %.200v", semantic.JSONPointer, semantic.Err)
	default:
		return newInvalidArgumentError("the body has a value of the wrong JSON type at %.200q", semantic.JSONPointer)
	}
}
