package manifest

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/wuhollow/qshard/internal/format/codec"
	"github.com/wuhollow/qshard/internal/format/record"
)

var markerFormat = codec.Format{Magic: "QVER", Version: 1}

// Marker is an object whose key says that a version of a shard's manifest was stored. Before an owner deletes tables
// that a version has dropped, it stores a marker of that version or a later one, and it deletes the earlier markers
// with those tables. So a listing shows whether a later version than the stored one may have deleted tables. Markers
// require cluster version 6. See journal/bugs/lost-table-beside-orphan.md.
type Marker struct {
	Shard    record.ShardID
	Epoch    record.Epoch
	Sequence uint64
}

// GetMarker returns the marker of this version.
func (m *Manifest) GetMarker() Marker { return Marker{m.Shard, m.Epoch, m.Sequence} }

// Compare orders the versions of one shard. The epoch comes first, since an owner may build on a rolled-back version.
func (m Marker) Compare(other Marker) int {
	return cmp.Or(cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.Sequence, other.Sequence))
}

// ObjectKey sorts after the keys of the tables, so a listing that lacks a deleted table has the marker.
func (m Marker) ObjectKey() string {
	return fmt.Sprintf("%sversion.%d-%d", GetShardPrefix(m.Shard), m.Epoch, m.Sequence)
}

// Encode returns the object's content, which nothing reads.
func (Marker) Encode() []byte { return markerFormat.End(markerFormat.Begin(nil), 0) }

// ParseMarkerKey is the inverse of Marker.ObjectKey.
func ParseMarkerKey(key string) (m Marker, isMarker bool) {
	if !strings.Contains(key, "/version.") {
		return Marker{}, false
	}
	_, err := fmt.Sscanf(key, "shards/%d/version.%d-%d", &m.Shard, &m.Epoch, &m.Sequence)
	return m, err == nil && m.ObjectKey() == key
}
