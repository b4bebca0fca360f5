package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/wire"
)

// generateReply has its client and number first. Its size covers small, postponed and large frames.
func generateReply(client, number uint32) []byte {
	random := rand.New(rand.NewPCG(uint64(client), uint64(number)))
	maxBytes := [...]int{100, 100, 100, largeReplyBytes, largeReplyBytes, 40 << 10, 40 << 10, 2 * readBytes}
	pair := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, client), number)
	return bytes.Repeat(pair, 1+random.IntN(maxBytes[random.IntN(len(maxBytes))]/len(pair)))
}

// readReplies expects each of the first totalCount replies at most once, and the small ones in order.
func (f *fixture) readReplies(s *session, client uint32, readCount, totalCount int) {
	isSeen, lastSmall := make([]bool, totalCount), uint32(0)
	for index := range readCount {
		if index%(1+int(client)*8) == 0 {
			time.Sleep(time.Millisecond)
		}
		header := make([]byte, wire.HeaderBytes)
		_, readErr := io.ReadFull(s.remote, header)
		_, size, err := wire.ParseHeader(header, wire.MaxPayloadBytes)
		payload := make([]byte, max(size, 8))
		if readErr == nil && err == nil {
			_, readErr = io.ReadFull(s.remote, payload)
		}
		number, isSmall := binary.LittleEndian.Uint32(payload[4:]), wire.HeaderBytes+size < largeReplyBytes
		if readErr != nil || err != nil || int(number) >= totalCount || isSeen[number] ||
			!bytes.Equal(payload, generateReply(client, number)) || isSmall && number < lastSmall {
			f.Errorf("frame %d of client %d is a wrong reply %d; errors: %v, %v", index, client, number, readErr, err)
			return
		}
		isSeen[number] = true
		if isSmall {
			lastSmall = number
		}
	}
}

func TestTasksSendWholeRepliesToSlowAndClosingClients(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		const clientCount, roundCount, roundReplyCount = 12, 40, 4
		const totalCount = roundCount * roundReplyCount
		var sessions []*session
		var readers sync.WaitGroup
		for client := range uint32(clientCount) {
			s := f.connect(true, nil, echoFrame)
			sessions = append(sessions, s)
			readers.Go(func() {
				if client%4 == 3 {
					f.readReplies(s, client, int(client)*5, totalCount)
					_ = s.remote.Close()
				} else {
					f.readReplies(s, client, totalCount, totalCount)
				}
			})
		}
		sendCount := 0
		for round := range uint32(roundCount) {
			f.loop.Call(func() {
				for client, s := range sessions {
					for index := range uint32(roundReplyCount) {
						s.send(generateReply(uint32(client), round*roundReplyCount+index))
					}
				}
				f.loop.writeDirty()
				sendCount += len(f.loop.sending)
			})
			time.Sleep(time.Duration(round%3) * time.Millisecond)
		}
		readers.Wait()
		if sendCount == 0 {
			f.Error("no send went to a task")
		}
		for client, s := range sessions {
			f.waitUntil("the connection holds nothing", func() bool {
				return client%4 != 3 && s.connection.Backlog() == 0 || s.connection.socket.fd < 0
			})
		}
	})
}
