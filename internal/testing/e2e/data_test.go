package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/cli/importer"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

func TestImportedEventsReadBackEqual(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	const collection = "app.bsky.feed.post"
	accounts := []string{"did:plc:ewvi7nxzyoun6zhxrhs64oiz", "did:web:localhost%3A1234", "a/b?c#d e+ü"}
	keys := []string{"3jui7kd54zh2y", "self", "~1.2-3_:", "...", "deleted"}
	formatRecord := func(account, key string) string {
		return fmt.Sprintf(`{"text": "%s\u00e9<%s>",  "n":1.50}`, account, key)
	}
	var input strings.Builder
	for _, account := range accounts {
		addEvent := func(operation, key, record string) {
			fmt.Fprintf(&input,
				`{"did":%q,"kind":"commit","commit":{"operation":%q,"collection":%q,"rkey":%q,"record":%s}}`+"\r\n",
				account, operation, collection, key, record)
		}
		for _, key := range keys {
			addEvent("create", key, "{}")
			addEvent("update", key, formatRecord(account, key))
		}
		addEvent("delete", "deleted", "null")
		fmt.Fprintf(&input, `{"did":%q,"kind":"identity"}`+"\r\n", account)
	}
	path := filepath.Join(t.TempDir(), "events.jsonl")
	requireSuccess(t, os.WriteFile(path, []byte(input.String()), 0o600))
	var counts importer.Counts
	requireSuccess(t, json.Unmarshal([]byte(f.runCommand("", "import", "--json", path).expectSuccess()), &counts))
	if expected := (importer.Counts{Put: 30, Deleted: 3, Skipped: 3}); counts != expected {
		t.Errorf("the counts are %+v, expected %+v", counts, expected)
	}

	for _, account := range accounts {
		for index, key := range keys {
			found, err := f.client.Get(clustertest.NewContext(t), account, collection, key)
			code, body := getOverHTTP(t, formatRecordURL(f.Nodes[index].HTTPURL, account, collection, key))
			if key == "deleted" {
				if !errors.Is(err, client.ErrNotFound) || code != http.StatusNotFound {
					t.Errorf("%s: the deleted record gives %v, and %d over HTTP", account, err, code)
				}
			} else if expected := formatRecord(account, key); string(found.Value) != expected || body != expected {
				t.Errorf("read %q (%v), and %q over HTTP; expected %q", found.Value, err, body, expected)
			}
		}
	}
}

func TestRecordCommands(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	const value = "\x1b[2J\xff\n"
	revision := strings.TrimSpace(f.runCommand("", "put", "alice", "c", "k", value).expectSuccess())
	f.runCommand("", "get", "alice", "c", "k").expectOutput(value)
	f.runCommand("", "list", "alice", "c").expectOutput("k\t" + revision + "\t" + `\x1b[2J\xff\n` + "\n")
	f.runCommand("", "put", "--if-absent", "alice", "c", "k", "other").expectFailure("condition_failed")

	largest := strings.Repeat("\x00\xfe", record.MaxValueBytes/2)
	f.runCommand(largest+"x", "put", "alice", "c", "k", "-").expectFailure("too_large")
	f.runCommand(largest, "put", "--if-revision", revision, "alice", "c", "k", "-").expectSuccess()
	f.runCommand("", "get", "alice", "c", "k").expectOutput(largest)

	f.runCommand("", "delete", "--if-revision", revision, "alice", "c", "k").expectFailure("condition_failed")
	f.runCommand("", "delete", "alice", "c", "k").expectSuccess()
	f.runCommand("", "get", "alice", "c", "k").expectFailure("not_found")
	f.runCommand("", "list", "alice", "c").expectOutput("")
	f.runCommand("", "export", "nobody").expectFailure("not_found")

	var report status.Cluster
	requireSuccess(t, json.Unmarshal([]byte(f.runCommand("", "status", "--json").expectSuccess()), &report))
	if len(report.Nodes) != len(f.Nodes) || f.FindNode(report.Controller) < 0 || report.LossReports == nil {
		t.Errorf("status --json printed %+v", report)
	}
}

func TestListAndExportSpanPages(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	lines := make([]string, 2*record.MaxPageLimit+500)
	for index := range lines {
		lines[index] = fmt.Sprintf(`{"account":"bob","collection":"c","key":"%05d","value":"v%d"}`+"\n", index, index)
	}
	lines[7] = `{"account":"bob","collection":"c","key":"00007","value_base64":"/wA="}` + "\n"
	all := strings.Join(lines, "")
	f.runCommand(strings.Join(lines[:3], "")+"{}\n"+lines[3], "import", "-").expectFailure("line 4: ")
	f.runCommand("", "export", "bob").expectOutput(strings.Join(lines[:3], ""))

	f.runCommand("{}\n"+all, "import", "--keep-going", "-").expectFailure("line 1: ")
	f.runCommand("", "export", "bob").expectOutput(all)
	f.runCommand("", "list", "--json", "bob", "c").expectOutput(all)
	f.runCommand("", "list", "--json", "--limit=1001", "bob", "c").expectOutput(strings.Join(lines[:1001], ""))
	f.runCommand("", "list", "--json", "--reverse", "--limit=2", "--cursor=00009", "bob", "c").expectOutput(
		lines[8] + lines[7])
}
