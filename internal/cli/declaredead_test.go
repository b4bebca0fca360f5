package cli

import (
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// A failure would invite a second declaration, which would apply to the silent process.
func TestDeclareDeadSucceedsWhileLaterProcessIsSilent(t *testing.T) {
	node := wiretest.Start(t, 1, 1).Nodes[0]
	node.SetHandler(func(request *wiretest.Request) {
		request.Reply([]byte(`{"cluster_version":4,"nodes":[{"id":"n1","state":"down"}]}`))
	})
	exitCode, output, errorOutput := runArguments(t, "declare-dead", "n1", "--timeout=2s", "--endpoint", node.Address)
	if exitCode != 0 || !strings.Contains(output, "does not apply to another process of n1") {
		t.Errorf("the exit code is %d with %q and %q, expected 0 and a note", exitCode, output, errorOutput)
	}
}
