package partition

import (
	"bytes"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/internal/format/wire"
)

func TestFilterDropsAndReplaysWholeFrames(t *testing.T) {
	buildFrame := func(frameType wire.FrameType, payload string) []byte {
		return wire.EndFrame(append(wire.BeginFrame(nil, frameType), payload...), 0)
	}
	dropped, copied, forwarded := buildFrame(wire.FrameMap, "map"), buildFrame(wire.FrameHedge,
		"mark"), buildFrame(wire.FrameAppend, "append")
	input := slices.Concat(dropped, copied, forwarded)
	for chunkBytes := 1; chunkBytes <= len(input); chunkBytes++ {
		var network Network
		network.Identify(77, 1)
		filter := network.FilterFrames()
		filter.SetRule(func(from, to int, frameType wire.FrameType) FrameAction {
			if from != 1 || to != 0 {
				t.Errorf("the frame is from %d to %d, expected from 1 to 0", from, to)
			}
			return map[wire.FrameType]FrameAction{wire.FrameMap: Drop, wire.FrameHedge: Copy}[frameType]
		})
		var output bytes.Buffer
		writer := frameWriter{link: link{&network, 77, 0, true}, filter: filter, destination: &output}
		// The replay comes while a further frame is incomplete.
		for chunk := range slices.Chunk(slices.Concat(input, forwarded[:len(forwarded)-1]), chunkBytes) {
			_, err := writer.Write(chunk)
			requireNoError(t, err)
		}
		if first, second := filter.Replay(), filter.Replay(); first != 1 || second != 0 {
			t.Errorf("two replays wrote %d and %d frames, expected 1 and 0", first, second)
		}
		if expected := slices.Concat(copied, forwarded, copied); !bytes.Equal(output.Bytes(), expected) {
			t.Errorf("chunks of %d bytes gave %q, expected %q", chunkBytes, output.Bytes(), expected)
		}
	}
}
