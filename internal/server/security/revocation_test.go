package security_test

import (
	"bufio"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// openRequest returns once the node has authorized a request. finish sends its body, and returns nil for any reply.
func (c *securedCluster) openRequest(t *testing.T, credential, method, path string) (finish func() error) {
	t.Helper()
	connection, err := tls.Dial("tcp", strings.TrimPrefix(c.Nodes[0].HTTPURL, "https://"), c.clientTLS)
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	requireNoError(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	replies := bufio.NewReader(connection)
	exchangeText := func(text string) error {
		if _, err := io.WriteString(connection, text); err != nil {
			return err
		}
		response, err := http.ReadResponse(replies, nil)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	requireNoError(t, exchangeText(method+" "+path+" HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\n"+
		"Content-Length: 2\r\nAuthorization: Bearer "+c.tokens[credential]+"\r\n\r\n"))
	return func() error { return exchangeText("{}") }
}

func TestReloadEndsOnlyTheOpenRequestsOfRevokedToken(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t)
	finishPut := c.openRequest(t, "write", http.MethodPut, "/v1/accounts/alice/records/posts/1")
	finishPoll := c.openRequest(t, "write", http.MethodPost, "/v1/changes")
	finishValidPoll := c.openRequest(t, "read", http.MethodPost, "/v1/changes")

	path := filepath.Join(c.layout.GetNodeDirectory(), "token-hashes")
	hashes, err := os.ReadFile(path)
	requireNoError(t, err)
	line := fmt.Sprintf("write %x\n", sha256.Sum256([]byte(c.tokens["write"])))
	requireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(hashes), line, "", 1)), 0o600))
	c.reloadNodes(t, "reloaded the credentials")

	if putErr, pollErr := finishPut(), finishPoll(); putErr == nil || pollErr == nil {
		t.Errorf("the revoked token's PUT gave %v and its poll %v, expected two closed connections", putErr, pollErr)
	}
	requireNoError(t, finishValidPoll())
	_, err = c.newClient(t, "read").Get(clustertest.NewContext(t), "alice", "posts", "1")
	if !errors.Is(err, client.ErrNotFound) {
		t.Errorf("reading the revoked token's record gave %v, expected %v", err, client.ErrNotFound)
	}
}
