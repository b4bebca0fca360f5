// Package features_test times each feature through the Go client, HTTP and the CLI. It needs a running
// cluster in QSHARD_ENDPOINT, and qshard in PATH. See docs/performance.md.
package features_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/bench/httpclient"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
)

const collection = "app.bsky.feed.post"

type store interface {
	Write(ctx context.Context, write client.Write) (client.Revision, error)
	Get(ctx context.Context, account, collection, key string) (client.Record, error)
	List(ctx context.Context, account, collection string, options client.ListOptions) (client.Page, error)
}

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func getOptions(b *testing.B) client.Options {
	endpoints := os.Getenv("QSHARD_ENDPOINT")
	if endpoints == "" {
		b.Skip("QSHARD_ENDPOINT is not set")
	}
	return client.Options{Endpoints: strings.Split(endpoints, ",")}
}

func connect(b *testing.B) *client.Client {
	c, err := client.New(getOptions(b))
	check(b, err)
	b.Cleanup(func() { _ = c.Close() })
	return c
}

// generateValue returns a JSON object with random text, which needs escapes within JSON.
func generateValue(sizeBytes int) []byte {
	const prefix, suffix = `{"$type":"app.bsky.feed.post","langs":["ja"],"text":"こんにちは\n`, `"}`
	text := make([]byte, sizeBytes)
	_, _ = rand.Read(text)
	value := base64.StdEncoding.AppendEncode([]byte(prefix), text)
	return append(value[:sizeBytes-len(suffix)], suffix...)
}

func generateWrite(account string, recordCount, valueBytes int) client.Write {
	write := client.Write{Account: account}
	for range recordCount {
		write.Operations = append(write.Operations, client.Operation{
			Collection: collection, Key: rand.Text()[:13], Value: generateValue(valueBytes),
		})
	}
	return write
}

func reportRate(b *testing.B, recordCount int) {
	b.ReportMetric(float64(b.N*recordCount)/b.Elapsed().Seconds(), "records/s")
}

// feature prepares one caller, and returns its call.
type feature func(b *testing.B, s store) func() error

func putRecords(recordCount, valueBytes int) feature {
	return func(b *testing.B, s store) func() error {
		write := generateWrite("", recordCount, valueBytes)
		return func() error {
			write.Account = rand.Text()
			_, err := s.Write(b.Context(), write)
			return err
		}
	}
}

func swapRecord(b *testing.B, s store) func() error {
	write := generateWrite(rand.Text(), 1, 250)
	return func() (err error) {
		write.Operations[0].IfRevision, err = s.Write(b.Context(), write)
		return err
	}
}

// repeatOperation gives all its callers one account.
func repeatOperation(operation client.Operation) feature {
	operation.Collection = collection
	write := client.Write{Account: rand.Text(), Operations: []client.Operation{operation}}
	return func(b *testing.B, s store) func() error {
		return func() error {
			_, err := s.Write(b.Context(), write)
			return err
		}
	}
}

func getRecord(valueBytes int) feature {
	return func(b *testing.B, s store) func() error {
		write := generateWrite(rand.Text(), 1, valueBytes)
		_, err := s.Write(b.Context(), write)
		check(b, err)
		return func() error {
			found, err := s.Get(b.Context(), write.Account, collection, write.Operations[0].Key)
			if err == nil && !bytes.Equal(found.Value, write.Operations[0].Value) {
				return fmt.Errorf("the value is %.64q, expected the one written", found.Value)
			}
			return err
		}
	}
}

func listRecords(limit int) feature {
	return func(b *testing.B, s store) func() error {
		write := generateWrite(rand.Text(), record.MaxV4OperationCount, 250)
		_, err := s.Write(b.Context(), write)
		check(b, err)
		return func() error {
			page, err := s.List(b.Context(), write.Account, collection, client.ListOptions{Limit: limit, Reverse: true})
			if err == nil && len(page.Records) != limit {
				return fmt.Errorf("the page has %d records, expected %d", len(page.Records), limit)
			}
			return err
		}
	}
}

// runCallers shares b.N calls among callerCount goroutines, each with one call in flight.
func runCallers(b *testing.B, s store, prepare feature, callerCount int) {
	calls := make([]func() error, callerCount)
	for index := range calls {
		calls[index] = prepare(b, s)
	}
	var callers sync.WaitGroup
	var startedCount atomic.Int64
	b.ResetTimer()
	for _, call := range calls {
		callers.Go(func() {
			for startedCount.Add(1) <= int64(b.N) && !b.Failed() {
				if err := call(); err != nil {
					b.Error(err)
				}
			}
		})
	}
	callers.Wait()
}

