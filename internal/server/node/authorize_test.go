package node

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
)

func isDenied(grant *security.Grant, frameType wire.FrameType, body []byte) bool {
	failure := (&clientHandler{grant: grant}).authorizeFrame(frameType, body)
	return failure != nil && failure.Code == record.CodePermissionDenied
}

func TestFrameNeedsExactlyItsPermission(t *testing.T) {
	query := record.AppendQuery(nil, &record.Query{Kind: record.QueryAccount, Account: []byte("a")})
	for _, test := range []struct {
		frameType wire.FrameType
		body      string
		required  security.Permission
	}{
		{wire.FrameWrite, "", security.PermissionWrite},
		{wire.FrameQuery, string(query), security.PermissionRead},
		{wire.FrameChanges, "", security.PermissionChanges},
		{wire.FrameAdmin, `{"action":"status"}`, security.PermissionMonitor},
		{wire.FrameAdmin, `{"action":"drain"}`, security.PermissionAdmin},
		{wire.FrameAdmin, `{"action":"change-settings","settings":{"history-gap":"a/b"}}`, security.PermissionAdmin},
		{wire.FrameAdmin, `{"action":"extend-history-gap"}`, security.PermissionDeleteAccount},
		{wire.FrameAdmin, `{"action":"status","ACTION":"declare-dead"}`, security.PermissionAdmin},
		{
			wire.FrameAdmin, `{"action":"status"}` + strings.Repeat(" ", status.MaxRequestBytes),
			security.PermissionAdmin,
		},
		{wire.FrameAdmin, `{`, security.PermissionAdmin},
		{wire.FrameAdmin, encodeFailureReport(t, status.FailedCalls{FailedReadCount: 1}), security.PermissionRead},
		{wire.FrameAdmin, encodeFailureReport(t, status.FailedCalls{RefusedCount: 1}), security.PermissionWrite},
		{wire.FrameAdmin, encodeFailureReport(t, status.FailedCalls{UnknownOutcomeCount: 1}), security.PermissionWrite},
		{wire.FramePeerBase - 1, "", security.PermissionPeer},
	} {
		if isDenied(&security.Grant{Permission: test.required}, test.frameType, []byte(test.body)) {
			t.Errorf("frame type %d, body %.50q: denied with %v", test.frameType, test.body, test.required)
		}
		others := security.PermissionAll &^ test.required
		if !isDenied(&security.Grant{Permission: others}, test.frameType, []byte(test.body)) {
			t.Errorf("frame type %d, body %.50q: permitted with %v", test.frameType, test.body, others)
		}
	}
}

func encodeFailureReport(t *testing.T, counts status.FailedCalls) string {
	t.Helper()
	body, err := json.Marshal(status.Request{Action: status.ActionCountFailures, Failed: counts})
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}

func TestEachAtomicReadMustBeInTheScope(t *testing.T) {
	scope := security.Scope{AccountPrefix: "own:", Collections: []string{"own"}}
	handler := &clientHandler{grant: &security.Grant{Permission: security.PermissionData, Scope: scope}}
	for names, isInScope := range map[[2]string]bool{
		{"own:a", "own"}: true, {"own:a", "c"}: false, {"a", "own"}: false,
	} {
		query := record.Query{Kind: record.QueryAtomic, Account: []byte(names[0])}
		for _, collection := range []string{"own", names[1]} {
			query.Key = record.AppendAtomicRead(query.Key,
				record.Query{Collection: []byte(collection), Key: []byte("k")})
		}
		failure := handler.authorizeFrame(wire.FrameQuery, record.AppendQuery(nil, &query))
		if (failure == nil) != isInScope {
			t.Errorf("the atomic reads of %v gave the error %v", names, failure)
		}
	}
}

// It covers the kinds that are added later too.
func TestNoQueryKindLeavesTheScope(t *testing.T) {
	for _, scope := range []security.Scope{{AccountPrefix: "own:"}, {Collections: []string{"own"}}} {
		handler := &clientHandler{grant: &security.Grant{Permission: security.PermissionData, Scope: scope}}
		for number := range 256 {
			kind := record.QueryKind(number)
			body := record.AppendQuery(nil, &record.Query{
				Kind: kind, Account: []byte("other"), Collection: []byte("other"), Key: []byte("k"), Limit: 1,
			})
			isInScope := (kind == record.QueryAccount || kind == record.QueryWait) && scope.AccountPrefix == ""
			if failure := handler.authorizeFrame(wire.FrameQuery, body); (failure == nil) != isInScope {
				t.Errorf("query kind %d in the scope %+v: error %v", kind, scope, failure)
			}
		}
	}
}

func TestOnlyAGatewayQueriesReservedAccounts(t *testing.T) {
	for _, kind := range []record.QueryKind{record.QueryRecord, record.QueryRecords} {
		body := record.AppendQuery(nil, &record.Query{
			Kind: kind, Account: []byte(record.ReservedAccountPrefix + "group.search"), Collection: []byte("state"),
			Key: []byte("k"), Limit: 1,
		})
		for _, isGateway := range []bool{false, true} {
			handler := &clientHandler{grant: &security.Grant{Permission: security.PermissionAll}, isGateway: isGateway}
			if failure := handler.authorizeFrame(wire.FrameQuery, body); (failure == nil) != isGateway {
				t.Errorf("query kind %d with isGateway %v gave the error %v", kind, isGateway, failure)
			}
		}
	}
}

func TestScopedTokenCannotExtendTheHistoryGap(t *testing.T) {
	grant := security.Grant{Permission: security.PermissionDeleteAccount}
	grant.AccountPrefix = "a"
	if !isDenied(&grant, wire.FrameAdmin, []byte(`{"action":"extend-history-gap"}`)) {
		t.Error("the request is permitted")
	}
}
