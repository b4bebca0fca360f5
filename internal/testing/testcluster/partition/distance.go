package partition

import (
	"bytes"
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// A distant client learns farHost instead of nearHost, with the same ports. Equal lengths keep the frames valid.
	nearHost, farHost = "127.0.0.1:", "127.0.0.2:"
	// maxDelayedFrameCount is in flight in each direction of a connection.
	maxDelayedFrameCount = 4096
)

// Distance delays the connections of some clients to a cluster without TLS, and leaves all others direct. It models no
// loss and no limit of a TCP window.
type Distance struct {
	// Endpoints are those of a distant client.
	Endpoints []string

	delay      time.Duration
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// AddDistance opens a proxy for the binary port of each node.
func AddDistance(addresses []string, roundTrip time.Duration) (*Distance, error) {
	ctx, cancel := context.WithCancel(context.Background())
	d := &Distance{delay: roundTrip / 2, cancel: cancel}
	for _, address := range addresses {
		listener, err := net.Listen("tcp", strings.Replace(address, nearHost, farHost, 1))
		if err != nil {
			d.Close()
			return nil, err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		d.Endpoints = append(d.Endpoints, listener.Addr().String())
		d.goroutines.Go(func() {
			for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
				d.goroutines.Go(func() { d.relayConnection(ctx, dialer, address) })
			}
		})
	}
	return d, nil
}

// Close ends all connections and waits for their goroutines.
func (d *Distance) Close() {
	d.cancel()
	d.goroutines.Wait()
}

func (d *Distance) relayConnection(ctx context.Context, dialer net.Conn, address string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { dialer.Close() })
	var hello wire.Hello
	if wire.ReadHandshake(dialer, wire.FrameHello, &hello) != nil {
		return
	}
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { node.Close() })
	// A checksum would not match the changed addresses.
	hello.HasChecksums = false
	if wire.WriteHandshake(node, wire.FrameHello, &hello) != nil {
		return
	}
	var welcome wire.Welcome
	if wire.ReadHandshake(node, wire.FrameWelcome, &welcome) != nil ||
		wire.WriteHandshake(dialer, wire.FrameWelcome, &welcome) != nil {
		return
	}
	d.goroutines.Go(func() {
		d.relayFrames(node, dialer)
		cancel()
	})
	d.relayFrames(dialer, node)
}

func (d *Distance) relayFrames(destination io.Writer, source io.Reader) {
	type delayedFrame struct {
		data  []byte
		dueAt time.Time
	}
	frames := make(chan delayedFrame, maxDelayedFrameCount)
	d.goroutines.Go(func() {
		defer close(frames)
		for frame := readFrame(source); frame != nil; frame = readFrame(source) {
			for rest := frame; bytes.Contains(rest, []byte(nearHost)); {
				rest = rest[bytes.Index(rest, []byte(nearHost)):]
				copy(rest, farHost)
			}
			frames <- delayedFrame{frame, time.Now().Add(d.delay)}
		}
	})
	for frame := range frames {
		time.Sleep(time.Until(frame.dueAt))
		_, _ = destination.Write(frame.data) // The other direction ends the connection.
	}
}

// readFrame returns nil at the end of source.
func readFrame(source io.Reader) []byte {
	header := make([]byte, wire.HeaderBytes)
	if _, err := io.ReadFull(source, header); err != nil {
		return nil
	}
	_, payloadBytes, err := wire.ParseHeader(header, wire.MaxPayloadBytes)
	frame := append(header, make([]byte, payloadBytes)...)
	if _, readErr := io.ReadFull(source, frame[wire.HeaderBytes:]); err != nil || readErr != nil {
		return nil
	}
	return frame
}
