package httpapi

import (
	"regexp"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

// batchBody is the body of POST /v1/accounts/{account}/writes. A null member counts as absent.
type batchBody struct {
	IfAccountRevision *string       `json:"if_account_revision"`
	IfAccountExists   bool          `json:"if_account_exists"`
	Operations        operationList `json:"operations"`
}

type operationList []client.Operation

// An add and an append read a record too.
var conditionPattern = regexp.MustCompile(`"if_[a-z_]+"\s*:\s*["t]|"op"\s*:\s*"a`)

// hasCondition scans any prefix of a batchBody, which takes no memory. It misses a member name with escapes,
// which only selects the wrong budget.
func hasCondition(prefix []byte) bool { return conditionPattern.Match(prefix) }

func parseBatch(body []byte) (client.Write, error) {
	var batch batchBody
	if err := decodeBody(body, &batch); err != nil {
		return client.Write{}, err
	}
	revision, err := jsonl.ConvertRevision(batch.IfAccountRevision)
	return client.Write{
		IfAccountRevision: revision, IfAccountExists: batch.IfAccountExists, Operations: batch.Operations,
	}, err
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *operationList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return decodeArray(decoder, "operations", record.MaxOperationCount, func(index int, body *jsonl.Operation) error {
		operation, err := body.Convert(index)
		// Most writes repeat one collection, and their appends one prefix.
		if index > 0 {
			previous := &(*list)[len(*list)-1]
			if operation.Collection == previous.Collection {
				operation.Collection = previous.Collection
			}
			if operation.Key == previous.Key {
				operation.Key = previous.Key
			}
		}
		*list = append(*list, operation)
		return err
	})
}
