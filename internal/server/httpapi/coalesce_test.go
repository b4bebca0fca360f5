package httpapi

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// startSizedReplies serves /N with a body of N bytes, and returns a connection to the server.
func startSizedReplies(t *testing.T, isTLS bool) net.Conn {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		x := &exchange{writer: w, request: r, connection: getConnection(r)}
		x.reply(http.StatusOK, binaryType, []byte(buildBody(must(strconv.Atoi(r.URL.Path[1:])))))
	}))
	server.Listener, server.Config.ConnContext = NewListener(server.Listener), addConnectionToContext
	t.Cleanup(server.Close)
	connection := must(net.Dial("tcp", server.Listener.Addr().String()))
	t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(clustertest.Timeout))
	if !isTLS {
		server.Start()
		return connection
	}
	server.StartTLS()
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	return tls.Client(connection, config)
}

func buildBody(sizeBytes int) string {
	return strings.Repeat("0123456789a", sizeBytes/11+1)[:sizeBytes]
}

func exchangeSizedReply(t *testing.T, connection net.Conn, method string, sizeBytes int) {
	t.Helper()
	must(io.WriteString(connection, method+" /"+strconv.Itoa(sizeBytes)+" HTTP/1.1\r\nHost: a\r\n\r\n"))
	response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: method})
	if err != nil {
		t.Fatalf("%s of %d bytes: %v", method, sizeBytes, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || method == http.MethodGet && string(body) != buildBody(sizeBytes) {
		t.Fatalf("%s of %d bytes gave a wrong body of %d bytes, or error %v", method, sizeBytes, len(body), err)
	}
}

func TestNoReplyIsHeldBack(t *testing.T) {
	for _, isTLS := range []bool{false, true} {
		connection := startSizedReplies(t, isTLS)
		for sizeBytes := 0; sizeBytes < chunkBytes+8<<10; sizeBytes += 61 + sizeBytes/64 {
			exchangeSizedReply(t, connection, http.MethodHead, sizeBytes)
			exchangeSizedReply(t, connection, http.MethodGet, sizeBytes)
		}
	}
}

// On the loopback interface, each write of this size is one segment.
func TestPageSizedReplyTakesOneWrite(t *testing.T) {
	const replyCount, sizeBytes = 20, 12 << 10
	for _, isTLS := range []bool{false, true} {
		connection := startSizedReplies(t, isTLS)
		countSegments := func() (count uint32) {
			controlSocket(connection, func(fd int) {
				count = must(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)).Data_segs_in
			})
			return count
		}
		// TLS starts with small records, whose last can follow the announced bytes.
		for range replyCount {
			exchangeSizedReply(t, connection, http.MethodGet, sizeBytes)
		}
		startCount := countSegments()
		for range replyCount {
			exchangeSizedReply(t, connection, http.MethodGet, sizeBytes)
		}
		// The slack is for retransmissions.
		if count := countSegments() - startCount; count < replyCount || count >= replyCount*3/2 {
			t.Errorf("%d replies with isTLS=%v took %d segments, expected one each", replyCount, isTLS, count)
		}
	}
}
