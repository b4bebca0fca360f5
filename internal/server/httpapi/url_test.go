package httpapi

import (
	"net"
	"testing"
)

func TestPublicURL(t *testing.T) {
	for _, test := range []struct{ binaryIP, httpIP, expected string }{
		{"10.0.0.1", "10.0.0.1", "https://n1.example:7401"}, {"::", "::", "https://n1.example:7401"},
		{"10.0.0.1", "fd00::1", "https://[fd00::1]:7401"}, {"::", "127.0.0.1", ""},
	} {
		binary := &net.TCPAddr{IP: net.ParseIP(test.binaryIP)}
		bound := &net.TCPAddr{IP: net.ParseIP(test.httpIP), Port: 7401}
		if actual := FormatPublicURL("n1.example:7528", binary, bound, true); actual != test.expected {
			t.Errorf("%+v gave %q", test, actual)
		}
	}
}
