package httpapi

import (
	"bytes"
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

const byteOrderMark = "\xef\xbb\xbf"

// batchBody is the body of POST /v1/accounts/{account}/writes. A null member counts as absent.
type batchBody struct {
	IfAccountRevision *string       `json:"if_account_revision"`
	Operations        operationList `json:"operations"`
}

type operationBody struct {
	Op          string  `json:"op"`
	Collection  string  `json:"collection"`
	Key         string  `json:"key"`
	Value       *string `json:"value"`
	ValueBase64 *[]byte `json:"value_base64"`
	IfRevision  *string `json:"if_revision"`
	IfAbsent    bool    `json:"if_absent"`
}

type operationList []client.Operation

// parseBatch uses the json v2 package, because encoding/json accepts duplicate and wrongly cased
// names, and replaces invalid UTF-8 and lone surrogates without an error.
func parseBatch(body []byte) (client.Write, error) {
	var batch batchBody
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte(byteOrderMark)), &batch, json.RejectUnknownMembers(true)); err != nil {
		return client.Write{}, describeJSONError(err)
	}
	revision, err := convertRevision(batch.IfAccountRevision)
	return client.Write{IfAccountRevision: revision, Operations: batch.Operations}, err
}

// UnmarshalJSONFrom stops at the limit, so that a long array costs no more than a full write.
func (list *operationList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	if token.Kind() != '[' {
		return newInvalidArgumentError("operations must be an array")
	}
	for decoder.PeekKind() != ']' {
		var body operationBody
		if err := json.UnmarshalDecode(decoder, &body); err != nil {
			return err
		}
		if len(*list) == record.MaxOperationCount {
			return record.Errorf(record.CodeTooLarge, "the write has more than %d operations, which is the limit", record.MaxOperationCount)
		}
		operation, err := body.convert(len(*list))
		if err != nil {
			return err
		}
		*list = append(*list, operation)
	}
	_, err = decoder.ReadToken()
	return err
}

func (body *operationBody) convert(index int) (operation client.Operation, err error) {
	operation = client.Operation{Collection: body.Collection, Key: body.Key, Delete: body.Op == "delete", IfAbsent: body.IfAbsent}
	switch hasValue := body.Value != nil || body.ValueBase64 != nil; {
	case body.Op != "put" && body.Op != "delete":
		return operation, newInvalidArgumentError("op of operation %d is %.64q, expected put or delete", index, body.Op)
	case operation.Delete && hasValue:
		return operation, newInvalidArgumentError("operation %d is a delete and has a value", index)
	case !operation.Delete && !hasValue:
		return operation, newInvalidArgumentError("operation %d is a put and has neither value nor value_base64", index)
	case body.Value != nil && body.ValueBase64 != nil:
		return operation, newInvalidArgumentError("operation %d has both value and value_base64", index)
	case body.Value != nil:
		operation.Value = []byte(*body.Value)
	case body.ValueBase64 != nil:
		operation.Value = *body.ValueBase64
	}
	operation.IfRevision, err = convertRevision(body.IfRevision)
	return operation, err
}

// convertRevision refuses an empty revision, which the client would take for no condition.
func convertRevision(text *string) (client.Revision, error) {
	if text == nil {
		return "", nil
	}
	_, err := record.ParseRevision(*text)
	return client.Revision(*text), err
}

// describeJSONError names the place in the body, instead of the Go types that the library names.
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
