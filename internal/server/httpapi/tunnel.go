package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const tunnelReply = "HTTP/1.1 101 Switching Protocols\r\n" +
	"Connection: Upgrade\r\nUpgrade: " + wire.TunnelProtocol + "\r\n\r\n"

// openTunnel relays the connection to a node's binary port, for a client that reaches only this HTTP port. It grants
// nothing: that node authenticates the client itself, under its own TLS.
func (s *server) openTunnel(x *exchange) error {
	address := x.query.Get("address")
	if upgrade := x.request.Header.Get("Upgrade"); !strings.EqualFold(upgrade, wire.TunnelProtocol) {
		return newInvalidArgumentError("Upgrade is %.64q, expected %s; a proxy may have removed it",
			upgrade, wire.TunnelProtocol)
	}
	if address != s.AdvertiseAddress && (s.IsNodeAddress == nil || !s.IsNodeAddress(address)) {
		return record.Errorf(record.CodeNotFound, "no node of this cluster advertises the address %.200q", address)
	}
	if err := s.tunnelSlots.acquireSlot(x, "tunnels"); err != nil {
		return err
	}
	defer s.tunnelSlots.Release(1)
	node, err := new(net.Dialer).DialContext(x.startTimeout(), "tcp", address)
	if err != nil {
		return record.Errorf(record.CodeUnavailable, "%v", err)
	}
	defer node.Close()
	client, buffered, err := http.NewResponseController(x.writer).Hijack()
	if err != nil {
		return err
	}
	closeBoth := func() { _, _ = node.Close(), client.Close() }
	defer context.AfterFunc(s.lifetime, closeBoth)()
	// A failure of either direction ends both, and the client's protocol reports it.
	var upload sync.WaitGroup
	defer upload.Wait()
	defer closeBoth()
	upload.Go(func() {
		defer closeBoth()
		_, _ = io.Copy(node, buffered)
	})
	_, _ = io.Copy(client, io.MultiReader(strings.NewReader(tunnelReply), node))
	return nil
}
