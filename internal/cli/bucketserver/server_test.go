package bucketserver_test

import (
	"context"
	"encoding/xml"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
	"github.com/wuhollow/qshard/internal/task"
)

func waitUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for !isDone() {
		if (task.Goroutines{}).Sleep(ctx, time.Millisecond) != nil {
			t.Fatal("the condition did not hold within a minute")
		}
	}
}

// reportedListener is on loopback, but reports another address.
type reportedListener struct {
	net.Listener
	address net.Addr
}

func (l reportedListener) Addr() net.Addr { return l.address }

// runBriefly returns the error of starting a server with config on reportedIP.
func runBriefly(t *testing.T, reportedIP net.IP, config bucketserver.Config) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return fmt.Sprint(bucketserver.Run(ctx, reportedListener{listener, &net.TCPAddr{IP: reportedIP}}, config))
}

func TestStartIsRefused(t *testing.T) {
	directory := t.TempDir()
	servertest.Start(t, bucketserver.Config{Directory: directory}).GetStats()
	for expected, config := range map[string]bucketserver.Config{
		"requires one of": {}, "in use by another": {Directory: directory},
		"InvalidBucketName":         {InMemory: true, Bucket: "_"},
		"expected http://host:port": {Upstreams: []string{"host:1"}},
		"put_error_ratio":           {InMemory: true, Settings: bucketserver.Settings{PutErrorRatio: 2}},
	} {
		expectText(t, runBriefly(t, net.IPv6loopback, config), expected)
	}
	expectText(t, runBriefly(t, net.IPv4zero, bucketserver.Config{InMemory: true}), "requires --insecure")
	expectText(t, runBriefly(t, net.IPv4zero, bucketserver.Config{InMemory: true, Insecure: true}), "<nil>")
}

func TestWebPagesAreRefused(t *testing.T) {
	server := startInMemory(t)
	for _, headers := range [][]string{
		{"Host", "rebound.example"}, {"Origin", "http://page.example"}, {"Sec-Fetch-Site", "cross-site"},
	} {
		server.Expect(403, "GET", "/qshard", "", headers...)
		server.Expect(403, "POST", "/_admin/config", `{"put_error_ratio": 1}`, headers...)
	}
	expectText(t, server.Expect(200, "GET", "/qshard", "").Header.Get("Content-Security-Policy"), "sandbox")
}

