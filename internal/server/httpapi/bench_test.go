package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path"
	"runtime"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

const (
	// backendVariable makes BenchmarkServerProcess serve: as a bare proxy for a URL, as the API
	// for a node's address, and with a constant reply for noBackend.
	backendVariable          = "QSHARD_TEST_BACKEND"
	noBackend                = "none"
	benchmarkConnectionCount = 32
)

// newBareProxy is the least that net/http needs to forward a request one hop.
func newBareProxy(backendURL string) *http.Server {
	transport := &http.Transport{MaxIdleConnsPerHost: 4 * benchmarkConnectionCount}
	return &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := must(http.NewRequest(r.Method, backendURL+r.URL.Path, bytes.NewReader(must(io.ReadAll(r.Body)))))
		response, err := transport.RoundTrip(request)
		if err != nil {
			panic(err)
		}
		defer response.Body.Close()
		_, _ = w.Write(must(io.ReadAll(response.Body)))
	})}
}

func BenchmarkServerProcess(b *testing.B) {
	backend := os.Getenv(backendVariable)
	if backend == "" {
		b.Skip("BenchmarkThroughputPerCore runs this one in a child process")
	}
	httpServer := newBareProxy(backend)
	serve := httpServer.Serve
	if backend == noBackend {
		value := make([]byte, 1024)
		httpServer.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(value) })
	} else if !strings.HasPrefix(backend, "http://") {
		serve = AddKeepAlive(NewServer(newConfig(backend))).Serve
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println("http://" + listener.Addr().String())
	go func() { _ = serve(NewListener(listener)) }()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// startServerProcess returns the server's URL, and a function that stops it and reports its CPU time.
func startServerProcess(b *testing.B, backend string) (serverURL string, stop func()) {
	command := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkServerProcess$", "-test.benchtime=1x")
	command.Env = append(os.Environ(), backendVariable+"="+backend, "GOMAXPROCS=1")
	input, output := must(command.StdinPipe()), must(command.StdoutPipe())
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	for lines := bufio.NewScanner(output); !strings.HasPrefix(serverURL, "http://") && lines.Scan(); {
		serverURL = lines.Text()
	}
	return serverURL, func() {
		_, _ = command.Process.Kill(), input.Close()
		_ = command.Wait()
		b.ReportMetric(float64(b.N)/(command.ProcessState.UserTime()+command.ProcessState.SystemTime()).Seconds(),
			"requests/cpu-s")
	}
}

func buildPageOfLikes(rowCount int) (page record.Page) {
	for index := range rowCount {
		page.Rows = append(page.Rows, record.Row{
			Key: fmt.Appendf(nil, "%013d", index),
			Value: fmt.Appendf(nil, `{"$type":"likes","createdAt":"2026-01-02T03:04:05.678Z",`+
				`"subject":{"cid":"bafyrei%052d","uri":"at://did:plc:%024[1]d/app.bsky.feed.post/%013[1]d"}}`, index),
		})
	}
	return page
}

// BenchmarkThroughputPerCore compares the API with a bare proxy, for 1 KB values, and with net/http alone.
// Each runs on one thread of a child process, in front of a backend that answers at once.
func BenchmarkThroughputPerCore(b *testing.B) {
	value := bytes.Repeat([]byte("v"), 1024)
	node, page := wiretest.Start(b, 1, 1).Nodes[0], buildPageOfLikes(50)
	node.SetHandler(func(request *wiretest.Request) {
		switch {
		case request.Type == wire.FrameWrite:
			request.Acknowledge(scriptedRevision)
		case request.Query().Kind == record.QueryRecords:
			request.ReplyWithPage(page)
		default:
			request.ReplyWithPage(record.Page{Rows: []record.Row{{Value: value}}})
		}
	})
	httpBackend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			_, _ = io.WriteString(w, `{"revision":"`+scriptedRevision.String()+`"}`)
		} else {
			_, _ = w.Write(value)
		}
	}))
	defer httpBackend.Close()
	for _, test := range []struct {
		name, method, path, backend string
		body                        []byte
	}{
		{"bare", http.MethodPut, recordPath, httpBackend.URL, value},
		{"api", http.MethodPut, recordPath, node.Address, value},
		{"constant", http.MethodGet, recordPath, noBackend, nil},
		{"bare", http.MethodGet, recordPath, httpBackend.URL, nil},
		{"api", http.MethodGet, recordPath, node.Address, nil},
		{"page", http.MethodGet, path.Dir(recordPath), node.Address, nil},
	} {
		b.Run(test.method+"/"+test.name, func(b *testing.B) {
			serverURL, stop := startServerProcess(b, test.backend)
			defer stop()
			transport := &http.Transport{MaxIdleConnsPerHost: 4 * benchmarkConnectionCount}
			b.SetParallelism(max(benchmarkConnectionCount/runtime.GOMAXPROCS(0), 1))
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					response, err := transport.RoundTrip(
						must(http.NewRequest(test.method, serverURL+test.path, bytes.NewReader(test.body))))
					if err != nil || response.StatusCode != http.StatusOK {
						b.Errorf("the reply is %v with error %v", response, err)
						return
					}
					_, _ = io.Copy(io.Discard, response.Body)
					_ = response.Body.Close()
				}
			})
		})
	}
}
