package transport

import (
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestSmallReplyPassesLargeOnesOnlyForClients(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		const pageCount, pageBytes = 100, 20 << 10
		first := generateFrames(2 << 20)
		pages := generateFrames(slices.Repeat([]int{pageBytes}, pageCount)...)
		small := generateFrames(16)
		for isClient, expected := range map[bool][]byte{
			true: slices.Concat(first, small, pages), false: slices.Concat(first, pages, small),
		} {
			s := f.connect(isClient, nil, echoFrame)
			f.loop.Call(func() { s.send(first[wire.HeaderBytes:]) })
			f.waitUntil("the connection is congested", func() bool { return s.connection.isCongested })
			f.loop.Call(func() {
				for page := range slices.Chunk(pages, wire.HeaderBytes+pageBytes) {
					s.send(page[wire.HeaderBytes:])
				}
				s.send(small[wire.HeaderBytes:])
			})
			f.expectBytes(s, expected)
			f.waitUntil("the backlog is empty", func() bool { return s.connection.Backlog() == 0 })
		}
	})
}

func TestBurstOfLargeRepliesKeepsSendBufferSmall(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		const pageCount, pageBytes = 40, 50 << 10
		pages := generateFrames(slices.Repeat([]int{pageBytes}, pageCount)...)
		s := f.connect(true, nil, echoFrame)
		f.loop.Call(func() {
			for page := range slices.Chunk(pages, wire.HeaderBytes+pageBytes) {
				s.send(page[wire.HeaderBytes:])
			}
			if capacity := cap(s.connection.output); capacity > maxFreeBufferBytes {
				f.Errorf("the send buffer has grown to %d bytes, which cannot be reused", capacity)
			}
		})
		f.expectBytes(s, pages)
	})
}

func TestSmallReplyDoesNotPassLargeTimelines(t *testing.T) {
	runWithAndWithoutTLS(t, noLimitBytes, func(f *fixture) {
		first, small := generateFrames(2<<20), generateFrames(16)
		timelines := wire.EndFrame(append(wire.BeginFrame(nil, wire.FrameTimelines), make([]byte, 48<<10)...), 0)
		s := f.connect(true, nil, echoFrame)
		f.loop.Call(func() { s.send(first[wire.HeaderBytes:]) })
		f.waitUntil("the connection is congested", func() bool { return s.connection.isCongested })
		f.loop.Call(func() {
			s.connection.Commit(append(s.connection.Buffer(), timelines...))
			s.send(small[wire.HeaderBytes:])
		})
		f.expectBytes(s, slices.Concat(first, timelines, small))
	})
}
