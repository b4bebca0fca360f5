package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/server/security"
)

func getFirstOperation(write record.Write) record.Operation {
	for _, operation := range write.Operations() {
		return operation
	}
	return record.Operation{}
}

func expectNoWrite(t *testing.T, writes <-chan record.Write) {
	t.Helper()
	if len(writes) > 0 {
		t.Errorf("%d refused requests reached the owner", len(writes))
	}
}

func TestDocumentDescribesEveryRoute(t *testing.T) {
	document := loadDocument()
	if err := document.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	var documented, served []string
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			var names []string
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == "query" && parameter.Value.Name != "timeout" {
					names = append(names, parameter.Value.Name)
				}
			}
			documented = append(documented, fmt.Sprint(method, path, names, operation.Security != nil))
		}
	}
	for _, route := range (&server{Config: Config{Metrics: http.NotFoundHandler()}}).buildRoutes() {
		served = append(served,
			fmt.Sprint(route.method, "/"+strings.Join(route.segments, "/"), route.parameters, route.permission == 0))
	}
	slices.Sort(documented)
	if !slices.Equal(documented, slices.Sorted(slices.Values(served))) {
		t.Errorf("the document has\n%s\nand the server has\n%s", documented, served)
	}
}

func TestSegmentsAreDecodedExactlyOnce(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	for segment, expected := range map[string]string{
		"did:web:localhost%253A1234": "did:web:localhost%3A1234",
		"a%2Fb":                      "a/b", "%252F": "%2F", "a+b%20c": "a+b c", "%3F%23": "?#",
		"é%2F\"": "é/\"", "...": "...", "%2F..%2F": "/../", "%252e": "%2e",
		"a;b=c": "a;b=c", "export": "export", "%7Bkey%7D": "{key}",
	} {
		e.send(http.MethodPut, fmt.Sprintf("/v1/accounts/%[1]s/records/%[1]s/%[1]s", segment), "").expectOK()
		write := <-writes
		operation := getFirstOperation(write)
		if string(write.Account) != expected || string(operation.Collection) != expected ||
			string(operation.Key) != expected {
			t.Errorf("segment %s gave %q, %q and %q, expected %q",
				segment, write.Account, operation.Collection, operation.Key, expected)
		}
	}
}

func TestMalformedPathsAreRefused(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	for _, segment := range []string{"", ".", "..", "%2e%2E", "%00", "a%0Ab", "%FF"} {
		for _, pattern := range []string{"%s/records/c/k", "a/records/%s/k", "a/records/c/%s"} {
			for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodDelete} {
				e.send(method, "/v1/accounts/"+fmt.Sprintf(pattern, segment), "").expectInvalid()
			}
		}
	}
	e.send(http.MethodDelete, "/v1/accounts/alice/", "").expectInvalid("empty")
	e.send(http.MethodDelete, "/v1/accounts/alice/records/posts/../..", "").expectInvalid("dot")
	e.send(http.MethodPut, recordPath+strings.Repeat("%41", record.MaxKeyBytes), "").expectTooLarge()
	e.send(http.MethodPut, recordPath+"/2", "").expectError(http.StatusNotFound, "not_found", "%2F")
	e.send(http.MethodGet, "/v2", "").expectError(http.StatusNotFound, "not_found", "no route")
	refusal := e.send(http.MethodPost, recordPath, "")
	refusal.expectError(http.StatusMethodNotAllowed, "invalid_argument")
	if refusal.header.Get("Allow") != "PUT, GET, DELETE" {
		t.Errorf("Allow is %q", refusal.header.Get("Allow"))
	}
	expectNoWrite(t, writes)
}

