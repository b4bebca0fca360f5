package features_test

import (
	"fmt"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
)

// agedFeature is one request in the form of each interface. In path and arguments, {} is the account.
type agedFeature struct {
	name               string
	call               func(account string) error
	method, path, body string
	// arguments is empty if the CLI lacks the feature.
	arguments string
}

func getError[T any](_ T, err error) error { return err }

func consumeAll[T any](items iter.Seq2[T, error]) error {
	for _, err := range items {
		if err != nil {
			return err
		}
	}
	return nil
}

func newTimelineFeature(b *testing.B, c *client.Client, accounts []string) agedFeature {
	var reads []client.Read
	var lines []string
	for _, account := range accounts {
		reads = append(reads, client.Read{
			Account: account, Collection: collection, ListOptions: client.ListOptions{Limit: 10, Reverse: true},
		})
		lines = append(lines, fmt.Sprintf(`{"account":%q,"collection":%q,"limit":10,"reverse":true}`,
			account, collection))
	}
	path := filepath.Join(b.TempDir(), "reads.jsonl")
	check(b, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return agedFeature{fmt.Sprint("read-many-", len(accounts)), func(string) error {
		for _, result := range c.ReadMany(b.Context(), reads) {
			if result.Err != nil {
				return result.Err
			}
		}
		return nil
	}, http.MethodPost, "/v1/reads", `{"reads":[` + strings.Join(lines, ",") + `]}`, "read " + path}
}

// BenchmarkAged needs the data set of internal/testing/aged, and deletes some of its accounts. Each call
// takes an account that no other has read.
func BenchmarkAged(b *testing.B) {
	if os.Getenv("QSHARD_AGED") == "" {
		b.Skip("QSHARD_AGED is not set")
	}
	const accountCount, accountStride = 100_000, 7919
	c, endpoint, ctx := connect(b), getOptions(b).Endpoints[0], b.Context()
	var listed, accounts []string
	for account, err := range c.Accounts(ctx) {
		check(b, err)
		listed = append(listed, account.Name)
		if len(listed) == accountCount {
			break
		}
	}
	for index := range listed {
		accounts = append(accounts, listed[index*accountStride%len(listed)])
	}
	startTime := time.Now().UTC()
	at := startTime.Format(time.RFC3339Nano)
	for _, f := range []agedFeature{
		{"newest-10", func(account string) error {
			return getError(c.List(ctx, account, collection, client.ListOptions{Limit: 10, Reverse: true}))
		}, http.MethodGet, "/v1/accounts/{}/records/" + collection + "?limit=10&reverse=true",
			"", "list {} " + collection + " --limit 10 --reverse"},
		{"collections", func(account string) error {
			return consumeAll(c.Collections(ctx, account))
		}, http.MethodGet, "/v1/accounts/{}/collections", "", ""},
		newTimelineFeature(b, c, accounts[len(accounts)-50:]), newTimelineFeature(b, c, accounts[len(accounts)-1000:]),
		{"export", func(account string) error {
			return consumeAll(c.Export(ctx, account))
		}, http.MethodGet, "/v1/accounts/{}/export", "", "export {}"},
		{"accounts-1000", func(string) error {
			return getError(c.ListAccounts(ctx, 1000, ""))
		}, http.MethodGet, "/v1/accounts?limit=1000", "", "accounts --limit 1000"},
		{"rollback", func(account string) error {
			return getError(c.RollBackAccount(ctx, account, client.RollbackOptions{At: startTime}))
		}, http.MethodPost, "/v1/accounts/{}/rollback?at=" + at, "", "rollback --at " + at + " --accounts -"},
		{"delete-account", func(account string) error {
			return getError(c.DeleteAccount(ctx, account))
		}, http.MethodDelete, "/v1/accounts/{}", "", "delete-account {}"},
		{"changes", func(string) error {
			return getError(c.ReadChanges(ctx, client.ChangeOptions{Since: startTime}))
		}, http.MethodPost, "/v1/changes", `{"since":"` + at + `"}`, "changes --since " + at},
	} {
		measure := func(name string, call func(b *testing.B, account string)) {
			b.Run(f.name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					call(b, accounts[0])
					accounts = accounts[1:]
				}
			})
		}
		measure("go", func(b *testing.B, account string) { check(b, f.call(account)) })
		measure("http", func(b *testing.B, account string) {
			countHTTPLines(b, f.method, endpoint+strings.ReplaceAll(f.path, "{}", account), f.body)
		})
		if f.arguments != "" {
			measure("cli", func(b *testing.B, account string) {
				runCommandWithInput(b, account, strings.Fields(strings.ReplaceAll(f.arguments, "{}", account)))
			})
		}
	}
}
