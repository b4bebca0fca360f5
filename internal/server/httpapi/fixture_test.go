package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/wuhollow/qshard/api"
	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	recordPath = "/v1/accounts/alice/records/posts/1"
	batchPath  = "/v1/accounts/alice/writes"
	exportPath = "/v1/accounts/alice/export"
)

var scriptedRevision = record.Position{Epoch: 2, Index: 7}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var loadDocument = sync.OnceValue(func() *openapi3.T {
	openapi3filter.RegisterBodyDecoder(jsonLinesType[0], openapi3filter.PlainBodyDecoder)
	return must(openapi3.NewLoader().LoadFromData(api.OpenAPI))
})

// endpoint sends requests to one server, and checks every reply against the OpenAPI document.
type endpoint struct {
	t       *testing.T
	address string
	// shouldRetry is for a real cluster, which gives transient errors after a stall.
	shouldRetry bool
}

func newConfig(nodeAddress string) Config {
	return Config{
		Client: must(client.New(client.Options{Endpoints: []string{nodeAddress}, FailFastWhenFull: true})),
		Guard:  must(security.NewGuard("", false)), Logger: slog.New(slog.DiscardHandler),
		AdvertiseAddress: nodeAddress, MemoryLimitBytes: 4 << 30,
		Metrics: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "up 1\n") }),
	}
}

// startScripted serves the API over one scripted node.
func startScripted(t *testing.T, adjustments ...func(*Config)) (endpoint, *wiretest.Node, *server) {
	t.Parallel()
	node := wiretest.Start(t, 1, 1).Nodes[0]
	config := newConfig(node.Address)
	for _, adjust := range adjustments {
		adjust(&config)
	}
	httpServer := NewServer(config)
	s := httpServer.Handler.(*server)
	return serve(t, httpServer), node, s
}

func serve(t *testing.T, httpServer *http.Server) endpoint {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	gateway := httpServer.Handler.(*server).Client
	running := AddKeepAlive(httpServer)
	go func() { _ = running.Serve(NewListener(listener)) }()
	t.Cleanup(func() { _, _ = running.Close(), gateway.Close() })
	return endpoint{t: t, address: listener.Addr().String()}
}

// recordWrites makes node acknowledge all writes, and passes each on once, even if the client resends it.
func recordWrites(node *wiretest.Node) <-chan record.Write {
	writes := make(chan record.Write, 100)
	var seenIDs sync.Map
	node.SetHandler(func(request *wiretest.Request) {
		if _, isResent := seenIDs.LoadOrStore(request.Write().ID, true); !isResent {
			writes <- record.ViewWrite(bytes.Clone(request.Body))
		}
		request.Acknowledge(scriptedRevision)
	})
	return writes
}

type reply struct {
	t      *testing.T
	name   string
	status int
	header http.Header
	body   string
	// bodyError is set if the body is truncated.
	bodyError error
}

// open sends text verbatim, which net/http's client would normalize or refuse.
func (e endpoint) open(text string) *net.TCPConn {
	connection := must(net.Dial("tcp", e.address))
	e.t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(clustertest.Timeout))
	if _, err := io.WriteString(connection, text); err != nil {
		e.t.Fatalf("send %.60q: %v", text, err)
	}
	return connection.(*net.TCPConn)
}

// formatHead replaces the default timeout, which a stall can exceed, with the longest.
func (e endpoint) formatHead(method, target string, headers ...string) string {
	if path, query, _ := strings.Cut(target, "?"); !strings.Contains(query, "timeout=") {
		target = fmt.Sprintf("%s?timeout=%v&%s", path, maxRequestTimeout, query)
	}
	return strings.Join(append([]string{method + " " + target + " HTTP/1.1", "Host: " + e.address}, headers...),
		"\r\n") + "\r\n\r\n"
}

