package node

import (
	"encoding/json"
	"testing"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
	"github.com/wuhollow/qshard/internal/server/transport"
)

func TestClientLimitFollowsMemoryOfSmallNodes(t *testing.T) {
	guard, err := security.NewGuard("", false)
	if err != nil {
		t.Fatal(err)
	}
	for memoryBytes, limit := range map[int64]int64{minMemoryLimitBytes: 3072, 256 << 20: 8000, 64 << 30: 8000} {
		n := &node{guard: guard, budget: memoryBudget{totalBytes: memoryBytes}}
		for _, count := range []int64{limit, limit + 1} {
			n.admissionCount.Store(count)
			failure := n.authorize(&transport.Socket{}, &wire.Hello{ProtocolVersion: wire.ProtocolVersion})
			if (failure != nil) != (count > limit) {
				t.Errorf("client %d of a node with %d bytes got %v", count, memoryBytes, failure)
			}
		}
	}
}

func TestReportOfFailedCallsNeedsTheirPermission(t *testing.T) {
	for counts, expected := range map[status.FailedCalls]security.Permission{
		{FailedReadCount: 1}:     security.PermissionRead,
		{RefusedCount: 1}:        security.PermissionWrite,
		{UnknownOutcomeCount: 1}: security.PermissionWrite,
	} {
		body, err := json.Marshal(status.Request{Action: status.ActionCountFailures, Failed: counts})
		if actual := getRequiredPermission(wire.FrameAdmin, body); err != nil || actual != expected {
			t.Errorf("a report of %+v needs %v (%v), expected %v", counts, actual, err, expected)
		}
	}
}
