package httpapi

import (
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
)

// startWithFewConnections serves 16 data connections and 2 others.
func startWithFewConnections(t *testing.T) (endpoint, *wiretest.Node, *server) {
	return startScripted(t, func(c *Config) { c.DescriptorLimit = 22 })
}

func expectClosed(t *testing.T, connection net.Conn) {
	t.Helper()
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("reading the longest idle connection gave %v, expected EOF", err)
	}
}

func TestActiveDataConnectionsLockOutNoProbe(t *testing.T) {
	e, node, s := startWithFewConnections(t)
	put := e.formatHead(http.MethodPut, recordPath, "Content-Length: 1")
	for range s.connectionLimit {
		e.open(put + "v")
		node.Receive()
	}
	e.send(http.MethodPut, recordPath, "v").expectError(http.StatusServiceUnavailable, "unavailable")
	// Neither silent connections nor refused ones whose body never arrives keep the reserve.
	for _, text := range []string{"", "", put, put} {
		e.open(text)
	}
	startTime := time.Now()
	for _, path := range []string{"/metrics", "/healthz", "/readyz/node", "/v1/discovery"} {
		e.send(http.MethodGet, path, "").expectOK()
	}
	if elapsed := time.Since(startTime); elapsed >= headerTimeout {
		t.Errorf("the probes took %v, so they waited for the timeouts of other connections", elapsed)
	}
}

func TestLongestIdleConnectionIsEvicted(t *testing.T) {
	e, node, s := startWithFewConnections(t)
	node.SetHandler(func(request *wiretest.Request) { request.Acknowledge(scriptedRevision) })
	put := e.formatHead(http.MethodPut, recordPath, "Content-Length: 1") + "v"
	var connections []net.Conn
	for index := range s.connectionLimit {
		connections = append(connections, e.open(put))
		e.receive(connections[index], http.MethodPut, recordPath).expectOK()
		if index == 0 {
			time.Sleep(2 * minIdleTime)
		}
	}
	e.resendWhile(reply.isUnavailable, http.MethodPut, recordPath, "v").expectOK()
	expectClosed(t, connections[0])
	for _, connection := range connections[1:] {
		must(io.WriteString(connection, put))
		e.receive(connection, http.MethodPut, recordPath).expectOK()
	}
}

func TestNewDataConnectionWaitsForRecentlyIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable(1, 2)
		beginRequest := func() net.Conn {
			connection, _ := net.Pipe()
			table.add(t.Context(), connection)
			table.setIdle(connection, false)
			return connection
		}
		first, second, third := beginRequest(), beginRequest(), beginRequest()
		startTime := time.Now()
		if !table.admitData(first) || table.admitData(second) || time.Since(startTime) > 0 {
			t.Fatal("expected the limit to admit one connection in use, and to refuse the next at once")
		}
		table.setIdle(first, true)
		isAdmitted := make(chan bool)
		go func() { isAdmitted <- table.admitData(second) }()
		synctest.Wait()
		if table.admitData(third) || time.Since(startTime) > 0 {
			t.Error("a request waited in the half of the reserve that is for probes")
		}
		if !<-isAdmitted || time.Since(startTime) < minIdleTime {
			t.Errorf("after %v, expected the idle connection to be replaced at minIdleTime", time.Since(startTime))
		}
	})
}

func TestConnectionsAreBounded(t *testing.T) {
	e, _, s := startWithFewConnections(t)
	first := e.open("")
	for range s.connectionLimit + s.reserveCount {
		e.open("")
	}
	_ = first.SetDeadline(time.Now().Add(headerTimeout / 2))
	expectClosed(t, first)
}
