package record

// An export whose owner has lost its snapshot continues from the history. That needs the first page's revision, and the
// time by which its records had expired. The snapshot's ID carries that time.
const (
	// snapshotHasTime is in no other ID. Bits 32 to 63 then have the time's high bits, and bits 21 to 30 the rest.
	snapshotHasTime          = 1 << 31
	snapshotTimeBitCount     = 42
	snapshotLowTimeBitCount  = 10
	snapshotLowTimeShift     = 21
	snapshotSequenceBitCount = 13

	// atRevisionUs is a time at which earlier releases find no state.
	atRevisionUs = 1
)

// NewSnapshotID takes the owner's count of snapshots, and Query.NowMs of the first page. The epoch keeps another owner
// from mistaking the ID for one of its own.
func NewSnapshotID(epoch Epoch, sequence uint32, nowMs int64) uint64 {
	if nowMs <= 0 || nowMs >= 1<<snapshotTimeBitCount {
		return uint64(epoch)<<32 | uint64(sequence%snapshotHasTime)
	}
	high, low := uint64(nowMs)>>snapshotLowTimeBitCount, uint64(nowMs)%(1<<snapshotLowTimeBitCount)
	return high<<32 | snapshotHasTime | low<<snapshotLowTimeShift |
		uint64(uint8(epoch))<<snapshotSequenceBitCount | uint64(sequence)%(1<<snapshotSequenceBitCount)
}

// GetSnapshotTimeMs returns the time in an ID, or 0 if its export cannot continue from the history.
func GetSnapshotTimeMs(id uint64) int64 {
	if id&snapshotHasTime == 0 {
		return 0
	}
	return int64(id>>32<<snapshotLowTimeBitCount | id>>snapshotLowTimeShift%(1<<snapshotLowTimeBitCount))
}

// SetExportRevision makes a QueryExport read from the history what its first page's snapshot has held.
func (q *Query) SetExportRevision(revision Position, snapshot uint64) {
	q.AtUs, q.CursorRevision, q.Snapshot = atRevisionUs, revision, snapshot
}

// IsExportAtRevision reports whether q comes from SetExportRevision. Its page has that revision, and no snapshot.
func (q *Query) IsExportAtRevision() bool {
	return q.Kind == QueryExport && q.AtUs == atRevisionUs && !q.CursorRevision.IsZero()
}