func TestMalformedParametersAreRefused(t *testing.T) {
	e, _, _ := startScripted(t)
	for _, query := range []string{
		"limit=0", "limit=-1", "limit=1001", "limit=ten", "limit=1&limit=2", "reverse=yes", "revers=true", "cursor=%00",
		"timeout=5", "timeout=0s", "timeout=-1s",
	} {
		name, _, _ := strings.Cut(query, "=")
		e.send(http.MethodGet, "/v1/accounts/alice/records/posts?"+query, "").expectInvalid(name)
	}
	e.send(http.MethodGet, "/v1/accounts?cursor=%zz", "").expectInvalid("query string")
	e.send(http.MethodPost, "/v1/nodes/n1/declare-dead?dry_run", "").expectInvalid("dry_run")
	e.send(http.MethodGet, "/healthz?probe=1", "").expectOK()

	for target, expected := range map[string]time.Duration{
		"/": defaultRequestTimeout, "/?timeout=100h": maxRequestTimeout,
	} {
		x := exchange{request: must(http.NewRequest(http.MethodGet, target, nil))}
		if err := x.parseQuery(nil, true); err != nil || x.timeout != expected {
			t.Errorf("the timeout of %s is %v with error %v, expected %v", target, x.timeout, err, expected)
		}
	}
}

func TestWriteOutlastsHeldAcknowledgement(t *testing.T) {
	e, node, _ := startScripted(t)
	acknowledgeAt := time.Now().Add(defaultRequestTimeout + time.Second)
	node.SetHandler(func(request *wiretest.Request) {
		held := request.Clone()
		time.AfterFunc(time.Until(acknowledgeAt), func() { held.Acknowledge(scriptedRevision) })
	})
	e.send(http.MethodPut, recordPath, "text").expectOK()
}

func TestRollbacksAndGroupChangesHaveWriteTimeout(t *testing.T) {
	s := &server{}
	s.routes = s.buildRoutes()
	for request, expected := range map[string]bool{
		"POST /v1/accounts/alice/rollback": true, "POST /v1/groups/g/poll": true, "POST /v1/groups/g/commit": true,
		"DELETE /v1/groups/g": true, "GET /v1/groups/g": false, "POST /v1/changes": false, "POST /v1/reads": false,
		"POST /v1/groups/g/restart": true,
	} {
		method, path, _ := strings.Cut(request, " ")
		route, err := s.findRoute(&exchange{request: &http.Request{Method: method}}, path)
		if err != nil || route.isWrite() != expected {
			t.Errorf("%s: error %v, expected a route whose isWrite is %t", request, err, expected)
		}
	}
}

func TestWriteHeaders(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	ifMatch, id := fmt.Sprintf(`If-Match: "%s"`, scriptedRevision), client.NewRequestID()

	e.send(http.MethodPut, recordPath, "text", ifMatch, "Idempotency-Key: "+id.String()).expectBody(
		`{"revision":"` + scriptedRevision.String() + `"}`)
	if write := <-writes; write.ID != record.RequestID(id) || getFirstOperation(write).IfRevision != scriptedRevision {
		t.Errorf("the put lost its request ID or condition: %+v", write)
	}
	e.send(http.MethodDelete, recordPath, "", "If-None-Match: *").expectOK()
	if operation := getFirstOperation(<-writes); !operation.Delete || !operation.IfAbsent {
		t.Errorf("the delete is %+v", operation)
	}
	e.send(http.MethodDelete, "/v1/accounts/alice", "", ifMatch).expectOK()
	if write := <-writes; !write.DeleteAccount || write.IfAccountRevision != scriptedRevision {
		t.Errorf("the account deletion is %+v", write.WriteHeader)
	}

	for _, headers := range [][]string{
		{"If-Match: *"}, {`If-Match: ""`}, {"If-Match:"},
		{ifMatch, ifMatch}, {strings.Replace(ifMatch, ` "`, ` W/"`, 1)},
		{`If-None-Match: "1"`}, {"If-None-Match: *", ifMatch}, {"Idempotency-Key:"},
		{"Idempotency-Key: 0b0e7f0e-8f5a-4c3e-9d55-0123456789ab"},
		{"Content-Encoding: gzip"}, {
			"Content-Encoding: identity", "Content-Encoding: gzip",
		}, {"Content-Range: bytes 0-3/10"}, {"Range: bytes=0-3"},
		{"If-Unmodified-Since: Fri, 08 Jan 2027 00:00:00 GMT"},
		{"If-Absent: true"}, {"If_match: 1"}, {"X-Http-Method-Override: DELETE"},
	} {
		name, _, _ := strings.Cut(headers[0], ":")
		e.send(http.MethodPut, recordPath, "text", headers...).expectInvalid(name)
	}
	e.send(http.MethodPost, batchPath, formatBatch(`"op":"delete"`), ifMatch).expectInvalid("If-Match")
	e.send(http.MethodDelete, "/v1/accounts/alice", "", "If-None-Match: *").expectInvalid("If-None-Match")
	expectNoWrite(t, writes)
}

