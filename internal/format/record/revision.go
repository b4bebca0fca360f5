package record

import (
	"encoding/binary"
	"encoding/hex"
)

// Revision is the public name of a write. Unlike its position, it is unique among all copies of a cluster.
type Revision struct {
	Position Position
	// Timeline is that of Position.Epoch. It is 0 before the first one, and from a client of minor version 1 or lower.
	Timeline TimelineID
}

const timelineIDBytes = 8

// MaxRevisionBytes is the length of Revision.String with a timeline.
const MaxRevisionBytes = 2 * (PositionBytes + timelineIDBytes)

// String returns 24 hexadecimal digits that sort like Position.Compare, and 16 more unless Timeline is 0.
func (r Revision) String() string {
	return string(AppendRevision(make([]byte, 0, MaxRevisionBytes), r))
}

// AppendRevision appends r.String().
func AppendRevision(dst []byte, r Revision) []byte {
	raw := binary.BigEndian.AppendUint32(make([]byte, 0, MaxRevisionBytes/2), uint32(r.Position.Epoch))
	raw = binary.BigEndian.AppendUint64(raw, r.Position.Index)
	if r.Timeline != 0 {
		raw = binary.BigEndian.AppendUint64(raw, uint64(r.Timeline))
	}
	return hex.AppendEncode(dst, raw)
}

// ParseRevision is the inverse of Revision.String.
func ParseRevision(text string) (revision Revision, _ error) {
	raw, err := hex.DecodeString(text)
	if len(raw) == PositionBytes+timelineIDBytes {
		revision.Timeline = TimelineID(binary.BigEndian.Uint64(raw[PositionBytes:]))
	}
	if err != nil || len(raw) != PositionBytes && revision.Timeline == 0 {
		return Revision{}, Errorf(CodeInvalidArgument,
			"revision %.64q is not 24 hexadecimal digits, or 40 with a timeline", text)
	}
	revision.Position = Position{Epoch(binary.BigEndian.Uint32(raw)), binary.BigEndian.Uint64(raw[4:])}
	return revision, nil
}

// ParsePosition returns the position of a revision, for callers that compute within one history.
func ParsePosition(text string) (Position, error) {
	revision, err := ParseRevision(text)
	return revision.Position, err
}

// Matches reports whether a caller's revision names the write that has the revision actual. Without a timeline it
// matches by position.
func (r Revision) Matches(actual Revision) bool {
	return r.Position == actual.Position && (r.Timeline == 0 || r.Timeline == actual.Timeline)
}
