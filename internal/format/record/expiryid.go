package record

import "encoding/binary"

// NewExpiryRequestID returns the ID of the entry at position by which an owner deletes expired records. It is a UUIDv7
// that no other entry has.
func NewExpiryRequestID(timeMs int64, shard ShardID, position Position) (id RequestID) {
	binary.BigEndian.PutUint64(id[:], uint64(timeMs)<<16|0x7000|uint64(position.Epoch)&0xfff)
	binary.BigEndian.PutUint64(id[8:], 1<<63|uint64(shard)<<40|position.Index&(1<<40-1))
	return id
}

// IsExpiryAt reports whether id is a result of NewExpiryRequestID for position. A random ID has a chance of 2^-58.
func (id RequestID) IsExpiryAt(position Position) bool {
	return id == NewExpiryRequestID(id.TimeMs(), ShardID(binary.BigEndian.Uint16(id[9:])), position)
}

// IsExpiry reports whether the entry, whose write has id, deletes expired records. A standby logs that of its source at
// another position, and knows only its index there, so a random ID then has a chance of 2^-46.
func (e Entry) IsExpiry(id RequestID) bool {
	if !e.HasSource() {
		return id.IsExpiryAt(e.Position())
	}
	return id.IsExpiryAt(Position{Epoch: Epoch(binary.BigEndian.Uint16(id[6:])), Index: e.GetSource().NextIndex - 1})
}

// GetWriteForStandby returns the entry's write. The ID of an expiry that came from this cluster's own source then names
// the entry's position, by which the next standby recognizes it.
func (e Entry) GetWriteForStandby(shard ShardID) Write {
	write := e.Write()
	if !e.HasSource() || !e.IsExpiry(write.ID) {
		return write
	}
	id := NewExpiryRequestID(write.ID.TimeMs(), shard, e.Position())
	return ViewWrite(append(id[:], write.Encoded[len(id):]...))
}

// AllowUnloggedExpiry lets a QueryRecords, QueryAccount or QueryExport omit the expired records whose deletes the shard
// refuses, to save a cluster that accepts no write. No record has this revision, so earlier releases ignore it.
func (q *Query) AllowUnloggedExpiry() { q.IfNotRevision = cursorRowRevision }

// AllowsUnloggedExpiry reports whether q comes from AllowUnloggedExpiry.
func (q *Query) AllowsUnloggedExpiry() bool {
	return q.IfNotRevision == cursorRowRevision &&
		(q.Kind == QueryRecords || q.Kind == QueryAccount || q.Kind == QueryExport)
}
