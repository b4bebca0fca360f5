package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

func getConnection(r *http.Request) net.Conn {
	connection, _ := r.Context().Value(connectionKey{}).(net.Conn)
	return connection
}

func unwrapTLS(connection net.Conn) net.Conn {
	if secure, ok := connection.(*tls.Conn); ok {
		return secure.NetConn()
	}
	return connection
}

// resetConnection ends the connection of r without blocking, and drops what the kernel has yet to send.
func resetConnection(r *http.Request) {
	connection := getConnection(r)
	if tcp, ok := unwrapTLS(connection).(interface{ SetLinger(seconds int) error }); ok {
		// These fail only on a connection that is closed already.
		_, _ = tcp.SetLinger(0), unwrapTLS(connection).Close()
	}
}
