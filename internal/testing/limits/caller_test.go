//go:build linux

package limits

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// caller is one application process, with its own connections.
type caller struct {
	*client.Client
	transport *http.Transport
	// httpURL is that of one node.
	httpURL string
}

func (c *caller) closeConnections() {
	c.Close()
	c.transport.CloseIdleConnections()
}

func formatAccountPath(account string) string { return "/v1/accounts/" + account }

// sendHTTP sends a GET, or a POST of body. It maps a failure to the Go client's errors.
func (c *caller) sendHTTP(ctx context.Context, path string, query url.Values, body any) error {
	method, content := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		content, _ = json.Marshal(body) // It consists of maps, slices, strings and numbers.
	}
	parameters := url.Values{"timeout": {"1m"}}
	maps.Copy(parameters, query)
	request, err := http.NewRequestWithContext(
		ctx, method, c.httpURL+path+"?"+parameters.Encode(), bytes.NewReader(content))
	if err != nil {
		return err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrUnavailable, err)
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	// The results of /v1/reads have their own errors. No name or value contains a quotation mark.
	_, failure, hasFailure := bytes.Cut(
		bytes.ReplaceAll(reply, []byte(`"code":"not_found"`), nil), []byte(`"code":`))
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w: %.300s", client.ErrUnavailable, err, failure)
	case response.StatusCode == http.StatusNotFound:
		return fmt.Errorf("%w: %.300s", client.ErrNotFound, reply)
	case clustertest.IsTransientStatus(response.StatusCode),
		bytes.HasPrefix(failure, []byte(`"unavailable"`)), bytes.HasPrefix(failure, []byte(`"buffer_full"`)):
		return fmt.Errorf("%w: status %s: %.300s", client.ErrUnavailable, response.Status, failure)
	case response.StatusCode != http.StatusOK || hasFailure:
		return fmt.Errorf("status %s: %.300s", response.Status, failure)
	}
	return nil
}

func formatWriteBody(write client.Write) any {
	var operations []map[string]any
	for _, o := range write.Operations {
		members := map[string]any{"collection": o.Collection, "key": o.Key}
		switch {
		case o.Delete:
			members["op"] = "delete"
		case o.Check:
			members["op"], members["if_absent"] = "check", o.IfAbsent
		case o.Add != nil:
			members["op"], members["delta"] = "add", o.Add.Delta
		case o.Append:
			members["op"], members["value"] = "append", string(o.Value)
		default:
			members["op"], members["value"] = "put", string(o.Value)
		}
		if o.ExpiresIn != 0 {
			members["expires_in"] = o.ExpiresIn.String()
		}
		operations = append(operations, members)
	}
	return map[string]any{"operations": operations}
}

func formatReadsBody(reads []client.Read) any {
	var elements []map[string]any
	for _, read := range reads {
		members := map[string]any{"account": read.Account, "collection": read.Collection}
		if read.Key != "" {
			members["key"] = read.Key
		} else {
			members["limit"], members["start"], members["end"] = read.Limit, read.Start, read.End
		}
		elements = append(elements, members)
	}
	return map[string]any{"reads": elements}
}
