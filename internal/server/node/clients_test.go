package node

import (
	"encoding/json"
	"testing"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
)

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
