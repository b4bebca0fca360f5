// Package mockdns provides a resolver whose name server runs in the test and uses no socket.
package mockdns

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"time"
)

// NewResolver resolves every name after delay, to addressCount IP addresses from 127.0.0.1 upward.
func NewResolver(delay time.Duration, addressCount byte) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server, delay, addressCount)
		return untimedConnection{client}, nil
	}}
}

// NewFailingResolver reaches no name server.
func NewFailingResolver() *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, net.ErrClosed
	}}
}

// untimedConnection ignores the timeout in the machine's resolv.conf.
type untimedConnection struct{ net.Conn }

func (untimedConnection) SetDeadline(time.Time) error { return nil }

// answerQuery answers one query in the framing of TCP. Only type A has records.
func answerQuery(connection net.Conn, delay time.Duration, addressCount byte) {
	defer connection.Close()
	var sizeBytes uint16
	if binary.Read(connection, binary.BigEndian, &sizeBytes) != nil {
		return
	}
	query, _ := io.ReadAll(io.LimitReader(connection, int64(sizeBytes)))
	const headerBytes, typeA = 12, "\x00\x01"
	name, rest, _ := strings.Cut(string(query[headerBytes:]), "\x00")
	if rest[:2] != typeA {
		addressCount = 0
	}
	reply := []byte{query[0], query[1], 0x81, 0x80, 0, 1, 0, addressCount, 0, 0, 0, 0}
	reply = append(reply, name+"\x00"+rest[:4]...)
	for index := range addressCount {
		reply = append(reply, "\xc0\x0c"+rest[:4]+"\x00\x00\x00\x00\x00\x04"...)
		reply = append(reply, 127, 0, 0, index+1)
	}
	time.Sleep(delay)
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}
