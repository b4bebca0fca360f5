package transport

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"
)

// Sending replies is a third of a busy loop's time, so tasks make those system calls. A connection has one send in
// flight, and the loop writes nothing to it meanwhile. Congested connections and peers stay with the loop.
// See journal/batched-lookups.md.
const (
	// A system call takes about as long as copying sendCostBytes more.
	sendCostBytes = 16 << 10
	// A task gets sends of taskCostBytes. Less than that takes the loop no longer than a hand-off.
	taskCostBytes = 192 << 10
)

// send is output of one connection in its form on the wire. It belongs to a task until finishSend.
type send struct {
	connection *Connection
	buffers    [][]byte
	// The kernel has taken sentBytes of buffers.
	sentBytes int
	err       error
}

func (c *Connection) canSendInTask() bool {
	return c.isClient && !c.isCongested && !c.isClosed && c.sendingBytes == 0 && c.hasOutputForTask() &&
		c.socket.countUnwritten() == 0
}

// hasOutputForTask leaves large frames to the loop, which encrypts and sends them in parts.
func (c *Connection) hasOutputForTask() bool { return len(c.output) > 0 && len(c.output) <= readBytes }

// startSends passes the output of the dirty clients to tasks, if there is enough of it.
func (l *Loop) startSends() {
	totalBytes := 0
	for _, c := range l.dirty {
		if c.canSendInTask() {
			totalBytes += c.Backlog() + sendCostBytes
		}
	}
	if totalBytes < taskCostBytes {
		return
	}
	var sends []send
	costBytes := 0
	for _, c := range l.dirty {
		if !c.canSendInTask() {
			continue
		}
		sends = append(sends, c.takeOutput())
		if costBytes += c.sendingBytes + sendCostBytes; costBytes >= taskCostBytes {
			l.spawnSends(sends)
			sends, costBytes = nil, 0
		}
	}
	if len(sends) > 0 {
		l.spawnSends(sends)
	}
}

// takeOutput takes whole buffers until it has readBytes, so that a short send leaves little before later small replies.
func (c *Connection) takeOutput() send {
	s := send{connection: c}
	for ; c.hasOutputForTask() && c.sendingBytes < readBytes && s.err == nil; c.output = c.postponed.popBatch() {
		buffer := c.output
		if c.socket.secure != nil {
			buffer, s.err = c.socket.encrypt(c.loop.takeFreeBuffer(), c.output)
			c.loop.recycleBuffer(c.output)
		}
		s.buffers, c.sendingBytes = append(s.buffers, buffer), c.sendingBytes+len(buffer)
	}
	// Even a failed send is in flight until it is finished.
	c.sendingBytes, c.loop.sending[c] = max(c.sendingBytes, 1), struct{}{}
	return s
}

func (l *Loop) spawnSends(sends []send) {
	l.Spawn(func(context.Context) func() {
		for index := range sends {
			sends[index].run()
		}
		return func() {
			for index := range sends {
				sends[index].connection.finishSend(&sends[index])
			}
		}
	})
}

func (s *send) run() {
	for _, buffer := range s.buffers {
		count := 0
		if s.err == nil {
			count, _, s.err = s.connection.socket.transfer(unix.SYS_SENDTO, buffer)
		}
		s.sentBytes += count
		if count < len(buffer) {
			return
		}
	}
}

// finishSend puts what the kernel has not taken before all later output.
func (c *Connection) finishSend(s *send) {
	isShort := s.sentBytes < c.sendingBytes
	c.sendingBytes, c.writtenAt = 0, c.loop.now
	delete(c.loop.sending, c)
	switch {
	case c.isClosed:
		c.socket.Close()
	case s.err != nil:
		c.fail(s.err)
	case isShort && c.socket.secure != nil:
		c.socket.cipher.output = append(slices.Concat(s.buffers...)[s.sentBytes:], c.socket.cipher.output...)
	case isShort:
		c.output = append(slices.Concat(s.buffers...)[s.sentBytes:], c.output...)
	}
	for _, buffer := range s.buffers {
		c.loop.recycleBuffer(buffer)
	}
	if !c.isClosed && (c.Backlog() > 0 || c.events&unix.EPOLLIN == 0) {
		// The loop's own write waits for a full socket, and resumes the input of a paused client.
		c.isCongested = isShort
		c.markDirty()
	}
}
