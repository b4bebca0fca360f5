package httpclient

import (
	"context"
	"net/http"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// Apply sends operations as a batch, and returns their results.
func (c *Client) Apply(ctx context.Context, write client.Write) (result client.WriteResult, _ error) {
	call := newWriteCall(&write)
	if err := encodeBatch(&call, write); err != nil {
		return result, err
	}
	body, _, err := c.send(ctx, call)
	if err != nil {
		return result, err
	}
	var reply struct {
		Revision client.Revision `json:"revision"`
		Results  []struct {
			Sum int64  `json:"value,string"`
			Key string `json:"key"`
		} `json:"results"`
	}
	err = json.Unmarshal(body, &reply)
	result.Revision = reply.Revision
	for _, element := range reply.Results {
		result.Results = append(result.Results, client.OperationResult(element))
	}
	return result, err
}

// needsBatch reports whether the single-record routes cannot express write.
func needsBatch(write *client.Write) bool {
	if len(write.Operations) != 1 || write.IfAccountRevision != "" || write.IfAccountExists {
		return true
	}
	operation := &write.Operations[0]
	return operation.Add != nil || operation.Append || operation.Check || operation.IfExists ||
		operation.ExpiresIn != 0
}

func encodeBatch(call *call, write client.Write) (err error) {
	batch := struct {
		IfAccountRevision client.Revision   `json:"if_account_revision,omitempty"`
		IfAccountExists   bool              `json:"if_account_exists,omitzero"`
		Operations        []jsonl.Operation `json:"operations"`
	}{IfAccountRevision: write.IfAccountRevision, IfAccountExists: write.IfAccountExists}
	for index := range write.Operations {
		batch.Operations = append(batch.Operations, encodeOperation(&write.Operations[index]))
	}
	call.method, call.segments = http.MethodPost, append(call.segments, "writes")
	call.header.Set("Content-Type", "application/json")
	call.body, err = json.Marshal(batch, jsontext.AllowInvalidUTF8(true))
	return err
}

func encodeOperation(operation *client.Operation) jsonl.Operation {
	encoded := jsonl.Operation{
		Op: "put", Collection: operation.Collection, Key: operation.Key, IfAbsent: operation.IfAbsent,
		IfExists: operation.IfExists,
	}
	if operation.IfRevision != "" {
		encoded.IfRevision = (*string)(&operation.IfRevision)
	}
	if operation.ExpiresIn != 0 {
		encoded.ExpiresIn = new(operation.ExpiresIn.String())
	}
	if operation.Append {
		encoded.Op = "append"
	}
	switch add := operation.Add; {
	case operation.Delete:
		encoded.Op = "delete"
	case operation.Check:
		encoded.Op = "check"
	case add != nil:
		encoded.Op, encoded.Delta = "add", (*jsonl.Integer)(&add.Delta)
		encoded.Min, encoded.Max = (*jsonl.Integer)(add.Min), (*jsonl.Integer)(add.Max)
	case utf8.Valid(operation.Value):
		encoded.Value = new(string(operation.Value))
	default:
		encoded.ValueBase64 = &operation.Value
	}
	return encoded
}
