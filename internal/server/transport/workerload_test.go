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
	maxBytes := [...]int{100, 100, 100, 100, largeReplyBytes, largeReplyBytes, 20 << 10}
	pair := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, client), number)
	if random.IntN(50) == 0 {
		return bytes.Repeat(pair, 1+random.IntN(2*readBytes/len(pair)))
	}
	return bytes.Repeat(pair, 1+random.IntN(maxBytes[random.IntN(len(maxBytes))]/len(pair)))
}

// isSentByJob selects the replies that a worker encodes.
func isSentByJob(number uint32) bool { return number%3 == 2 }

// readReplies expects each of the first totalCount replies at most once. None may pass a small one of the loop.
func (f *fixture) readReplies(s *session, client uint32, readCount, totalCount int) {
	isSeen, oldestOrdered := make([]bool, totalCount), uint32(0)
	for index := 0; index < readCount; {
		if index%(8+int(client)*32) == 0 {
			time.Sleep(time.Millisecond)
		}
		header := make([]byte, wire.HeaderBytes)
		_, readErr := io.ReadFull(s.remote, header)
		frameType, size, err := wire.ParseHeader(header, wire.MaxPayloadBytes)
		payload := make([]byte, max(size, 8))
		if readErr == nil && err == nil {
			_, readErr = io.ReadFull(s.remote, payload)
		}
		if frameType == wire.FrameMapVersion {
			continue // A progress notice.
		}
		number := binary.LittleEndian.Uint32(payload[4:])
		for int(oldestOrdered) < totalCount && (isSeen[oldestOrdered] || isSentByJob(oldestOrdered) ||
			wire.HeaderBytes+len(generateReply(client, oldestOrdered)) >= largeReplyBytes) {
			oldestOrdered++
		}
		if readErr != nil || err != nil || int(number) >= totalCount || isSeen[number] ||
			!bytes.Equal(payload, generateReply(client, number)) || number > oldestOrdered {
			f.Errorf("frame %d of client %d is a wrong reply %d; errors: %v, %v", index, client, number, readErr, err)
			return
		}
		isSeen[number] = true
		index++
	}
}

// replyInOrder returns a handler that expects the requests of writeRequests.
func (f *fixture) replyInOrder(
	client uint32, counts *moveCounts, handled chan<- struct{},
) func(*session, []byte) error {
	var lastWorker *workerLink
	return func(s *session, payload []byte) error {
		number := uint32(s.frameCount - 1)
		if !bytes.Equal(payload, generateReply(number, client)) {
			f.Errorf("request %d of client %d has other content", number, client)
		}
		if s.client.worker != lastWorker {
			lastWorker = s.client.worker
			counts.moveCount++
		}
		s.client.staysUntil, f.loop.workers.demand.holderCount = 0, int(number/4%(testWorkerCount+1))
		f.loop.BatchDelay = time.Duration(number/50%2) * minFullBatchDelay
		handled <- struct{}{}
		if !isSentByJob(number) {
			s.send(generateReply(client, number))
			return nil
		}
		counts.runningJobCount++
		f.loop.Start(&replyJob{client: s.client, payload: generateReply(client, number), onFinish: func(*replyJob) {
			counts.runningJobCount--
		}}, f.loop.GetGroup(s.client), int(number%(2*maxLookupImbalance)))
		return nil
	}
}

type moveCounts struct{ moveCount, runningJobCount int }

// writeRequests has up to three requests on their way, so that connections move both with and without input.
func writeRequests(s *session, client uint32, count int, handled <-chan struct{}, isReaderDone <-chan struct{}) {
	for number := range uint32(count) {
		if _, err := s.remote.Write(appendFrame(nil, generateReply(number, client))); err != nil {
			return
		}
		for index := 0; number%3 == 2 && index < 3; index++ {
			select {
			case <-handled:
			case <-isReaderDone:
			}
		}
	}
}

func TestFramesStayWholeAndOrderedWhileConnectionsMove(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		const clientCount, totalCount = 8, 200
		f.addWorkers()
		var counts moveCounts
		var clients sync.WaitGroup
		var sessions []*session
		for client := range uint32(clientCount) {
			handled, isReaderDone := make(chan struct{}, totalCount), make(chan struct{})
			s := f.connect(true, nil, f.replyInOrder(client, &counts, handled))
			sessions = append(sessions, s)
			clients.Go(func() { writeRequests(s, client, totalCount, handled, isReaderDone) })
			clients.Go(func() {
				defer close(isReaderDone)
				if client%4 == 3 {
					f.readReplies(s, client, int(client)*20, totalCount)
					_ = s.remote.Close()
				} else {
					f.readReplies(s, client, totalCount, totalCount)
				}
			})
		}
		clients.Wait()
		for client, s := range sessions {
			f.waitUntil("the connection holds nothing", func() bool {
				return counts.runningJobCount == 0 && (client%4 != 3 && s.client.Backlog() == 0 || len(s.closed) == 1)
			})
		}
		f.Logf("connections moved %d times", counts.moveCount)
		if counts.moveCount < 2*clientCount {
			f.Errorf("connections moved %d times, expected at least %d", counts.moveCount, 2*clientCount)
		}
	})
}