func TestUnreadBodiesAreRefused(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	e.send(http.MethodDelete, recordPath, `{"if_revision":"`+scriptedRevision.String()+`"}`).expectInvalid("no body")
	e.send(http.MethodDelete, "/v1/accounts/alice", `{"collection":"drafts"}`).expectInvalid("no body")
	e.send(http.MethodPost, "/v1/nodes/n0/declare-dead", "dry_run=true").expectInvalid("no body")
	e.send(http.MethodPost, "/v1/loss-reports/acknowledge?timeout=1s", `{"through":"now"}`).expectInvalid("no body")
	e.send(http.MethodPost, "/v1/nodes/n0/drain", `{"dry_run":true}`).expectInvalid("no body")
	expectNoWrite(t, writes)
	e.send(http.MethodDelete, recordPath, "{}\n").expectOK()
}

// formatBatch returns a batch of one operation with the given further members.
func formatBatch(members string) string {
	return `{"operations":[{"collection":"c","key":"k",` + members + `}]}`
}

func TestBatchValuesAreKeptExactly(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	for member, expected := range map[string]string{
		`"value":""`: "", `"value":"\ud83d\ude00\u0000\ufffd"`: "😀\x00\ufffd",
		`"value_base64":"/wA="`: "\xff\x00", `"value_base64":"","value":null`: "",
	} {
		e.send(http.MethodPost, batchPath, byteOrderMark+formatBatch(`"op":"put",`+member)).expectOK()
		if value := getFirstOperation(<-writes).Value; string(value) != expected {
			t.Errorf("%s gave value %q, expected %q", member, value, expected)
		}
	}
}

func TestMalformedBatchesAreRefused(t *testing.T) {
	e, node, _ := startScripted(t)
	writes := recordWrites(node)
	valid := formatBatch(`"op":"delete"`)
	for body, cause := range map[string]string{
		"": "not valid JSON", "null": "no operations", "[]": "type",
		`{"operations":[]}`: "no operations", `{"operations":{}}`: "array",
		valid[:len(valid)-2]: "not valid JSON", valid + valid: "not valid JSON",
		`{"if_account_revision":"",` + valid[1:]:                                    "revision",
		`{"if_acount_revision":"1",` + valid[1:]:                                    "if_acount_revision",
		formatBatch(`"op":"upsert"`):                                                "upsert",
		formatBatch(`"op":"put"`):                                                   "neither",
		formatBatch(`"op":"put","value":null`):                                      "neither",
		formatBatch(`"op":"put","value":"","value_base64":""`):                      "both",
		formatBatch(`"op":"put","value":{"text":"hi"}`):                             "/operations/0/value",
		formatBatch(`"op":"put","Value":"a"`):                                       "Value",
		formatBatch(`"op":"put","value":"a","value":"b"`):                           "duplicate",
		formatBatch(`"op":"put","value":"\ud800"`):                                  "surrogate",
		formatBatch(`"op":"put","value":"` + "\xff" + `"`):                          "UTF-8",
		formatBatch(`"op":"put","value_base64":"!"`):                                "value_base64",
		formatBatch(`"op":"delete","value":""`):                                     "has a value",
		formatBatch(`"op":"delete","if_revision":""`):                               "revision",
		formatBatch(`"op":"delete"},{"op":"delete","collection":"c","key":"k"`):     "two operations",
		formatBatch(`"op":"put","value":` + strings.Repeat("[", 10*smallBodyBytes)): "depth",
	} {
		e.send(http.MethodPost, batchPath, body).expectInvalid(cause)
	}
	expectNoWrite(t, writes)
}

