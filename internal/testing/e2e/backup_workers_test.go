package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
)

const workerCount = 3

// getWorkerArguments appends endpoint to arguments, which end with the name of its flag.
func getWorkerArguments(arguments []string, endpoint string, part int) []string {
	return slices.Concat(arguments,
		[]string{endpoint, "--json", fmt.Sprint("--part=", part), fmt.Sprint("--part-count=", workerCount)})
}

// killWorker kills the worker of part 0 once it has stored an object whose key contains keyPart.
func (f *fixture) killWorker(arguments []string, keyPart string) {
	target, err := url.Parse(f.Bucket.URL)
	requireSuccess(f.t, err)
	proxy, isStored := httputil.NewSingleHostReverseProxy(target), make(chan struct{})
	reportStored := sync.OnceFunc(func() { close(isStored) })
	proxy.ModifyResponse = func(response *http.Response) error {
		request := response.Request
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, keyPart) {
			reportStored()
			<-request.Context().Done()
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	defer server.Close()
	worker := f.newClientCommand(getWorkerArguments(arguments, server.URL, 0)...)
	requireSuccess(f.t, worker.Start())
	go func() {
		select {
		case <-isStored:
			_ = worker.Process.Kill() // The exit code shows a failure.
		case <-f.t.Context().Done():
		}
	}()
	if exitCode := waitForExitCode(f.t, worker); exitCode != -1 {
		f.t.Fatalf("the worker exited with %d before it had stored %s", exitCode, keyPart)
	}
}

type workerReport struct {
	ServerCopiedCount int   `json:"server_copied_objects"`
	TableCount        int   `json:"tables"`
	MissingParts      []int `json:"missing_parts"`
}

// runWorkers runs parts together, and returns the sums of their counts, and the last one's missing parts.
func (f *fixture) runWorkers(arguments []string, parts ...int) (total workerReport) {
	results := make([]commandResult, len(parts))
	var workers sync.WaitGroup
	for index, part := range parts {
		workers.Go(func() { results[index] = f.runCommand("", getWorkerArguments(arguments, f.Bucket.URL, part)...) })
	}
	workers.Wait()
	for _, result := range results {
		var report workerReport
		requireSuccess(f.t, json.Unmarshal([]byte(result.expectSuccess()), &report))
		total.ServerCopiedCount += report.ServerCopiedCount
		total.TableCount, total.MissingParts = total.TableCount+report.TableCount, report.MissingParts
	}
	return total
}

func TestWorkersBackUpVerifyAndRestoreThroughKills(t *testing.T) {
	f := startBackupFixture(t, true)
	const sourceURL = "s3://qshard/source"
	downloadObjects(t, f.source).uploadMissing(t, f.openStore(sourceURL))
	backUp := []string{"backup", "--bucket", sourceURL, "--to", backupURL, "--run-id=a", "--bucket-endpoint"}
	restore := []string{"restore", "--from", backupURL, "--to", restoredURL, "--run-id=b", "--from-endpoint"}
	for _, step := range []struct {
		arguments      []string
		destinationURL string
	}{{backUp, backupURL}, {restore, restoredURL}} {
		f.killWorker(step.arguments, "/shards/")
		report := f.runWorkers(step.arguments, 1, 2)
		if !slices.Contains(report.MissingParts, 0) || report.ServerCopiedCount == 0 {
			t.Fatalf("the report of %s is %+v, expected copies by the server and no part 0", step.arguments[0], report)
		}
		verify := []string{"verify", "--bucket", step.destinationURL, "--bucket-endpoint"}
		f.runCommand("", append(verify, f.Bucket.URL)...).expectFailure(step.destinationURL)
		f.killWorker(step.arguments, "/0-of-")
		if report := f.runWorkers(step.arguments, 0); len(report.MissingParts) > 0 {
			t.Fatalf("the parts %v of %s are missing", report.MissingParts, step.arguments[0])
		}
		var whole workerReport
		output := f.runCommand("", append(verify, f.Bucket.URL, "--json")...).expectSuccess()
		requireSuccess(t, json.Unmarshal([]byte(output), &whole))
		if parts := f.runWorkers(verify, 0, 1, 2); parts.TableCount != whole.TableCount || whole.TableCount == 0 {
			t.Errorf("the parts have verified %d tables, expected %d", parts.TableCount, whole.TableCount)
		}
	}
	f.startRestored(restoredURL).checkPrefixes(&f.written, &f.written)
}
