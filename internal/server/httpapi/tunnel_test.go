package httpapi

import (
	"net"
	"net/http"
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestTunnelReachesOnlyNodesOfTheCluster(t *testing.T) {
	e, node, _ := startScripted(t, func(c *Config) { c.IsNodeAddress = func(string) bool { return false } })
	other := must(net.Listen("tcp", "127.0.0.1:0"))
	defer other.Close()
	upgrade := []string{"Connection: Upgrade", "Upgrade: qshard"}
	e.send(http.MethodGet, "/v1/tunnel?address="+other.Addr().String(), "", upgrade...).expectError(
		http.StatusNotFound, "not_found")
	e.send(http.MethodGet, "/v1/tunnel?address="+node.Address, "").expectError(
		http.StatusBadRequest, "invalid_argument")
	target := "/v1/tunnel?address=" + node.Address
	connection := e.open(e.formatHead(http.MethodGet, target, upgrade...))
	if r := e.receive(connection, http.MethodGet, target); r.status != http.StatusSwitchingProtocols {
		t.Fatalf("a tunnel to the node gave %d %s, expected 101", r.status, r.body)
	}
	must(wire.PerformHandshake(connection, wire.Hello{}))
}
