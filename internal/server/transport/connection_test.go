package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/wuhollow/qshard/internal/format/wire"
)

const noLimitBytes = 1 << 30

func generateFrames(payloadSizes ...int) (frames []byte) {
	random := rand.NewChaCha8([32]byte{})
	for _, size := range payloadSizes {
		payload := make([]byte, size)
		_, _ = random.Read(payload)
		frames = appendFrame(frames, payload)
	}
	return frames
}

// partitionFrames separates the small frames from the large ones, which they may pass.
func partitionFrames(frames []byte) (parts [2]string) {
	for len(frames) > 0 {
		frameBytes := min(wire.HeaderBytes+int(binary.LittleEndian.Uint32(frames)), len(frames))
		parts[min(frameBytes/largeReplyBytes, 1)] += string(frames[:frameBytes])
		frames = frames[frameBytes:]
	}
	return parts
}

func TestFramesSurviveEverySplit(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		// The echo of the first frame proves that the loop has read the part before the split.
		first, rest := generateFrames(3), generateFrames(20, 0, 1)
		s, other := f.connect(true, nil, echoFrame), f.connect(true, nil, echoFrame)
		for split := range len(rest) {
			f.check(<-f.writeAsync(s, slices.Concat(first, rest[:split])))
			f.expectBytes(s, first)
			overwriting := appendFrame(nil, bytes.Repeat([]byte{0xff}, 100))
			f.check(<-f.writeAsync(other, overwriting))
			f.expectBytes(other, overwriting)
			f.check(<-f.writeAsync(s, rest[split:]))
			f.expectBytes(s, rest)
		}
	})
}

func TestFramesOfAllSizesEchoAndFreeTheirBuffers(t *testing.T) {
	t.Run("client", func(t *testing.T) { checkEchoOfAllSizes(t, true) })
	t.Run("peer", func(t *testing.T) { checkEchoOfAllSizes(t, false) })
}

func checkEchoOfAllSizes(t *testing.T, isClient bool) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		frames := generateFrames(0, readBytes/4-6, readBytes/4,
			1, readBytes, wire.MaxPayloadBytes, 7, readBytes+1, 2<<20, 9)
		s := f.connect(isClient, nil, echoFrame)
		written := make(chan error, 1)
		go func() {
			var err error
			for random, rest := rand.New(rand.NewPCG(1, 0)), frames; len(rest) > 0 && err == nil; {
				size := min(1+random.IntN(1<<random.IntN(19)), len(rest))
				_, err = s.remote.Write(rest[:size])
				rest = rest[size:]
			}
			written <- err
		}()
		echoed := make([]byte, len(frames))
		if _, err := io.ReadFull(s.remote, echoed); err != nil || partitionFrames(echoed) != partitionFrames(frames) {
			f.Fatalf("reading %d bytes gave other frames, or error %v", len(frames), err)
		}
		if !isClient && !bytes.Equal(echoed, frames) {
			f.Fatal("the frames of a peer were reordered")
		}
		f.check(<-written)
		f.waitUntil("the large input buffer is freed", func() bool { return s.connection.partial == nil })
		f.waitUntil("the large output buffer is freed", func() bool { return s.connection.output == nil })
		f.waitUntil("the ciphertext buffer is freed", func() bool {
			cipher := s.connection.socket.cipher
			return cipher == nil || cap(cipher.output) == 0
		})
	})
}

func TestPartOfFrameIsReported(t *testing.T) {
	f := newFixture(t, 1<<20)
	s, frame := f.connect(false, nil, echoFrame), generateFrames(100)
	for count := 1; count <= 2; count++ {
		f.check(<-f.writeAsync(s, frame[40*(count-1):40*count]))
		f.waitUntil("a reported part", func() bool { return s.partialReadCount == count })
	}
}

func TestFrameThatArrivedWithHandshakeIsDelivered(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		frames := generateFrames(10, 10)
		f.expectBytes(f.connect(false, frames, echoFrame), frames)
	})
}

func TestFramesBeforeEndOfStreamAreDelivered(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		s := f.connect(true, nil, func(*session, []byte) error { return nil })
		f.check(<-f.writeAsync(s, append(generateFrames(1, 2), 9, 0)))
		f.check(s.remote.(interface{ CloseWrite() error }).CloseWrite())
		if cause := f.waitForClose(s); !errors.Is(cause, io.EOF) || s.frameCount != 2 {
			f.Errorf("got %d frames and then %v, expected 2 and EOF", s.frameCount, cause)
		}
	})
}

func TestOversizedHeaderClosesConnection(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		s := f.connect(true, append(binary.LittleEndian.AppendUint32(nil, wire.MaxPayloadBytes+1), 0), echoFrame)
		if cause := f.waitForClose(s); cause == nil || s.frameCount != 0 {
			f.Errorf("got %d frames and then %v, expected only an error", s.frameCount, cause)
		}
	})
}

