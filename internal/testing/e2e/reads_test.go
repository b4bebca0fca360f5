package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func formatImportLine(account, key, value string) string {
	return fmt.Sprintf(`{"account":%q,"collection":"c","key":%q,"value":%q}`+"\n", account, key, value)
}

// sendOverHTTP calls the first node. headers alternates names and values.
func (f *fixture) sendOverHTTP(
	method, path, body string, headers ...string,
) (statusCode int, _ http.Header, replyBody string) {
	f.t.Helper()
	request, err := http.NewRequestWithContext(clustertest.NewContext(f.t),
		method, f.Nodes[0].HTTPURL+path, strings.NewReader(body))
	requireSuccess(f.t, err)
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	return clustertest.SendWithRetries(f.t, http.DefaultTransport, request)
}

func TestListBoundsEqualFilter(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	keys := []string{"a", "a/1", "a/2", "a0", "ab", "b", "b~", "~", "ÿ", "ÿÿ", "Ā"}
	var input strings.Builder
	for _, key := range keys {
		input.WriteString(formatImportLine("alice", key, "v"))
	}
	f.runCommand(input.String(), "import", "-").expectSuccess()
	random := rand.New(rand.NewPCG(1, 2))
	bounds := append([]string{"", "", "", "", "", "", "", "", ".", "a/", "c"}, keys...)
	drawBound := func() string { return bounds[random.IntN(len(bounds))] }
	for range 300 {
		options := client.ListOptions{
			Start: drawBound(), End: drawBound(), Prefix: drawBound(), Limit: 1 + random.IntN(4),
			Reverse: random.IntN(2) == 0, KeysOnly: random.IntN(2) == 0,
		}
		expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
			return key < options.Start || options.End != "" && key >= options.End ||
				!strings.HasPrefix(key, options.Prefix)
		})
		if options.Reverse {
			slices.Reverse(expected)
		}
		var actual []string
		for listed, err := range f.client.Records(clustertest.NewContext(t), "alice", "c", options) {
			requireSuccess(t, err)
			if (listed.Value == nil) == options.KeysOnly {
				actual = append(actual, listed.Key)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("%+v listed %q, expected %q", options, actual, expected)
		}
	}

	revision, err := f.client.GetAccountRevision(clustertest.NewContext(t), "alice")
	requireSuccess(t, err)
	revision, err = f.client.Write(clustertest.NewContext(t), client.Write{
		Account: "alice", IfAccountRevision: revision, Operations: []client.Operation{{Collection: "c", Key: "a/2"}},
	})
	if err != nil {
		t.Fatal(err)
	}
	f.runCommand("", "list", "alice", "c", "--prefix=a/", "--start=a/2", "--keys-only").expectOutput(
		fmt.Sprintf("a/2\t%s\n", revision))
	page := fmt.Sprintf(`{"records":[{"key":"a/2","revision":%q}],"cursor":"a/2"}`, revision)
	_, _, body := f.sendOverHTTP(http.MethodGet,
		"/v1/accounts/alice/records/c?end=a0&reverse=true&limit=1&keys_only=true", "")
	if body != page+"\n" {
		t.Errorf("the page is %s, expected %s", body, page)
	}
}

func TestBatchedAndConditionalReads(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	var reads, results []string
	var tag string
	for index := range 100 {
		account := fmt.Sprint("user", index)
		revision, err := f.client.Put(clustertest.NewContext(t), account, "c", "k", []byte(account))
		requireSuccess(t, err)
		stored := fmt.Sprintf(`{"key":"k","revision":%q,"value":%q}`, revision, account)
		reads = append(reads, fmt.Sprintf(`{"account":%q,"collection":"c","key":"k"}`, account),
			fmt.Sprintf(`{"account":%q,"collection":"c","limit":5}`, account))
		results, tag = append(results, stored, `{"records":[`+stored+`]}`), fmt.Sprintf("%q", revision)
	}
	f.runCommand(strings.Join(reads, "\r\n"), "read", "-").expectOutput(strings.Join(results, "\n") + "\n")
	_, header, body := f.sendOverHTTP(http.MethodPost, "/v1/reads", `{"reads":[`+strings.Join(reads, ",")+`]}`)
	if body != `{"results":[`+strings.Join(results, ",")+"]}\n" ||
		!strings.Contains(header.Get("Server-Timing"), "replication;dur=") {
		t.Errorf("the reply is %.300s with %v", body, header)
	}
	for _, path := range []string{"/v1/accounts/user99/records/c/k", "/v1/accounts/user99/export"} {
		statusCode, header, _ := f.sendOverHTTP(http.MethodGet, path, "", "If-None-Match", tag)
		if statusCode != http.StatusNotModified || header.Get("ETag") != tag {
			t.Errorf("%s gave %d with ETag %s, expected 304 with %s", path, statusCode, header.Get("ETag"), tag)
		}
	}
	f.runCommand("", "get", "user99", "c", "k", "--if-changed", strings.Trim(tag, `"`)).expectFailure(
		"still has revision")
	f.runCommand("", "put", "user99", "c", "k", "new").expectSuccess()
	f.runCommand("", "get", "user99", "c", "k", "--if-changed", strings.Trim(tag, `"`)).expectOutput("new")
}

