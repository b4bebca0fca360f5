package upgrade

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/format/wire/wiretest"
	"github.com/wuhollow/qshard/internal/storage"
	"github.com/wuhollow/qshard/internal/task/tasktest"
)

var shouldGenerate = flag.Bool("generate", false, "write the golden frames of the newest cluster version")

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// releasedNames restores the field names from which the golden frames were derived.
var releasedNames = strings.NewReplacer("BaseIndex", "FloorIndex", "WitnessFragments", "WitnessRuns",
	"RequiresBranchEpoch", "RequiresGeneration", ".Stats.", ".Figures.")

// fillValue derives every exported field from its name, so a new field changes no other, and shows in any
// encoding that has it.
func fillValue(value reflect.Value, path string) {
	number := uint64(codec.Checksum([]byte(releasedNames.Replace(path)))%100 + 1)
	switch kind := value.Kind(); {
	case !value.CanSet():
	case value.Type() == reflect.TypeFor[record.Fragment]():
		value.Set(reflect.ValueOf(newFragment()))
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fillValue(value.Field(index), path+"."+value.Type().Field(index).Name)
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), path)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), path)
	case kind == reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		fillValue(key, path)
		fillValue(element, path)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case kind == reflect.Array:
		for index := range value.Len() {
			fillValue(value.Index(index), fmt.Sprint(path, index))
		}
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString(path)
	default:
		value.Set(reflect.ValueOf(number).Convert(value.Type()))
	}
}

func newFilled[T any]() *T {
	filled := new(T)
	fillValue(reflect.ValueOf(filled).Elem(), "")
	return filled
}

// newFragment returns an entry of each kind.
func newFragment() record.Fragment {
	getPosition := func(index uint64) record.Position { return record.Position{Epoch: 3, Index: index} }
	encoded := record.AppendWriteHeader(nil, &record.WriteHeader{
		ID: record.RequestID{1, 2}, Account: []byte("alice"), OperationCount: 3,
		HasIfAccountRevision: true, IfAccountRevision: getPosition(1),
	})
	for _, operation := range []record.Operation{
		{Collection: []byte("posts"), Key: []byte("1"), Value: []byte("text"), IfAbsent: true},
		{Collection: []byte("posts"), Key: []byte("2"), HasIfRevision: true, IfRevision: getPosition(2)},
		{Collection: []byte("posts"), Key: []byte("3"), Delete: true},
	} {
		encoded = record.AppendOperation(encoded, &operation)
	}
	write := record.ViewWrite(encoded)
	return record.Fragment{Previous: record.Position{Epoch: 2, Index: 6}, Entries: []record.Entry{
		record.NewEntry(getPosition(7), record.EntryStart, nil),
		record.NewWriteEntry(nil, getPosition(8), 1234, encoded),
		record.NewEntry(getPosition(9), record.EntryRejection, record.EncodeRejection(&write, 1)),
	}}
}

// newMap returns a filled map whose references are valid.
func newMap(version clusterversion.Version) *clustermap.Map {
	m := newFilled[clustermap.Map]()
	m.ClusterVersion = version
	m.EpochSkips[0].RequiresBranchEpoch = false
	m.Members = slices.Repeat(m.Members, 9)
	for index := range m.Members {
		m.Members[index].Incarnation = clustermap.Incarnation(index + 1)
	}
	m.IndexMembers()
	type processes = [3]clustermap.Incarnation
	config := m.Shards[0].Current()
	config.Replicas, config.Witnesses, config.Learners = processes{1, 2, 3}, processes{4, 5, 6}, processes{7, 8, 9}
	config.NextOwner = 7
	m.Target.Copysets[0].Replicas, m.Target.Copysets[0].Witnesses = [3]int{0, 0, -1}, [3]int{0, -1, -1}
	m.Target.Shards[0] = clustermap.Assignment{}
	return m
}

