package jsonl

import (
	"cmp"
	"errors"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Operation is an element of a batch: of POST /v1/accounts/{account}/writes, or a line of `qshard write`.
// A null member counts as absent.
type Operation struct {
	Op          string   `json:"op"`
	Collection  string   `json:"collection"`
	Key         string   `json:"key,omitzero"`
	Value       *string  `json:"value,omitzero"`
	ValueBase64 *[]byte  `json:"value_base64,omitzero"`
	Delta       *Integer `json:"delta,omitzero"`
	Min         *Integer `json:"min,omitzero"`
	Max         *Integer `json:"max,omitzero"`
	IfRevision  *string  `json:"if_revision,omitzero"`
	IfAbsent    bool     `json:"if_absent,omitzero"`
	IfExists    bool     `json:"if_exists,omitzero"`
	ExpiresIn   *string  `json:"expires_in,omitzero"`
	ExpiresAt   *string  `json:"expires_at,omitzero"`
}

// Integer is a JSON number or, for languages whose numbers have only 53 bits, a string.
type Integer int64

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (i *Integer) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	token, err := decoder.ReadToken()
	if err != nil {
		return err
	}
	integer, err := strconv.ParseInt(token.String(), 10, 64)
	if err != nil {
		return errors.New("expected a signed 64-bit integer, without a fraction or an exponent")
	}
	*i = Integer(integer)
	return nil
}

// Convert refuses the members that do not belong to the operation at index.
func (o *Operation) Convert(index int) (operation client.Operation, err error) {
	operation = client.Operation{
		Collection: o.Collection, Key: o.Key, IfAbsent: o.IfAbsent, IfExists: o.IfExists,
		Delete: o.Op == "delete", Append: o.Op == "append", Check: o.Op == "check",
	}
	if problem := o.describeProblem(); problem != "" {
		return operation, record.Errorf(record.CodeInvalidArgument, "operation %d %s", index, problem)
	}
	switch {
	case o.Op != "put" && o.Op != "add" && !operation.Delete && !operation.Append && !operation.Check:
		return operation, record.Errorf(record.CodeInvalidArgument,
			"op of operation %d is %.64q, expected put, delete, add, append or check", index, o.Op)
	case o.Value != nil:
		operation.Value = []byte(*o.Value)
	case o.ValueBase64 != nil:
		operation.Value = *o.ValueBase64
	case o.Delta != nil:
		operation.Add = &client.Addition{Delta: int64(*o.Delta), Min: (*int64)(o.Min), Max: (*int64)(o.Max)}
	}
	operation.IfRevision, err = ConvertRevision(o.IfRevision)
	return operation, cmp.Or(err, ParseExpiry(&operation, o.ExpiresIn, o.ExpiresAt))
}

var operationNames = map[string]string{
	"put": "a put", "delete": "a delete", "add": "an add", "append": "an append", "check": "a check",
}

func (o *Operation) describeProblem() string {
	name, takesValue := operationNames[o.Op], o.Op == "put" || o.Op == "append"
	switch hasValue := o.Value != nil || o.ValueBase64 != nil; {
	case name == "":
	case hasValue && !takesValue:
		return "is " + name + " and has a value"
	case takesValue && !hasValue:
		return "is " + name + " and has neither value nor value_base64"
	case o.Value != nil && o.ValueBase64 != nil:
		return "has both value and value_base64"
	case o.Op == "add" && o.Delta == nil:
		return "is an add and has no delta"
	case o.Op != "add" && (o.Delta != nil || o.Min != nil || o.Max != nil):
		return "is " + name + " and has delta, min or max"
	}
	return ""
}

// ConvertRevision refuses an empty revision, which the client would take for no condition.
func ConvertRevision(text *string) (client.Revision, error) {
	if text == nil {
		return "", nil
	}
	_, err := record.ParseRevision(*text)
	return client.Revision(*text), err
}

// ListResultKinds returns what AppendWriteResult needs of operations.
func ListResultKinds(operations []client.Operation) []record.OperationKind {
	kinds := make([]record.OperationKind, len(operations))
	for index := range operations {
		if operations[index].Add != nil {
			kinds[index] = record.OperationAdd
		} else if operations[index].Append {
			kinds[index] = record.OperationAppend
		}
	}
	return kinds
}

// AppendWriteResult appends the reply to a batch of operations. A sum is text, since it can exceed 53 bits.
func AppendWriteResult(dst []byte, kinds []record.OperationKind, result *client.WriteResult) []byte {
	dst = append(AppendString(append(dst, `{"revision":`...), result.Revision), `,"results":[`...)
	for index, kind := range kinds {
		if index > 0 {
			dst = append(dst, ',')
		}
		dst = append(dst, '{')
		switch kind {
		case record.OperationAdd:
			dst = append(strconv.AppendInt(append(dst, `"value":"`...), result.Results[index].Sum, 10), '"')
		case record.OperationAppend:
			dst = AppendString(append(dst, `"key":`...), result.Results[index].Key)
		}
		dst = append(dst, '}')
	}
	return append(dst, "]}"...)
}
