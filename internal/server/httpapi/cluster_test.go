package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
)

// replyFields has the members of all data replies.
type replyFields struct {
	Revision, Cursor, Owner string
	Records                 []struct{ Key string }
	Accounts                []struct{ Account string }
}

func (r reply) decode() (fields replyFields) {
	r.t.Helper()
	if err := json.Unmarshal([]byte(r.expectOK()), &fields); err != nil {
		r.t.Fatal(err)
	}
	return fields
}

func TestRealCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Config{})
	clustertest.MonitorRefusals(t, cluster)
	address := strings.TrimPrefix(cluster.GetEndpoints()[0], "http://")
	for name, test := range map[string]func(*testing.T, endpoint){
		"records": testRecords, "names": testNames, "conditions": testConditions, "request IDs": testRequestIDs,
		"pages": testPages, "large pages": testLargePages, "accounts": testAccounts,
	} {
		t.Run(name, func(t *testing.T) { test(t, endpoint{t: t, address: address, shouldRetry: true}) })
	}
	// This one is last, because its drain moves shards, which would answer the others with not_owner.
	t.Run("reports", func(t *testing.T) { testReports(t, endpoint{t: t, address: address, shouldRetry: true}) })
}

func testRecords(t *testing.T, e endpoint) {
	const account = "/v1/accounts/records"
	e.send(http.MethodGet, account, "").expectError(http.StatusNotFound, "not_found")
	e.send(http.MethodGet, account+"/export", "").expectError(http.StatusNotFound, "not_found")
	e.send(http.MethodGet, account+"/records/c?limit=&cursor=", "").expectBody(`{"records":[]}`)
	e.send(http.MethodGet, account+"/collections", "").expectBody(`{"collections":[]}`)

	first := e.send(http.MethodPut, account+"/records/c/binary", "\xff").decode().Revision
	second := e.send(http.MethodPut, account+"/records/c/empty", "").decode().Revision
	e.send(http.MethodGet, account+"/records/c/binary", "").expectBody("\xff")
	e.send(http.MethodGet, account, "").expectBody(`{"revision":"` + second + `"}`)
	e.send(http.MethodGet, account+"/collections", "").expectBody(`{"collections":["c"]}`)
	e.send(http.MethodGet, account+"/records/c", "").expectBody(fmt.Sprintf(
		`{"records":[{"key":"binary","revision":%q,"value_base64":"/w=="},{"key":"empty","revision":%q,"value":""}]}`,
		first, second))
	e.send(http.MethodGet, account+"/export", "").expectBody(
		`{"account":"records","collection":"c","key":"binary","value_base64":"/w=="}` + "\n" +
			`{"account":"records","collection":"c","key":"empty","value":""}`)

	revisions := []string{first, second}
	for _, path := range []string{"/records/c/binary", "/records/c/binary", ""} {
		revisions = append(revisions, e.send(http.MethodDelete, account+path, "").decode().Revision)
		e.send(http.MethodGet, account+path, "").expectError(http.StatusNotFound, "not_found")
	}
	e.send(http.MethodGet, account+"/records/c/empty", "").expectError(http.StatusNotFound, "not_found")
	revisions = append(revisions, e.send(http.MethodPut, account+"/records/c/new", "").decode().Revision)
	if !slices.IsSorted(revisions) || len(slices.Compact(slices.Clone(revisions))) != len(revisions) {
		t.Errorf("revisions %v do not rise", revisions)
	}
}

func testNames(_ *testing.T, e endpoint) {
	for _, name := range []string{
		"did:web:localhost%3A1234", "a/b", "%2F", "...", ":", "~1.2-3_", "?#+ &", "😀",
		strings.Repeat("o", record.MaxKeyBytes),
	} {
		path := fmt.Sprintf("/v1/accounts/%[1]s/records/%[1]s/%[1]s", url.PathEscape(name))
		e.send(http.MethodPut, path, name).expectOK()
		e.send(http.MethodGet, path, "").expectBody(name)
		e.send(http.MethodGet, "/v1/accounts/"+url.PathEscape(name)+"/collections", "").expectBody(
			`{"collections":["` + name + `"]}`)
	}
}

func testConditions(t *testing.T, e endpoint) {
	const account, path = "/v1/accounts/conditions", "/v1/accounts/conditions/records/c/k"
	stale := e.send(http.MethodPut, path, "1", "If-None-Match: *").decode().Revision
	e.send(http.MethodPut, path, "2", "If-None-Match: *").expectError(http.StatusPreconditionFailed, "condition_failed")
	e.send(http.MethodPut, path, "3", "If-Match: "+e.send(http.MethodGet, path, "").header.Get("ETag")).expectOK()
	e.send(http.MethodDelete, path, "", `If-Match: "`+stale+`"`).expectError(
		http.StatusPreconditionFailed, "condition_failed")

	const operations = `"operations":[{"op":"put","collection":"c","key":"other",` +
		`"value":""},{"op":"delete","collection":"c","key":"k"`
	e.send(http.MethodPost, account+"/writes", "{"+operations+`,"if_revision":"`+stale+`"}]}`).
		expectError(http.StatusPreconditionFailed, "condition_failed", `"operation_index":1`)
	r := e.send(http.MethodPost, account+"/writes", `{"if_account_revision":"`+stale+`",`+operations+"}]}")
	r.expectError(http.StatusPreconditionFailed, "condition_failed")
	if strings.Contains(r.body, "operation_index") {
		t.Errorf("the account's condition gave %s", r.body)
	}
	e.send(http.MethodGet, account+"/records/c/other", "").expectError(http.StatusNotFound, "not_found")
	e.send(http.MethodGet, path, "").expectBody("3")
	current := e.send(http.MethodGet, account, "").decode().Revision
	e.send(http.MethodPost, account+"/writes", `{"if_account_revision":"`+current+`",`+operations+"}]}").expectOK()
}