func TestObjectsSurviveARestart(t *testing.T) {
	config := bucketserver.Config{Directory: t.TempDir()}
	server := servertest.Start(t, config)
	server.Expect(200, "PUT", "/other", "")
	server.Expect(200, "PUT", "/other/key", "first")
	firstFiles := t.TempDir()
	if err := os.CopyFS(firstFiles, os.DirFS(config.Directory)); err != nil {
		t.Fatal(err)
	}
	server.Expect(200, "PUT", "/other/key", "second")
	server.Expect(200, "PUT", "/other/deleted", "x")
	server.Expect(204, "DELETE", "/other/deleted", "")
	listing := server.Expect(200, "GET", "/other", "").Body
	server.Stop()

	// A process that is killed can leave a replaced version and a partial upload.
	entries, _ := os.ReadDir(firstFiles)
	for _, entry := range entries {
		err := os.Rename(filepath.Join(firstFiles, entry.Name()), filepath.Join(config.Directory, entry.Name()))
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(filepath.Join(config.Directory, "partial.upload"), []byte("x"), 0o600); err != nil {
		t.Fatal(err)
	}
	server = servertest.Start(t, config)
	expectText(t, server.Expect(200, "GET", "/other", "").Body, listing)
	expectText(t, server.Expect(200, "GET", "/other/key", "").Body, "second")
	entries, _ = os.ReadDir(config.Directory)
	if len(entries) != 3 || server.GetStats().StoredBytes != 6 {
		t.Errorf("the directory has %v and stats are %+v, expected two buckets and one object",
			entries, server.GetStats())
	}
	server.Stop()

	if err := os.Truncate(filepath.Join(config.Directory, entries[0].Name()), 10); err != nil {
		t.Fatal(err)
	}
	expectText(t, runBriefly(t, net.IPv6loopback, config), entries[0].Name())
}

func TestTrashReceivesOnlyCommittedObjects(t *testing.T) {
	trash := filepath.Join(t.TempDir(), "trash")
	server := servertest.Start(t, bucketserver.Config{Directory: t.TempDir(), TrashDirectory: trash})
	server.Expect(200, "PUT", "/qshard/key", "replaced")
	server.Expect(412, "PUT", "/qshard/key", "refused", "If-None-Match", "*")
	server.Expect(200, "PUT", "/qshard/key", "deleted")
	server.Expect(204, "DELETE", "/qshard/key", "")
	server.Stop()
	if entries, err := os.ReadDir(trash); len(entries) != 2 {
		t.Errorf("the trash has %v (%v), expected two objects", entries, err)
	}
}

func TestMemoryIsReused(t *testing.T) {
	server := servertest.Start(t, bucketserver.Config{InMemory: true, MemoryLimitBytes: 16 << 20})
	data := strings.Repeat("x", 6<<20)
	for range 4 {
		server.Expect(200, "PUT", "/qshard/key", data)
		server.Expect(412, "PUT", "/qshard/key", data, "If-None-Match", "*")
		server.Expect(206, "GET", "/qshard/key", "", "Range", "bytes=0-0")
	}
	server.Expect(200, "PUT", "/qshard/second", data)
	server.Expect(507, "PUT", "/qshard/third", data[:4<<20])
	server.Expect(204, "DELETE", "/qshard/key", "")
	server.Expect(200, "PUT", "/qshard/third", data)
}

func TestConditionIsCheckedAfterTheDelay(t *testing.T) {
	// A round counts only if the fast PUT has finished within the delay of the slow one.
	for delay := 250 * time.Millisecond; ; delay *= 2 {
		server := startInMemory(t)
		server.Configure(fmt.Sprintf(`{"put_latency_ms": [%[1]d, %[1]d]}`, delay.Milliseconds()))
		slowStatus, startTime := make(chan int), time.Now()
		go func() {
			response, _ := server.Send("PUT", "/qshard/key", "slow", "If-None-Match", "*")
			slowStatus <- response.Status
		}()
		waitUntil(t, func() bool { return server.GetStats().BytesIn > 0 })
		server.Configure(`{"put_latency_ms": [0, 0]}`)
		fast, err := server.Send("PUT", "/qshard/key", "fast", "If-None-Match", "*")
		elapsed := time.Since(startTime)
		if status := <-slowStatus; fast.Status == 200 && status == 412 {
			return
		} else if elapsed < delay || delay > 10*time.Second {
			t.Fatalf("the PUT that started first got %d and the fast one %d (%v), expected 412 and 200",
				status, fast.Status, err)
		}
	}
}

func TestListReportsTheCommitTime(t *testing.T) {
	server := startInMemory(t)
	server.Configure(`{"put_latency_ms": [100, 100]}`)
	earliest := time.Now().Add(99 * time.Millisecond)
	server.Expect(200, "PUT", "/qshard/key", "x")
	latest := time.Now()
	var page struct {
		CommitTime time.Time `xml:"Contents>LastModified"`
	}
	err := xml.Unmarshal([]byte(server.Expect(200, "GET", "/qshard", "").Body), &page)
	if err != nil || page.CommitTime.Before(earliest) || page.CommitTime.After(latest) {
		t.Errorf("LastModified is %v (%v), expected %v to %v", page.CommitTime, err, earliest, latest)
	}
}

func TestLimitsAndStats(t *testing.T) {
	forEachMode(t, func(t *testing.T, server *servertest.Server) {
		server.Expect(200, "PUT", "/qshard/key", "12345")
		server.Expect(412, "PUT", "/qshard/key", "12", "If-None-Match", "*")
		server.Expect(206, "GET", "/qshard/key", "", "Range", "bytes=0-2")
		server.Expect(404, "HEAD", "/qshard/absent", "")
		server.Configure(`{"put_limit_per_s": 0.001}`)
		expectText(t, server.Expect(200, "POST", "/qshard?delete",
			"<Delete><Object><Key>a</Key></Object><Object><Key>key</Key></Object></Delete>").Body,
			"<Error><Key>key</Key><Code>SlowDown</Code>")
		server.Configure(`{"get_limit_per_s": 0.001}`) // The other limiter stays empty.
		expectText(t, server.Expect(503, "PUT", "/qshard/other", "x").Body, "SlowDown")
		server.Expect(503, "GET", "/qshard", "")
		server.Expect(200, "HEAD", "/qshard/key", "")
		server.Expect(503, "GET", "/qshard/key", "")
		expected := bucketserver.Stats{
			Put: 3, Get: 2, Head: 2, List: 1, Delete: 1, Throttled: 3,
			PreconditionFailed: 1, BytesIn: 7, BytesOut: 3, Objects: 1, StoredBytes: 5,
		}
		if stats := server.GetStats(); stats != expected {
			t.Errorf("stats are %+v, expected %+v", stats, expected)
		}
	})
}

func TestInvalidSettingsChangeNothing(t *testing.T) {
	server := startInMemory(t)
	server.Configure(`{"put_latency_ms": [1, 2]}`)
	before := server.Expect(200, "GET", "/_admin/config", "").Body
	for _, settings := range []string{
		``, `[]`, `{"unknown": 1}`, `{"put_latency_ms": [5, 1]}`,
		`{"put_latency_ms": [5]}`, `{"get_latency_ms": [-1, 1]}`,
		`{"put_latency_ms": [0, 0], "get_error_ratio": 1.5}`, `{"get_limit_per_s": -1}`, `{"list_page_limit": 1001}`,
	} {
		server.Expect(400, "POST", "/_admin/config", settings)
	}
	expectText(t, server.Expect(200, "GET", "/_admin/config", "").Body, before)
}

func TestFaults(t *testing.T) {
	forEachMode(t, func(t *testing.T, server *servertest.Server) {
		server.Configure(`{"put_error_ratio": 1}`)
		server.Expect(500, "PUT", "/qshard/key", "data")
		server.Configure(`{"put_error_ratio": 0, "put_conflict_ratio": 1}`)
		server.Expect(409, "PUT", "/qshard/key", "data", "If-None-Match", "*")
		server.Expect(404, "GET", "/qshard/key", "")

		server.Configure(`{"put_conflict_ratio": 0, "put_lost_response_ratio": 1}`)
		if response, err := server.Send("PUT", "/qshard/key", "data"); err == nil {
			t.Errorf("a lost response arrived: %+v", response)
		}
		server.Expect(200, "GET", "/qshard/key", "")

		server.Configure(`{"put_lost_response_ratio": 0, "get_truncated_ratio": 1}`)
		if response, err := server.Send("GET", "/qshard/key", ""); err == nil {
			t.Errorf("a truncated response was complete: %+v", response)
		}

		server.Configure(`{"put_late_ratio": 1, "put_late_delay_ms": [600000, 600000]}`)
		server.Expect(500, "PUT", "/qshard/much-later", "data")
		server.Configure(`{"put_late_delay_ms": [10, 10]}`)
		server.Expect(500, "PUT", "/qshard/late", "data")
		waitUntil(t, func() bool { return server.GetStats().Objects == 2 })
		server.Expect(200, "HEAD", "/qshard/late", "")
		server.Expect(404, "HEAD", "/qshard/much-later", "")
	})
}

func TestOutageOfOneClient(t *testing.T) {
	server := startInMemory(t)
	server.Configure(`{"fault_clients": ["n1", "some-key"], "put_hang_ratio": 1, "get_error_ratio": 1}`)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := server.OpenStore("n1").Put(ctx, "key", []byte("n1"), ""); err == nil || ctx.Err() == nil {
		t.Errorf("the PUT of n1 ended with %v, expected it to hang", err)
	}
	if _, err := server.OpenStore("n10").Put(t.Context(), "key", []byte("n10"), ""); err != nil {
		t.Errorf("the PUT of n10: %v", err)
	}
	server.Expect(500, "GET", "/qshard/key", "", "Authorization", "AWS4-HMAC-SHA256 Credential=some-key/20270101/")
	server.Expect(200, "GET", "/qshard/key", "")
}

func TestSpreadDataBypassesTheRouter(t *testing.T) {
	upstreams := []*servertest.Server{startInMemory(t), startInMemory(t)}
	router := servertest.Start(t, bucketserver.Config{Upstreams: []string{upstreams[0].URL, upstreams[1].URL}})
	router.Configure(`{"put_latency_ms": [20, 20]}`)
	store, start := router.OpenStore("n0"), time.Now()
	for index := range 10 {
		_, err := store.Put(bucket.WithPriority(t.Context(), bucket.PriorityCheckpoint),
			fmt.Sprint(index), make([]byte, 1<<20), "")
		if err != nil {
			t.Fatal(err)
		}
	}
	stats := router.GetStats()
	if stats.Put != 10 || stats.StoredBytes != 10<<20 || time.Since(start) < 200*time.Millisecond {
		t.Errorf("stats are %+v after %v, expected 10 PUTs of at least 20 ms", stats, time.Since(start))
	}
	if upstreams[0].GetStats().Objects == 0 || upstreams[1].GetStats().Objects == 0 {
		t.Error("one upstream has no object")
	}
	router.Expect(307, "GET", "/qshard/0", "", "User-Agent", "qshard")
	router.Expect(307, "PUT", "/qshard/0", "data", "User-Agent", "qshard", "Expect", "100-continue")
	upstreams[1].Stop()
	router.Expect(500, "GET", "/qshard", "") // A partial listing would be a wrong answer.
}
