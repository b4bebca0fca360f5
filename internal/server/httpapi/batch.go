package httpapi

import (
	"regexp"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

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

var conditionPattern = regexp.MustCompile(`"if_[a-z_]+"\s*:\s*["t]`)

// hasCondition scans any prefix of a batchBody, which takes no memory. It misses a member name with escapes,
// which only selects the wrong budget.
func hasCondition(prefix []byte) bool { return conditionPattern.Match(prefix) }

func parseBatch(body []byte) (client.Write, error) {
	var batch batchBody
	if err := decodeBody(body, &batch); err != nil {
		return client.Write{}, err
	}
	revision, err := convertRevision(batch.IfAccountRevision)
	return client.Write{IfAccountRevision: revision, Operations: batch.Operations}, err
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *operationList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return decodeArray(decoder, "operations", record.MaxOperationCount, func(index int, body *operationBody) error {
		operation, err := body.convert(index)
		*list = append(*list, operation)
		return err
	})
}

func (body *operationBody) convert(index int) (operation client.Operation, err error) {
	operation = client.Operation{
		Collection: body.Collection, Key: body.Key, Delete: body.Op == "delete", IfAbsent: body.IfAbsent,
	}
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
