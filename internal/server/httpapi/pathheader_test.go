package httpapi

import (
	"net/http"
	"testing"
)

func TestPathHeaderMustNameTheSameSegments(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	for _, original := range []string{
		"", "/v1/accounts/bob/records/posts/..%2F..%2F..%2Falice", "/v1/accounts%2Falice", "/v1/accounts/alice/",
		"/v1/accounts/%zz", "/v1/accounts/%2561lice",
	} {
		e.send(http.MethodDelete, "/v1/accounts/alice", "", PathHeader+": "+original).expectInvalid(PathHeader)
	}
	e.send(http.MethodDelete, "/v1/accounts/alice", "",
		PathHeader+": /v1/accounts/alice", PathHeader+": /v1/accounts/bob").expectInvalid(PathHeader)
	if len(writes) > 0 {
		t.Fatalf("%d refused writes reached the node", len(writes))
	}
	e.send(http.MethodDelete, "/v1/accounts/alice", "", PathHeader+": /v1/accounts/%61lice?timeout=1s").expectOK()
}

func TestPathHeaderPolicy(t *testing.T) {
	for policy, expected := range map[PathHeaderPolicy]struct{ isDirectAccepted, isProxiedAccepted bool }{
		PathHeaderAuto: {true, false}, PathHeaderRequired: {false, false}, PathHeaderOptional: {true, true},
	} {
		t.Run(string(policy), func(t *testing.T) {
			e, node, _ := startScripted(t, func(config *Config) { config.PathHeaderPolicy = policy })
			recordWrites(node)
			checkDeletion := func(isAccepted bool, headers ...string) {
				t.Helper()
				if reply := e.send(http.MethodDelete, recordPath, "", headers...); isAccepted {
					reply.expectOK()
				} else {
					reply.expectInvalid(PathHeader)
				}
			}
			checkDeletion(expected.isDirectAccepted)
			checkDeletion(expected.isProxiedAccepted, "Via: 1.1 proxy")
			checkDeletion(true, "Via: 1.1 proxy", PathHeader+": "+recordPath)
			checkDeletion(false, PathHeader+": "+recordPath+"%2F.")
			e.send(http.MethodGet, "/healthz", "", "Via: 1.1 proxy").expectOK()
		})
	}
}
