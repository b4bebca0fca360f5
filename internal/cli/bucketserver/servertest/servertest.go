// Package servertest runs the S3 stand-in within a test's process.
package servertest

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
)

// Credential is both the access key ID and the secret key of every client.
const Credential = "test"

// Server is a stand-in on a free loopback port.
type Server struct {
	URL string
	// Stop returns when the server has stopped. The end of the test calls it too.
	Stop func()

	test testing.TB
}

// Start runs a server with config.
func Start(test testing.TB, config bucketserver.Config) *Server {
	test.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		test.Fatal(err)
	}
	result := make(chan error, 1)
	go func() { result <- bucketserver.Run(ctx, listener, config) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			test.Errorf("bucket server: %v", err)
		}
	})
	test.Cleanup(stop)
	return &Server{URL: "http://" + listener.Addr().String(), Stop: stop, test: test}
}

// StartSpread runs upstreamCount servers in memory, and returns a router in front of them.
func StartSpread(test testing.TB, upstreamCount int) *Server {
	test.Helper()
	var upstreams []string
	for range upstreamCount {
		upstreams = append(upstreams, Start(test, bucketserver.Config{InMemory: true}).URL)
	}
	return Start(test, bucketserver.Config{Upstreams: upstreams})
}

// OpenStore returns a client of the server's default bucket, with static credentials.
func (s *Server) OpenStore(clientName string) *s3store.Store {
	s.test.Helper()
	return OpenStore(s.test, s3store.Config{
		URL: "s3://" + bucketserver.DefaultBucket, Endpoint: s.URL, ClientName: clientName,
	})
}

// OpenStore opens config with static credentials, until the end of the test. Unless config sets
// MinTailLatency, no request is hedged or times out within a minute.
func OpenStore(test testing.TB, config s3store.Config) *s3store.Store {
	test.Helper()
	config.AccessKeyID, config.SecretAccessKey = Credential, Credential
	config.MinTailLatency = cmp.Or(config.MinTailLatency, time.Minute)
	store, err := s3store.Open(test.Context(), config)
	if err != nil {
		test.Fatal(err)
	}
	test.Cleanup(store.Close)
	return store
}

// NewSDKClient returns a plain SDK client with static credentials and no retries.
func NewSDKClient(endpoint string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(Credential, Credential, ""),
	})
}

// Send makes one request. headers alternate names and values.
func (s *Server) Send(method, path, body string, headers ...string) (Response, error) {
	request, err := http.NewRequestWithContext(s.test.Context(), method, s.URL+path, strings.NewReader(body))
	if err != nil {
		return Response{}, err
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	request.Close = true // net/http would repeat a request whose reused connection breaks.
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	return Response{Status: response.StatusCode, Header: response.Header, Body: string(responseBody)}, err
}

// Response is the result of a request.
type Response struct {
	Status int
	Header http.Header
	Body   string
}

// Expect is Send, and fails the test unless the response has expectedStatus.
func (s *Server) Expect(expectedStatus int, method, path, body string, headers ...string) Response {
	s.test.Helper()
	response, err := s.Send(method, path, body, headers...)
	if err != nil || response.Status != expectedStatus {
		s.test.Fatalf("%s %s %v: status %d, error %v, body %.300s; expected status %d",
			method, path, headers, response.Status, err, response.Body, expectedStatus)
	}
	return response
}

// Configure changes the settings that the JSON object names.
func (s *Server) Configure(settings string) {
	s.test.Helper()
	s.Expect(http.StatusOK, http.MethodPost, "/_admin/config", settings)
}

// GetStats returns the server's counts.
func (s *Server) GetStats() (stats bucketserver.Stats) {
	s.test.Helper()
	err := json.Unmarshal([]byte(s.Expect(http.StatusOK, http.MethodGet, "/_admin/stats", "").Body), &stats)
	if err != nil {
		s.test.Fatal(err)
	}
	return stats
}
