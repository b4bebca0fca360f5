package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
)

func TestNewClusterHasNewestVersionAndFinalizingIsHarmless(t *testing.T) {
	f := startFixture(t, devcluster.Config{NodeCount: 3, RackCount: 3})
	if version := f.getStatus().ClusterVersion; version != int(clusterversion.Newest) {
		t.Errorf("the cluster version is %d, expected %d", version, clusterversion.Newest)
	}
	response, err := http.Post(f.Nodes[0].HTTPURL+"/v1/upgrade/finalize?timeout=1m", "", nil)
	requireSuccess(t, err)
	_, body := readResponse(t, response)
	expected := fmt.Sprintf(`{"cluster_version":%d}`, clusterversion.Newest)
	for _, actual := range []string{body, f.runCommand("", "finalize-upgrade", "--json").expectSuccess()} {
		if strings.Join(strings.Fields(actual), "") != expected {
			t.Errorf("finalizing gave %s, expected %s", actual, expected)
		}
	}
}