func listPeerFrames(t *testing.T, version clusterversion.Version) []wiretest.Frame {
	next := newMap(version)
	first := next.Clone()
	first.Version, first.Members, first.Shards = next.Version-1, next.Members[:2], make([]clustermap.Shard, 1)
	first.LossReports, first.Target = nil, clustermap.Target{}
	first.IndexMembers()
	config := peer.Config{GetWallTimeMs: func() int64 { return 1234 }, Logger: slog.New(slog.DiscardHandler)}
	config.GetRevalidationAge = func() time.Duration { return time.Millisecond }
	table := peer.NewTable(config, &tasktest.Executor{Time: time.Second}, clustermap.Stored{Map: first, ETag: "first"})

	var recorder wiretest.Recorder
	link := table.HandleConnected(2, &recorder)
	table.SetMap(clustermap.Stored{Map: next, ETag: "next"})
	table.IsBucketStalled = true
	table.HandleConnected(3, &recorder)
	report, err := nodereport.Encode(newFilled[nodereport.Report]())
	requireSuccess(t, err)
	link.Send(wire.FrameReport, func(dst []byte) []byte { return append(dst, report...) })

	link = table.HandleConnected(4, &wire.ChecksumSender{Sender: &recorder})
	frames := recorder.TakeFrames()
	unheld := newFilled[protocol.Append]()
	// An owner holds entries only after a FrameBrownout, which needs cluster version 6.
	unheld.FirstHeldIndex = 0
	link.Send(wire.FrameAppend, unheld.AppendTo)
	link.Send(wire.FrameHedge, newFilled[protocol.Hedge]().AppendTo)
	link.Send(wire.FrameAppendReply, newFilled[protocol.AppendReply]().AppendTo)
	link.Send(wire.FrameHedgeReply, (&protocol.AppendReply{IsAccepted: true}).AppendTo)
	link.Send(wire.FrameLogQuery, newFilled[protocol.Header]().AppendTo)
	link.Send(wire.FrameLogAnswer, newFilled[protocol.LogAnswer]().AppendTo)
	link.Send(wire.FrameFetch, new(protocol.Fetch).AppendTo)
	link.Send(wire.FrameFetchReply, newFilled[protocol.Fetch]().AppendTo)
	link.Send(wire.FrameGapFill, new(protocol.Fetch).AppendTo)
	link.Send(wire.FrameGapFillReply, new(protocol.Fetch).AppendTo)
	link.Send(wire.FrameConfirm, new(protocol.Confirmation).AppendTo)
	link.Send(wire.FrameConfirmReply, newFilled[protocol.Confirmation]().AppendTo)
	link.Send(wire.FrameCacheHint, newFilled[storage.CacheHint]().AppendTo)
	link.Send(wire.FrameDurablePoints, newFilled[protocol.DurablePoint]().AppendTo)
	// The last two of frames are the map and the heartbeat again, with a checksum that depends on the compressor.
	return append(frames[:len(frames)-2], recorder.TakeFrames()...)
}

// formatFrame shows a map decompressed, because another version of the compressor may choose other bytes.
func formatFrame(t *testing.T, frame wiretest.Frame) string {
	switch frame.Type {
	case wire.FrameReport:
		return fmt.Sprintf("%d %s\n", frame.Type, frame.Payload)
	case wire.FrameMap:
		const headerBytes, checksumBytes = 5, 4
		start := max(bytes.Index(frame.Payload, []byte("QMAP")), bytes.Index(frame.Payload, []byte("QDLT"))) +
			headerBytes
		decompressor, err := zstd.NewReader(nil)
		requireSuccess(t, err)
		defer decompressor.Close()
		body, err := decompressor.DecodeAll(frame.Payload[start:len(frame.Payload)-checksumBytes], nil)
		requireSuccess(t, err)
		return fmt.Sprintf("%d %x %x\n", frame.Type, frame.Payload[:start], body)
	default:
		return fmt.Sprintf("%d %x\n", frame.Type, frame.Payload)
	}
}

// containsJSON reports whether actual has every member of expected. A receiver ignores further ones.
func containsJSON(actual, expected any) bool {
	switch expected := expected.(type) {
	case map[string]any:
		members, _ := actual.(map[string]any)
		for name, value := range expected {
			if !containsJSON(members[name], value) {
				return false
			}
		}
		return true
	case []any:
		elements, _ := actual.([]any)
		return slices.EqualFunc(elements, expected, containsJSON)
	}
	return actual == expected
}

func isSameFrame(t *testing.T, frame wiretest.Frame, expectedLine string) bool {
	encoded, isReport := strings.CutPrefix(expectedLine, fmt.Sprint(uint8(wire.FrameReport), " "))
	if !isReport || frame.Type != wire.FrameReport {
		return formatFrame(t, frame) == expectedLine
	}
	var actual, expected any
	requireSuccess(t, json.Unmarshal(frame.Payload, &actual))
	requireSuccess(t, json.Unmarshal([]byte(encoded), &expected))
	return containsJSON(actual, expected)
}

func getGoldenPath(version clusterversion.Version) string {
	return fmt.Sprintf("testdata/peer-frames-v%d.txt", version)
}

func TestPeerFramesMatchGolden(t *testing.T) {
	if *shouldGenerate {
		var content []byte
		for _, frame := range listPeerFrames(t, clusterversion.Newest) {
			content = append(content, formatFrame(t, frame)...)
		}
		requireSuccess(t, os.WriteFile(getGoldenPath(clusterversion.Newest), content, 0o644))
	}
	for version := clusterversion.Oldest; version < clusterversion.Newest; version++ {
		compareWithGolden(t, getGoldenPath(version), listPeerFrames(t, version))
	}
}

func compareWithGolden(t *testing.T, path string, frames []wiretest.Frame) {
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	expected := slices.Collect(strings.Lines(strings.ReplaceAll(string(content), "\r", "")))
	if len(frames) != len(expected) {
		t.Fatalf("%s has %d frames, but %d were sent", path, len(expected), len(frames))
	}
	for index, frame := range frames {
		if !isSameFrame(t, frame, expected[index]) {
			t.Errorf("line %d of %s is\n%sbut this build sends\n%s",
				index+1, path, expected[index], formatFrame(t, frame))
		}
	}
}
