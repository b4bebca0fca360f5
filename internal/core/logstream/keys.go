package logstream

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// KeyPrefix is the prefix of all streams.
const KeyPrefix = "streams/"

// Sequence numbers the slots of a stream from 0.
type Sequence uint64

func getStreamPrefix(stream clustermap.Incarnation) string { return KeyPrefix + stream.String() + "/" }

func getSlotKey(stream clustermap.Incarnation, sequence Sequence) string {
	return fmt.Sprintf("%slog/%012d", getStreamPrefix(stream), sequence)
}

func getBoundKey(stream clustermap.Incarnation) string { return getStreamPrefix(stream) + "bound" }

// IsBoundKey reports whether key is that of a stream's lower bound.
func IsBoundKey(key string) bool {
	return strings.HasPrefix(key, KeyPrefix) && strings.HasSuffix(key, "/bound")
}

// EmptyAnswersBytes is the size of the object at GetAnswersKey once all its answers are dropped.
const EmptyAnswersBytes = 18

// GetAnswersKey returns the key of a process's answers to recoveries, which are deleted with its segments.
func GetAnswersKey(stream clustermap.Incarnation) string { return getStreamPrefix(stream) + "answers" }

// ParseSlotKey returns the stream and sequence of a segment or seal, and false for any other key.
func ParseSlotKey(key string) (stream clustermap.Incarnation, sequence Sequence, ok bool) {
	stream, name, isInStream := parseKey(key)
	sequenceText, isSlot := strings.CutPrefix(name, "log/")
	value, err := strconv.ParseUint(sequenceText, 10, 64)
	return stream, Sequence(value), isInStream && isSlot && err == nil
}

// parseKey splits the key of any object of a stream.
func parseKey(key string) (stream clustermap.Incarnation, name string, ok bool) {
	streamText, name, _ := strings.Cut(strings.TrimPrefix(key, KeyPrefix), "/")
	value, err := strconv.ParseUint(streamText, 16, 64)
	return clustermap.Incarnation(value), name, err == nil
}