func BenchmarkCalls(b *testing.B) {
	httpClient, err := httpclient.New(getOptions(b))
	check(b, err)
	stores := map[string]store{"go": connect(b), "http": httpClient}
	for _, c := range []struct {
		name        string
		recordCount int
		prepare     feature
	}{
		{"put-250B", 1, putRecords(1, 250)}, {"put-5KB", 1, putRecords(1, 5000)},
		{"put-1MiB", 1, putRecords(1, record.MaxValueBytes)},
		{"conditional-250B", 1, swapRecord},
		{"add", 1, repeatOperation(client.Operation{Key: "n", Add: &client.Addition{Delta: 1}})},
		{"append-250B", 1, repeatOperation(client.Operation{Append: true, Value: generateValue(250)})},
		{"check", 1, repeatOperation(client.Operation{Key: "n", Check: true, IfAbsent: true})},
		{"batch-10000x250B", 10_000, putRecords(10_000, 250)},
		{
			"batch-10x250B", 10, putRecords(10, 250),
		}, {"batch-1000x250B", 1000, putRecords(1000, 250)}, {"batch-100x5KB", 100, putRecords(100, 5000)},
		{"get-250B", 1, getRecord(250)}, {"get-5KB", 1, getRecord(5000)},
		{"get-1MiB", 1, getRecord(record.MaxValueBytes)},
		{"list-10", 10, listRecords(10)}, {"list-1000", 1000, listRecords(1000)},
	} {
		for _, callerCount := range []int{1, 32} {
			for _, protocol := range []string{"go", "http"} {
				b.Run(fmt.Sprintf("%s/callers=%d/%s", c.name, callerCount, protocol), func(b *testing.B) {
					runCallers(b, stores[protocol], c.prepare, callerCount)
					reportRate(b, c.recordCount)
				})
			}
		}
	}
}

// lineCounter is an io.Writer.
type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

// runCommand returns the number of lines that qshard printed.
func runCommand(b *testing.B, arguments ...string) int {
	return runCommandWithInput(b, "", arguments)
}

func runCommandWithInput(b *testing.B, input string, arguments []string) int {
	var lineCount lineCounter
	command := exec.CommandContext(b.Context(), "qshard", arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &lineCount, os.Stderr
	check(b, command.Run())
	return int(lineCount)
}

func BenchmarkCommands(b *testing.B) {
	getOptions(b)
	account := rand.Text()
	for _, arguments := range [][]string{
		{"put", account, collection, "key", string(generateValue(250))}, {"get", account, collection, "key"},
		{"add", account, collection, "n", "1"}, {"append", account, collection, string(generateValue(250))},
	} {
		b.Run(arguments[0], func(b *testing.B) {
			for b.Loop() {
				runCommand(b, arguments...)
			}
		})
	}
}

// writeImportFile deals records to accounts in turn, and returns the file's path and the first account.
func writeImportFile(b *testing.B, accountCount, recordCount, valueBytes int) (path, firstAccount string) {
	prefix := rand.Text()
	var lines []byte
	for index := range recordCount {
		stored := client.Record{Collection: collection, Key: rand.Text()[:13], Value: generateValue(valueBytes)}
		lines = jsonl.AppendRecord(lines, fmt.Sprint(prefix, index%accountCount), stored)
	}
	path = filepath.Join(b.TempDir(), "records.jsonl")
	check(b, os.WriteFile(path, lines, 0o600))
	return path, prefix + "0"
}

func countExportedRecords(b *testing.B, c *client.Client, account string) (recordCount int) {
	for _, err := range c.Export(b.Context(), account) {
		check(b, err)
		recordCount++
	}
	return recordCount
}

func countHTTPLines(b *testing.B, method, url, body string) int {
	request, err := http.NewRequestWithContext(b.Context(), method, url, strings.NewReader(body))
	check(b, err)
	response, err := http.DefaultClient.Do(request)
	check(b, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		b.Fatalf("%s %s gave status %d", method, url, response.StatusCode)
	}
	var lineCount lineCounter
	_, err = io.Copy(&lineCount, response.Body)
	check(b, err)
	return int(lineCount)
}

// BenchmarkBulk is meant for -benchtime 1x, with which each import has new records.
func BenchmarkBulk(b *testing.B) {
	c, endpoint := connect(b), getOptions(b).Endpoints[0]
	for _, shape := range []struct{ accountCount, recordCount, valueBytes int }{
		{1, 100, 250}, {1, 300_000, 250}, {1, 30_000, 5000},
		{300_000, 300_000, 250}, {1000, 300_000, 250}, {30_000, 30_000, 5000},
	} {
		b.Run(fmt.Sprintf("accounts=%d,records=%dx%dB",
			shape.accountCount, shape.recordCount, shape.valueBytes), func(b *testing.B) {
			path, account := writeImportFile(b, shape.accountCount, shape.recordCount, shape.valueBytes)
			measure := func(name string, expectedLineCount int, run func(b *testing.B) int) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						if lineCount := run(b); lineCount != expectedLineCount {
							b.Fatalf("the output has %d lines, expected %d", lineCount, expectedLineCount)
						}
					}
					reportRate(b, shape.recordCount)
				})
			}
			measure("import/cli", 1, func(b *testing.B) int { return runCommand(b, "import", path) })
			if shape.accountCount > 1 {
				return
			}
			measure("export/go", shape.recordCount, func(b *testing.B) int {
				return countExportedRecords(b, c, account)
			})
			measure("export/http", shape.recordCount, func(b *testing.B) int {
				return countHTTPLines(b, http.MethodGet, endpoint+"/v1/accounts/"+account+"/export", "")
			})
			measure("export/cli", shape.recordCount, func(b *testing.B) int { return runCommand(b, "export", account) })
			measure("list/cli", shape.recordCount, func(b *testing.B) int {
				return runCommand(b, "list", account, collection)
			})
		})
	}
}
