package transport

import (
	"fmt"
	"testing"

	"github.com/wuhollow/qshard/internal/testing/knownbug"
)

func TestPeersIncompleteFramesHaveBoundedMemory(t *testing.T) {
	const peerCount, frameBytes, limitBytes = 6, 4 << 20, 10 << 20
	runWithAndWithoutTLS(t, limitBytes, func(f *fixture) {
		frame := generateFrames(frameBytes)
		countHeldBytes := func() (sizeBytes int) {
			for _, c := range f.loop.connections {
				sizeBytes += len(c.partial)
			}
			return sizeBytes
		}
		for index := range peerCount {
			s := f.connect(false, nil, func(*session, []byte) error { return nil })
			written := f.writeAsync(s, frame[:len(frame)-1])
			f.waitUntil("the loop has read the bytes", func() bool {
				return countHeldBytes() == (index+1)*(len(frame)-1)
			})
			f.check(<-written)
		}
		var err error
		f.waitUntil("the loop has counted the bytes", func() bool {
			if heldBytes := countHeldBytes(); heldBytes > limitBytes {
				err = fmt.Errorf("peers' frames hold %d bytes, expected at most %d", heldBytes, limitBytes)
			}
			return true
		})
		knownbug.ExpectFailure(f, "peer-buffers-not-reserved", "peers' frames hold", err)
	})
}
