package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// startAccountNode serves shards with one record in each of their accounts. A nil shard is corrupt, and so is the
// account "corrupt".
func startAccountNode(t *testing.T, shards ...[]string) (endpointFlag string) {
	node := wiretest.Start(t, 1, len(shards)).Nodes[0]
	node.SetHandler(func(request *wiretest.Request) {
		query, page := request.Query(), record.Page{Rows: []record.Row{{Collection: []byte("c"), Key: []byte("k")}}}
		if query.Kind.ListsAccounts() {
			page.Rows = nil
			for _, name := range shards[query.Shard] {
				page.Rows = append(page.Rows, record.Row{Key: []byte(name)})
			}
		}
		switch account := string(query.Account); {
		case page.Rows == nil || account == "corrupt":
			request.Refuse(record.CodeDataCorrupt)
		case account != "" && !slices.Contains(slices.Concat(shards...), account):
			request.Refuse(record.CodeNotFound)
		default:
			request.ReplyWithPage(page)
		}
	})
	return "--endpoint=" + node.Address
}

func TestExportAndAccountsContinueAfterCorruption(t *testing.T) {
	endpoint := startAccountNode(t, []string{"alice", "corrupt"}, nil, []string{"bob"}, []string{"carol"})
	for _, arguments := range [][]string{{"accounts", "--json"}, {"export", "--all"}} {
		exitCode, output, errorOutput := runArguments(t, append(arguments, endpoint)...)
		isMissing := func(account string) bool { return !strings.Contains(output, fmt.Sprintf("%q", account)) }
		if exitCode != exitFailure || !strings.Contains(errorOutput, "data_corrupt") ||
			slices.ContainsFunc([]string{"alice", "bob", "carol"}, isMissing) {
			t.Errorf("%q exited with %d and printed %q and %q, expected 1, all intact accounts and data_corrupt",
				arguments, exitCode, output, errorOutput)
		}
	}
}

func TestAccountFileKeepsEveryListedName(t *testing.T) {
	names := []string{"\ufeffalice", " ", "\u3000", "\u00a0"}
	endpoint, path := startAccountNode(t, names), filepath.Join(t.TempDir(), "names")
	_, list, _ := runArguments(t, "accounts", endpoint)
	for _, content := range []string{list + "\n\t\n", list + list} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		exitCode, output, errorOutput := runArguments(t, "export", "--accounts", path, endpoint)
		if exitCode != 0 || strings.Count(output, "\n") != len(names) {
			t.Errorf("export exited with %d and printed %q and %q, expected %d accounts",
				exitCode, output, errorOutput, len(names))
		}
	}
}