func (e endpoint) receive(connection net.Conn, method, target string) reply {
	e.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: method})
	if err != nil {
		e.t.Fatalf("%s %.100s: %v", method, target, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	r := reply{e.t, method + " " + target, response.StatusCode, response.Header, string(body), err}
	r.checkAgainstDocument(method, target)
	return r
}

func (e endpoint) send(method, target, body string, headers ...string) reply {
	e.t.Helper()
	if !e.shouldRetry {
		return e.sendOnce(method, target, body, headers...)
	}
	const keyPrefix = "Idempotency-Key: "
	hasKey := slices.ContainsFunc(headers, func(header string) bool { return strings.HasPrefix(header, keyPrefix) })
	if !hasKey && clustertest.AcceptsIdempotencyKey(method, target) {
		headers = append(headers, keyPrefix+client.NewRequestID().String())
	}
	return e.resendWhile(func(r reply) bool { return clustertest.IsTransientStatus(r.status) },
		method, target, body, headers...)
}

// resendWhile returns the first reply that isPremature rejects. A short timeout can pass before the
// request has reached the wait under test.
func (e endpoint) resendWhile(isPremature func(reply) bool, method, target, body string, headers ...string) (r reply) {
	e.t.Helper()
	clustertest.WaitUntil(e.t, func() error {
		r = e.sendOnce(method, target, body, headers...)
		if isPremature(r) {
			err := fmt.Errorf("%.100s gave %d %.300s", r.name, r.status, r.body)
			clustertest.RecordRefusal(e.address, err.Error())
			return err
		}
		return nil
	})
	return r
}

func (r reply) isUnavailable() bool { return r.status == http.StatusServiceUnavailable }

func (e endpoint) sendOnce(method, target, body string, headers ...string) reply {
	e.t.Helper()
	connection := e.open(e.formatHead(method, target,
		append(headers, "Content-Length: "+strconv.Itoa(len(body)))...) + body)
	defer connection.Close()
	return e.receive(connection, method, target)
}

func (r reply) checkAgainstDocument(method, target string) {
	r.t.Helper()
	path, _, _ := strings.Cut(target, "?")
	s := &server{Config: Config{Metrics: http.NotFoundHandler()}}
	s.routes = s.buildRoutes()
	request := &http.Request{Method: method}
	matched, _ := s.findRoute(&exchange{writer: httptest.NewRecorder(), request: request}, path)
	if matched == nil || r.bodyError != nil {
		return
	}
	operation := loadDocument().Paths.Value("/" + strings.Join(matched.segments, "/")).GetOperation(matched.method)
	err := openapi3filter.ValidateResponse(r.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{
			Request: request, Route: &routers.Route{Spec: loadDocument(), Operation: operation},
		},
		Status: r.status, Header: r.header, Body: io.NopCloser(strings.NewReader(r.body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
	if err != nil {
		r.t.Errorf("the reply to %.100s contradicts the OpenAPI document: %.1000v", r.name, err)
	}
}

// expectOK checks the status and returns the body.
func (r reply) expectOK() string {
	r.t.Helper()
	if r.status != http.StatusOK || r.bodyError != nil {
		r.t.Fatalf("%.100s gave %d %.300s (%v), expected 200", r.name, r.status, r.body, r.bodyError)
	}
	return r.body
}

func (r reply) expectBody(expected string) {
	r.t.Helper()
	if body := strings.TrimSuffix(r.expectOK(), "\n"); body != expected {
		r.t.Errorf("%.100s gave %.500q, expected %.500q", r.name, body, expected)
	}
}

// expectError checks the status, the code, and that the body contains each of fragments.
func (r reply) expectError(status int, code string, fragments ...string) {
	r.t.Helper()
	var failure struct{ Code, Message string }
	isExpected := json.Unmarshal([]byte(r.body), &failure) == nil &&
		r.status == status && failure.Code == code && failure.Message != ""
	for _, fragment := range fragments {
		isExpected = isExpected && strings.Contains(r.body, fragment)
	}
	if !isExpected {
		r.t.Errorf("%.100s gave %d %.300s, expected %d %s with %q", r.name, r.status, r.body, status, code, fragments)
	}
}

func (r reply) expectInvalid(fragments ...string) {
	r.t.Helper()
	r.expectError(http.StatusBadRequest, "invalid_argument", fragments...)
}

func (r reply) expectTooLarge() {
	r.t.Helper()
	r.expectError(http.StatusRequestEntityTooLarge, "too_large", "limit")
}
