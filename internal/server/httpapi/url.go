package httpapi

import (
	"net"
	"strconv"
)

// FormatPublicURL returns the base URL for the callers that reach a node's binary listener at
// advertised, or "" if they cannot reach its HTTP listener.
func FormatPublicURL(advertised string, binaryListener, httpListener net.Addr, hasTLS bool) string {
	host, _, _ := net.SplitHostPort(advertised)
	binaryIP, bound := binaryListener.(*net.TCPAddr).IP, httpListener.(*net.TCPAddr)
	if bound.IP.IsLoopback() && !binaryIP.IsLoopback() {
		return ""
	}
	if !bound.IP.IsUnspecified() && !bound.IP.Equal(binaryIP) {
		host = bound.IP.String()
	}
	scheme := "http://"
	if hasTLS {
		scheme = "https://"
	}
	return scheme + net.JoinHostPort(host, strconv.Itoa(bound.Port))
}
