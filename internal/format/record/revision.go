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
	dst = appendHex(dst, uint32(r.Position.Epoch))
	dst = appendHex(appendHex(dst, uint32(r.Position.Index>>32)), uint32(r.Position.Index))
	if r.Timeline != 0 {
		dst = appendHex(appendHex(dst, uint32(r.Timeline>>32)), uint32(r.Timeline))
	}
	return dst
}

// appendHex appends 8 digits as one word. A client formats a revision for each listed record.
func appendHex(dst []byte, number uint32) []byte {
	const eachByte = 0x0101010101010101
	nibbles := uint64(number)
	nibbles = (nibbles | nibbles<<16) & 0x0000ffff0000ffff
	nibbles = (nibbles | nibbles<<8) & 0x00ff00ff00ff00ff
	nibbles = (nibbles | nibbles<<4) & (0x0f * eachByte)
	letters := (nibbles + 6*eachByte) >> 4 & eachByte
	return binary.BigEndian.AppendUint64(dst, nibbles+'0'*eachByte+letters*('a'-'0'-10))
}

// ParseRevision is the inverse of Revision.String.
func ParseRevision(text string) (revision Revision, _ error) {
	raw, err := hex.AppendDecode(make([]byte, 0, MaxRevisionBytes/2), []byte(text))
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