func FuzzParseBatch(f *testing.F) {
	f.Add([]byte(formatBatch(`"op":"put","value":"a\u00e9","if_absent":true`)))
	f.Add([]byte(formatBatch(`"op":"put","value_base64":"AA==","if_revision":"` + scriptedRevision.String() + `"`)))
	f.Fuzz(func(t *testing.T, body []byte) {
		write, err := parseBatch(body)
		if err != nil && !errors.Is(err, client.ErrInvalidArgument) && !errors.Is(err, client.ErrTooLarge) ||
			len(write.Operations) > record.MaxOperationCount {
			t.Errorf("the batch has %d operations and error %v", len(write.Operations), err)
		}
	})
}

func TestEachCredentialDoesOnlyItsJob(t *testing.T) {
	layout := security.Layout{Directory: t.TempDir() + "/credentials"}
	if err := security.Generate(layout.Directory, []string{"127.0.0.1"}); err != nil {
		t.Fatal(err)
	}
	e, node, s := startScripted(t, func(config *Config) {
		config.Guard = must(security.NewGuard(layout.GetNodeDirectory(), false))
	})
	node.SetHandler(func(request *wiretest.Request) { request.Refuse(record.CodeNotFound) })
	getAllowedRoles := func(method, path string) string {
		switch {
		case strings.HasPrefix(path, "/v1/nodes/") ||
			strings.HasPrefix(path, "/v1/loss-reports/"), strings.HasPrefix(path, "/debug/"),
			path == "/v1/switchover", path == "/v1/promote",
			path == "/v1/upgrade/finalize", path == "/v1/settings" && method != http.MethodGet:
			return "admin"
		case path == "/v1/reads" || path == "/v1/changes" || path == "/v1/top",
			strings.HasPrefix(path, "/v1/groups"), strings.HasSuffix(path, "/rollback/step"):
			return "read write"
		case method != http.MethodGet:
			return "write"
		case strings.HasPrefix(path, "/v1/accounts") && !strings.HasSuffix(path, "/placement"):
			return "read write"
		default:
			return "read write admin monitor"
		}
	}
	for _, route := range s.routes {
		path := "/" + strings.Join(route.segments, "/")
		isPublic := slices.Contains([]string{"/healthz", "/readyz", "/readyz/node", "/openapi.yaml"}, path)
		for _, header := range []string{"Accept: */*", "Authorization: Bearer wrong"} {
			r := e.send(route.method, path, "", header)
			if (r.status == http.StatusUnauthorized && r.header.Get("WWW-Authenticate") != "") == isPublic {
				t.Errorf("%s with %s gave %d", r.name, header, r.status)
			}
		}
		for _, role := range []security.Role{
			security.RoleRead, security.RoleWrite, security.RoleAdmin, security.RoleMonitor,
		} {
			r := e.send(route.method, path,
				"", "Authorization: Bearer "+must(security.ReadTokenFile(layout.GetTokenFile(role))))
			if r.status == http.StatusUnauthorized ||
				(r.status == http.StatusForbidden) == strings.Contains(
					getAllowedRoles(route.method, path), string(role)) {
				t.Errorf("%s with role %s gave %d", r.name, role, r.status)
			}
		}
	}
}