func testRequestIDs(_ *testing.T, e endpoint) {
	const path = "/v1/accounts/request-ids/records/c/k"
	key := "Idempotency-Key: " + client.NewRequestID().String()
	first := strings.TrimSpace(e.send(http.MethodPut, path, "1", key).expectOK())
	e.send(http.MethodPut, path, "2").expectOK()
	e.send(http.MethodPut, path, "1", key).expectBody(first)
	e.send(http.MethodPut, path, "3", key).expectInvalid()
	e.send(http.MethodPut, path, "4", "Idempotency-Key: 017f22e2-79b0-7cc3-98c4-dc0c0c07398f").expectError(
		http.StatusConflict, "request_expired")
	e.send(http.MethodGet, path, "").expectBody("2")
}

// listPages returns the keys or accounts of each page.
func (e endpoint) listPages(target string) (pages [][]string) {
	for cursor := ""; pages == nil || cursor != ""; {
		page := e.send(http.MethodGet, target+"&cursor="+url.QueryEscape(cursor), "").decode()
		var names []string
		for _, listed := range page.Records {
			names = append(names, listed.Key)
		}
		for _, listed := range page.Accounts {
			names = append(names, listed.Account)
		}
		pages, cursor = append(pages, names), page.Cursor
	}
	return pages
}

func testPages(t *testing.T, e endpoint) {
	e.send(http.MethodPost, "/v1/accounts/pages/writes", formatPuts(12, "")).expectOK()
	for query, expected := range map[string]string{
		"limit=6":              "[[0 1 10 11 2 3] [4 5 6 7 8 9]]",
		"limit=5&reverse=true": "[[9 8 7 6 5] [4 3 2 11 10] [1 0]]",
	} {
		if pages := fmt.Sprint(e.listPages("/v1/accounts/pages/records/c?" + query)); pages != expected {
			t.Errorf("%s gave pages %s, expected %s", query, pages, expected)
		}
	}
}

func testLargePages(t *testing.T, e endpoint) {
	const account, recordCount = "/v1/accounts/large-pages", 6
	for index := range recordCount {
		e.send(http.MethodPut, fmt.Sprint(account, "/records/c/", index),
			strings.Repeat("v", record.MaxValueBytes)).expectOK()
	}
	pages := e.listPages(account + "/records/c?limit=100")
	if len(pages[0]) > 4 || len(slices.Concat(pages...)) != recordCount {
		t.Errorf("the pages are %v, expected a cut at 4 MiB", pages)
	}
	lineCount := strings.Count(e.send(http.MethodGet, account+"/export", "").expectOK(), "\n")
	if lineCount != recordCount {
		t.Errorf("the export has %d lines, expected %d", lineCount, recordCount)
	}
}

func testAccounts(t *testing.T, e endpoint) {
	var expected []string
	for index := range 20 {
		expected = append(expected, fmt.Sprintf("listed%02d", index))
		e.send(http.MethodPut, "/v1/accounts/"+expected[index]+"/records/c/k", "").expectOK()
	}
	e.send(http.MethodDelete, "/v1/accounts/"+expected[0], "").expectOK()
	listed := slices.DeleteFunc(slices.Concat(e.listPages("/v1/accounts?limit=3")...), func(name string) bool {
		return !strings.HasPrefix(name, "listed")
	})
	slices.Sort(listed)
	if !slices.Equal(listed, expected[1:]) {
		t.Errorf("the accounts are %v, expected %v", listed, expected[1:])
	}
}

func testReports(t *testing.T, e endpoint) {
	for _, path := range []string{
		"/v1/status", "/v1/shards", "/v1/discovery", "/healthz", "/metrics", "/openapi.yaml", "/",
	} {
		e.send(http.MethodGet, path, "").expectOK()
	}
	owner := e.send(http.MethodGet, "/v1/accounts/absent/placement", "").decode().Owner
	e.send(http.MethodPost, "/v1/nodes/"+owner+"/declare-dead", "").expectInvalid()
	r := e.send(http.MethodPost, "/v1/nodes/absent/drain", "")
	if !strings.Contains(r.body, "absent") || r.status/100 != 4 {
		t.Errorf("the drain of an unknown node gave %d %s", r.status, r.body)
	}
	e.send(http.MethodPost, "/v1/nodes/"+owner+"/drain", "").expectOK()
}
