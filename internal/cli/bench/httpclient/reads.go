package httpclient

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

// WaitForAccount returns the account's revision once it is later than after, or maxWait has passed.
func (c *Client) WaitForAccount(
	ctx context.Context, account string, after client.Revision, maxWait time.Duration,
) (client.Revision, error) {
	query := url.Values{"wait": {maxWait.String()}}
	if after != "" {
		query.Set("after", string(after))
	}
	return c.sendForRevision(ctx, call{method: http.MethodGet, segments: []string{account}, query: query})
}

// ReadAtomic supports only the Limit and Reverse of a list.
func (c *Client) ReadAtomic(ctx context.Context, reads []client.Read) []client.ReadResult {
	elements, err := c.sendAtomicReads(ctx, reads)
	if err == nil && len(elements) != len(reads) {
		err = fmt.Errorf("the reply has %d results, expected %d", len(elements), len(reads))
	}
	if err != nil {
		return slices.Repeat([]client.ReadResult{{Err: err}}, len(reads))
	}
	results := make([]client.ReadResult, len(reads))
	for index, element := range elements {
		results[index] = decodeReadResult(element)
	}
	return results
}

func (c *Client) sendAtomicReads(ctx context.Context, reads []client.Read) ([]jsontext.Value, error) {
	encoded := make([]jsonl.Read, len(reads))
	for index, read := range reads {
		encoded[index] = jsonl.Read{Account: read.Account, Collection: read.Collection, Reverse: read.Reverse}
		if read.Key != "" {
			encoded[index].Key = &read.Key
		}
		if read.Limit != 0 {
			encoded[index].Limit = &read.Limit
		}
	}
	body, err := json.Marshal(map[string]any{"atomic": true, "reads": encoded})
	if err == nil {
		body, _, err = c.send(ctx, call{method: http.MethodPost, path: "/v1/reads", body: body})
	}
	if err != nil {
		return nil, err
	}
	var reply struct {
		Results []jsontext.Value `json:"results"`
	}
	err = json.Unmarshal(body, &reply)
	return reply.Results, err
}

func decodeReadResult(element jsontext.Value) client.ReadResult {
	var decoded struct {
		Record          jsonRecord      `json:",embed"`
		Records         []jsonRecord    `json:"records"`
		Code            string          `json:"code"`
		AccountRevision client.Revision `json:"account_revision"`
	}
	err := json.Unmarshal(element, &decoded)
	if decoded.Code != "" {
		err = parseError(http.StatusOK, element)
	}
	result := client.ReadResult{Record: decoded.Record.toRecord(), Err: err, AccountRevision: decoded.AccountRevision}
	for _, found := range decoded.Records {
		result.Page.Records = append(result.Page.Records, found.toRecord())
	}
	return result
}