func TestCloseDuringDeliveryDropsLaterFrames(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		for _, handlerErr := range []error{nil, errors.New("injected")} {
			s := f.connect(true, generateFrames(1, 2, 3), func(s *session, payload []byte) error {
				s.send(payload)
				if handlerErr == nil {
					s.connection.Close()
					s.send(payload)
				}
				return handlerErr
			})
			f.waitUntil("the connection is gone", func() bool { return f.loop.CountConnections() == 0 })
			received, _ := io.ReadAll(s.remote)
			if len(received) > 0 || s.frameCount != 1 || (len(s.closed) == 1) != (handlerErr != nil) {
				f.Errorf("handler error %v: sent %d bytes, delivered %d frames and %d closes",
					handlerErr, len(received), s.frameCount, len(s.closed))
			}
		}
	})
}

func TestCongestionPausesClientsButNotPeers(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		const frameCount = 256
		frames := generateFrames(slices.Repeat([]int{64 << 10}, frameCount)...)
		peer, client := f.connect(false, nil, echoFrame), f.connect(true, nil, echoFrame)
		written := f.writeAsync(client, frames)
		f.waitUntil("the client is paused", func() bool { return client.connection.events&unix.EPOLLIN == 0 })
		f.check(<-f.writeAsync(peer, frames))
		f.waitUntil("all of the peer's frames are read", func() bool { return peer.frameCount == frameCount })
		f.waitUntil("the client's backlog is bounded", func() bool {
			return client.connection.Backlog() < pauseBacklogBytes+2*readBytes
		})
		f.expectBytes(peer, frames)
		f.expectBytes(client, frames)
		f.check(<-written)
	})
}

func TestClientWithLargestBacklogIsClosedAtTotalLimit(t *testing.T) {
	runWithAndWithoutTLS(t, 6<<20, func(f *fixture) {
		small, large := f.connect(true, nil, echoFrame), f.connect(true, nil, echoFrame)
		f.loop.Call(func() {
			small.send(make([]byte, 3<<20))
			large.send(make([]byte, 6<<20))
		})
		if cause := f.waitForClose(large); !errors.Is(cause, errSlowClient) {
			f.Errorf("got %v, expected %v", cause, errSlowClient)
		}
		f.expectBytes(small, appendFrame(nil, make([]byte, 3<<20)))
	})
}

func TestClientThatReadsNothingTimesOut(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		s := f.connect(true, nil, echoFrame)
		f.loop.Call(func() { s.send(make([]byte, 2<<20)) })
		f.waitUntil("the client is closed", func() bool {
			f.now += progressTimeout
			return len(s.closed) == 1
		})
		if cause := <-s.closed; !errors.Is(cause, errSlowClient) {
			f.Errorf("got %v, expected %v", cause, errSlowClient)
		}
	})
}

// One iteration can add to every client's memory, so one closure in each would not keep up.
func TestTotalLimitHoldsAfterEachIteration(t *testing.T) {
	const limitBytes = 3 << 20
	f := newFixture(t, limitBytes)
	var sessions []*session
	for range 8 {
		sessions = append(sessions, f.connect(true, nil, echoFrame))
	}
	heldBytes := make(chan int, 1)
	f.loop.Call(func() {
		for _, s := range sessions {
			s.send(make([]byte, 2<<20))
		}
		f.loop.Post(func() {
			totalBytes := 0
			for _, s := range sessions {
				totalBytes += s.connection.countHeldBytes()
			}
			heldBytes <- totalBytes
		})
	})
	if totalBytes := <-heldBytes; totalBytes == 0 || totalBytes > limitBytes {
		t.Errorf("the clients hold %d bytes, expected 1 to %d", totalBytes, limitBytes)
	}
}

func TestIncompleteFramesAreBoundedInSizeAndTime(t *testing.T) {
	runWithAndWithoutTLS(t, 2<<20, func(f *fixture) {
		frame := generateFrames(wire.MaxPayloadBytes)
		small, large := f.connect(true, frame[:100], echoFrame), f.connect(true, nil, echoFrame)
		written := f.writeAsync(large, frame[:len(frame)-1])
		if cause := f.waitForClose(large); !errors.Is(cause, errSlowClient) || len(small.closed) > 0 {
			f.Errorf("got %v, expected %v for only the larger frame", cause, errSlowClient)
		}
		f.Log("the write of the larger frame ended with", <-written)
		f.waitUntil("the stalled client is closed", func() bool {
			f.now += progressTimeout
			return len(small.closed) == 1
		})
	})
}

func TestLargeFramesBeyondTotalLimitTakeTurns(t *testing.T) {
	runWithAndWithoutTLS(t, 6<<20, func(f *fixture) {
		frame, reply := generateFrames(4<<20), []byte("done")
		var sessions []*session
		for range 8 {
			sessions = append(sessions, f.connect(true, frame[:minReadBytes], func(s *session, _ []byte) error {
				return echoFrame(s, reply)
			}))
		}
		for _, s := range sessions {
			f.writeAsync(s, slices.Concat(frame[minReadBytes:], frame))
		}
		for _, s := range sessions {
			f.expectBytes(s, appendFrame(appendFrame(nil, reply), reply))
		}
	})
}