func TestBulkExportEqualsSingleExports(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	exports := map[string]string{}
	var input strings.Builder
	for index := range 200 {
		account, recordCount := fmt.Sprint("user ü", index), 1+index%3+2500*(index/199)
		var lines strings.Builder
		for key := range recordCount {
			lines.WriteString(formatImportLine(account, fmt.Sprintf("%04d", key), account))
		}
		exports[account] = lines.String()
		input.WriteString(lines.String())
	}
	input.WriteString(formatImportLine("gone",
		"k", "v") + `{"did":"gone","kind":"account","account":{"active":false,"status":"deleted"}}`)
	f.runCommand(input.String(), "import", "-").expectSuccess()

	names := strings.Split(strings.TrimSuffix(f.runCommand("", "accounts").expectSuccess(), "\n"), "\n")
	if len(names) != len(exports) {
		t.Fatalf("accounts printed %d names, expected %d", len(names), len(exports))
	}
	var expected strings.Builder
	for _, name := range names {
		expected.WriteString(exports[name])
	}
	f.runCommand("", "export", "--all").expectOutput(expected.String())
	f.runCommand("\ufeff"+strings.Join(append(names, names[0]), "\r\n\r\n"), "export", "--accounts=-").expectOutput(
		expected.String())
	partial := f.runCommand("gone\n"+names[0], "export", "--accounts", "-")
	partial.expectFailure(`not_found: account "gone"`)
	if partial.output != exports[names[0]] {
		t.Errorf("the export is %.200s, expected account %s", partial.output, names[0])
	}
}

func TestRoutesLeadToOwners(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	// A new cluster may still move a shard between the requests.
	for index := range 20 {
		clustertest.WaitUntil(t, func() error {
			var routes client.Routes
			_, _, body := f.sendOverHTTP(http.MethodGet, "/v1/routes", "")
			requireSuccess(t, json.Unmarshal([]byte(body), &routes))
			account := fmt.Sprint("user", index)
			routed := routes.Nodes[routes.Owners[xxhash.Sum64String(account)%uint64(len(routes.Owners))]].URL
			_, header, _ := f.sendOverHTTP(http.MethodGet, "/v1/accounts/"+account, "")
			pointed := cmp.Or(header.Get("Qshard-Owner"), f.Nodes[0].HTTPURL)
			expected := f.Nodes[f.FindNode(f.getPlacement(account).Owner)].HTTPURL
			if routed != expected || pointed != expected {
				return fmt.Errorf("the routes give %s and the header %s, expected %s", routed, pointed, expected)
			}
			return nil
		})
	}
}

func TestIgnorableConditionsWriteNothing(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	f.runCommand("", "put", "alice", "c", "k", "original").expectSuccess()
	for _, arguments := range [][]string{
		{"put", "alice", "c", "k", "new"}, {"delete", "alice", "c", "k"}, {"delete-account", "alice"},
	} {
		if result := f.runCommand("", append(arguments, "--if-revision", "")...); result.exitCode != 2 {
			t.Errorf("%q exited with %d, expected 2", result.arguments, result.exitCode)
		}
	}
	f.runCommand(`{"account":"alice","collection":"c","key":"k","value":"new","if_absent":true}`,
		"import", "-").expectFailure("if_absent")
	statusCode, _, _ := f.sendOverHTTP(http.MethodPut,
		"/v1/accounts/alice/records/c/k", "new", "Content-Range", "bytes 0-2/8")
	if statusCode != http.StatusBadRequest {
		t.Errorf("a partial PUT gave %d, expected 400", statusCode)
	}
	f.runCommand("", "get", "alice", "c", "k").expectOutput("original")
}
