package security_test

import (
	"errors"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestCleanStopFinishesSlowUpload(t *testing.T) {
	t.Parallel()
	const path = "/v1/accounts/alice/records/posts/1"
	c, ctx := startSecuredCluster(t), clustertest.NewContext(t)
	finishPut := c.openRequest(t, "write", http.MethodPut, path)
	requireNoError(t, c.Signal(0, syscall.SIGTERM))
	clustertest.WaitUntil(t, func() error {
		if connection, err := net.Dial("tcp", strings.TrimPrefix(c.Nodes[0].HTTPURL, "https://")); err == nil {
			return errors.Join(errors.New("the HTTP port is still open"), connection.Close())
		}
		return nil
	})
	time.Sleep(6 * time.Second)
	requireNoError(t, errors.Join(finishPut(), c.WaitForExit(ctx, 0)))
	if statusCode, body := c.sendRequest(t, "read", http.MethodGet, path, ""); body != "{}" {
		t.Errorf("reading the uploaded record gave %d %q", statusCode, body)
	}
}
