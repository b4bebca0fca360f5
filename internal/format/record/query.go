package record

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
)

// QueryKind selects what a Query reads. The values are part of the wire protocol.
type QueryKind uint8

const (
	// QueryRecord returns the row of (Account, Collection, Key), or CodeNotFound.
	QueryRecord QueryKind = iota
	// QueryRecords returns rows of (Account, Collection) beyond the exclusive cursor Key.
	QueryRecords
	// QueryAccount returns only Page.Revision, or CodeNotFound.
	QueryAccount
	// QueryCollections returns one row for each non-empty collection of Account after the exclusive
	// cursor Collection. Only Row.Collection is set.
	QueryCollections
	// QueryAccounts returns the accounts of Shard after the exclusive cursor Account. Row.Key is the
	// account and Row.Revision is its revision.
	QueryAccounts
	// QueryExport returns the rows of Account after the exclusive cursor (Collection, Key), from the
	// snapshot Snapshot. Snapshot 0 takes a new snapshot, or gives CodeNotFound for an absent account.
	// A snapshot that the owner no longer holds gives CodeRequestExpired.
	QueryExport
	// QueryRelease frees the snapshot Snapshot of Account, if the owner holds it. Its page is empty.
	QueryRelease
	// QueryDifference returns the keys of Account after the exclusive cursor (Collection, Key) whose state
	// differs from that at AtUs. Row.Revision is that of the key's last put or delete, Row.Value is a
	// Difference, and Page.Revision is the account's current revision. With KeysOnly, a page that has taken
	// much work ends early, possibly with a row without a value: that key is only the next cursor, and does not differ.
	QueryDifference
	// QueryErasure asks any node about the deletion of Account at the position Deletion. Its reply is no
	// page, but one byte: an ErasureState.
	QueryErasure
	// QueryHistoryRange asks about Shard. Its reply is no page, but a HistoryRange.
	QueryHistoryRange
	// QueryChangedKeys returns the keys of Account that were put or deleted after AtUs and after the account's
	// last deletion, with their last revisions and no values. It covers (Collection, Key) through End, which
	// is empty or a collection and a key with a zero byte between them. Page.Snapshot is the log index of that
	// deletion if it followed AtUs and lacks the marker of that time. Page.Revision is the end of the shard's log.
	QueryChangedKeys
	// QueryIntactAccounts is QueryAccounts without the accounts whose revision a damaged table may hold.
	QueryIntactAccounts
	// QueryAtomic runs the reads in Key, which AppendAtomicRead has encoded, on one state of Account. Each has a row,
	// whose Value is its page, or empty for an absent record. Page.Revision is the account's, or zero.
	QueryAtomic
	// QueryWait is a QueryAccount that the owner holds, for about MaxQueryTimeout at most, while the revision is not
	// after IfNotRevision. An absent account has the zero revision, and ends any wait for a later one than that.
	// Snapshot is the timeline of IfNotRevision, or 0.
	QueryWait
)

// ListsAccounts reports whether the rows of the result are accounts.
func (k QueryKind) ListsAccounts() bool { return k == QueryAccounts || k == QueryIntactAccounts }

// NamesShard reports whether Query.Shard selects the shard, and not Query.Account.
func (k QueryKind) NamesShard() bool { return k.ListsAccounts() || k == QueryHistoryRange }

// ErasureState is what one node knows about the bytes that precede an account's deletion.
type ErasureState uint8

const (
	// ErasurePending means that an object may still have them.
	ErasurePending ErasureState = iota
	// ErasedFromStream means that the node's own log stream has none.
	ErasedFromStream
	// ErasedByOwner adds that the shard's tables and the streams of stopped processes have none.
	ErasedByOwner
	// ErasedInCluster says that the bucket and the caches of all members that are up have none, and that no PUT can
	// bring them back. It is sent only for Query.AcceptsClusterState.
	ErasedInCluster
	// ErasedUnlessLatePut is ErasedInCluster from a cluster whose bucket accepts expired PUTs.
	ErasedUnlessLatePut
)

// MaxQueryTimeout is the highest Query.Timeout. The encoding lowers a higher one to it.
const MaxQueryTimeout = time.Minute

// Query is a read of one shard. An empty cursor starts at the beginning.
type Query struct {
	// AllowsReserved lets a get or a list of a reserved account pass Validate. It is not encoded.
	AllowsReserved bool

	Kind                     QueryKind
	Account, Collection, Key []byte
	Limit                    int
	Reverse                  bool
	Shard                    ShardID
	Snapshot                 uint64
	// MapVersion is that of the routes whose nodes all get a QueryErasure. No other kind encodes it or Deletion.
	MapVersion uint64
	Deletion   Position
	// AcceptsClusterState says that the sender of a QueryErasure knows the states after ErasedByOwner. It is encoded in
	// place of Reverse, which earlier releases ignore in that kind.
	AcceptsClusterState bool
	// AcceptsExpiry says that the sender can decode Row.ExpiresAtMs. It is encoded instead of Shard, which earlier
	// releases ignore in the kinds that name an account.
	AcceptsExpiry bool
	// AcceptsCursorRow lets a QueryRecords, QueryCollections or QueryExport end its page early while many records
	// expire; see NewCursorRow. A slow QueryCollections may end early too. It is encoded in a field that earlier
	// releases ignore in that kind: in the first as a Snapshot of 1, and in the others as Reverse.
	AcceptsCursorRow bool
	// SelectsEdits makes a QueryChangedKeys cover the log from the index Snapshot on, whatever AtUs is, omit all
	// expiries, and report a deletion with any marker. It is encoded as Reverse, and needs cluster version 6.
	SelectsEdits bool
	// NowMs is not encoded. It is the owner's time at the arrival of the query, by which records are due.
	NowMs int64

	// The remaining fields are an optional trailer of the encoding, which older clients omit.

	// Start and End, unless empty, restrict a QueryRecords to the keys in [Start, End), whatever its
	// direction. They need not be valid keys.
	Start, End []byte
	// KeysOnly leaves the values of the rows empty, except in a QueryDifference.
	KeysOnly bool
	// IfNotRevision leaves the value of a row empty if it has this revision.
	IfNotRevision Position
	// AtUs, unless 0, is the Unix time in microseconds as of which a QueryExport or QueryDifference reads.
	AtUs int64
	// CursorRevision, in a later page of a QueryDifference, is the cursor's Row.Revision. The query gives
	// CodeNotFound if the account was deleted after it. It is encoded only with AtUs.
	// SetExportRevision uses it too.
	CursorRevision Position
	// Timeout is how long the caller waits for the reply. 0 selects the owner's default.
	Timeout time.Duration
}

// Clone returns a copy of q that aliases no buffer.
func (q *Query) Clone() Query {
	clone := *q
	clone.Account, clone.Collection, clone.Key = bytes.Clone(q.Account), bytes.Clone(q.Collection), bytes.Clone(q.Key)
	clone.Start, clone.End = bytes.Clone(q.Start), bytes.Clone(q.End)
	return clone
}

// AppendQuery appends the encoding of query.
func AppendQuery(dst []byte, query *Query) []byte {
	dst = codec.AppendBytes(append(dst, byte(query.Kind)), query.Account)
	dst = codec.AppendBytes(codec.AppendBytes(dst, query.Collection), query.Key)
	reverse, snapshot := query.Reverse || query.AcceptsClusterState || query.SelectsEdits, query.Snapshot
	if query.AcceptsCursorRow && query.Kind == QueryRecords {
		snapshot = 1
	} else if query.AcceptsCursorRow {
		reverse = true
	}
	dst = codec.AppendBool(codec.AppendUvarint(dst, uint64(query.Limit)), reverse)
	if query.AcceptsExpiry && !query.Kind.NamesShard() {
		dst = append(dst, 1)
	} else {
		dst = codec.AppendUvarint(dst, uint64(query.Shard))
	}
	dst = codec.AppendUvarint(dst, snapshot)
	if query.Kind == QueryErasure {
		dst = AppendPosition(codec.AppendUvarint(dst, query.MapVersion), query.Deletion)
	}
	if len(query.Start)+len(query.End) == 0 && !query.KeysOnly &&
		query.IfNotRevision.IsZero() && query.AtUs == 0 && query.Timeout == 0 {
		return dst
	}
	dst = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(dst, query.Start), query.End), query.KeysOnly)
	dst = codec.AppendUvarint(AppendPosition(dst, query.IfNotRevision), uint64(query.AtUs))
	if query.AtUs != 0 {
		dst = AppendPosition(dst, query.CursorRevision)
	}
	// Rounding up keeps a short timeout from selecting the default.
	timeoutMs := (min(max(query.Timeout, 0), MaxQueryTimeout) + time.Millisecond - 1).Milliseconds()
	return codec.AppendUvarint(dst, uint64(timeoutMs))
}

// AppendQueryIdentity appends bytes that are equal for queries with the same answer. It appends nothing for
// the kinds that have state on the node, or are no ordinary reads of an account.
func AppendQueryIdentity(dst []byte, query Query) []byte {
	if query.Kind > QueryCollections {
		return dst
	}
	query.Timeout = 0
	return AppendQuery(dst, &query)
}

// ParseQuery decodes and validates untrusted bytes. The names alias encoded.
func ParseQuery(encoded []byte) (query Query, err error) {
	err = query.Parse(encoded)
	return query, err
}

// Parse is ParseQuery without a copy of the result.
func (q *Query) Parse(encoded []byte) error {
	if err := q.Decode(encoded); err != nil {
		return err
	}
	q.AllowsReserved = IsReservedAccount(q.Account)
	return q.Validate()
}

// Decode is Parse without validation.
func (q *Query) Decode(encoded []byte) error {
	d := codec.NewDecoder(encoded)
	*q = Query{}
	q.Kind, q.Account, q.Collection, q.Key = QueryKind(d.ReadUint8()), d.ReadBytes(), d.ReadBytes(), d.ReadBytes()
	q.Limit, q.Reverse, q.Shard, q.Snapshot = int(d.ReadUvarint()), d.ReadBool(), ReadShardID(&d), d.ReadUvarint()
	if q.Shard == 1 && !q.Kind.NamesShard() {
		q.AcceptsExpiry, q.Shard = true, 0
	}
	switch q.Kind {
	case QueryErasure:
		q.MapVersion, q.Deletion = d.ReadUvarint(), ReadPosition(&d)
		q.AcceptsClusterState, q.Reverse = q.Reverse, false
	case QueryChangedKeys:
		q.SelectsEdits, q.Reverse = q.Reverse, false
	case QueryRecords:
		q.AcceptsCursorRow, q.Snapshot = q.Snapshot == 1, 0
	case QueryCollections, QueryExport:
		q.AcceptsCursorRow, q.Reverse = q.Reverse, false
	default:
	}
	if d.Len() > 0 {
		q.Start, q.End, q.KeysOnly = d.ReadBytes(), d.ReadBytes(), d.ReadBool()
		q.IfNotRevision, q.AtUs = ReadPosition(&d), int64(d.ReadUvarint())
		if q.AtUs != 0 {
			q.CursorRevision = ReadPosition(&d)
		}
		q.Timeout = time.Duration(min(d.ReadUvarint(), uint64(MaxQueryTimeout.Milliseconds()))) * time.Millisecond
	}
	if d.Finish() != nil {
		return Errorf(CodeInvalidArgument, "the query is malformed")
	}
	return nil
}

// Validate checks the fields that q.Kind uses.
func (q *Query) Validate() error {
	switch q.Kind {
	case QueryRecord:
		return cmp.Or(validateStoredAccount(q.Account, q.AllowsReserved), ValidateCollection(q.Collection),
			ValidateKey(q.Key))
	case QueryRecords:
		return cmp.Or(validateStoredAccount(q.Account, q.AllowsReserved), ValidateCollection(q.Collection),
			validateCursor(q.Key, MaxKeyBytes), validateBound("start", q.Start), validateBound("end", q.End),
			q.validateLimit())
	case QueryAccount, QueryRelease, QueryErasure, QueryWait:
		return ValidateAccount(q.Account)
	case QueryAtomic:
		return cmp.Or(ValidateAccount(q.Account), q.validateAtomicReads())
	case QueryHistoryRange:
		return nil
	case QueryCollections, QueryExport, QueryDifference, QueryChangedKeys:
		return cmp.Or(ValidateAccount(q.Account), validateCursor(q.Collection, MaxCollectionBytes),
			validateCursor(q.Key, MaxKeyBytes), q.validateLimit())
	case QueryAccounts, QueryIntactAccounts:
		if q.AllowsReserved && IsReservedAccount(q.Account) {
			return cmp.Or(validateStoredAccount(q.Account, true), q.validateLimit())
		}
		return cmp.Or(validateCursor(q.Account, MaxAccountBytes), q.validateLimit())
	}
	return Errorf(CodeInvalidArgument, "query kind %d is unknown", q.Kind)
}

func validateCursor(cursor []byte, maxBytes int) error {
	if len(cursor) == 0 {
		return nil
	}
	return ValidateName("cursor", cursor, maxBytes)
}

func validateBound(field string, bound []byte) error {
	if len(bound) > MaxKeyBytes {
		return Errorf(CodeTooLarge, "%s has %d bytes, the limit is %d", field, len(bound), MaxKeyBytes)
	}
	return nil
}

func (q *Query) validateLimit() error {
	if q.Limit < 1 || q.Limit > MaxPageLimit {
		return Errorf(CodeInvalidArgument, "limit is %d, expected 1 to %d", q.Limit, MaxPageLimit)
	}
	return nil
}

// Row is one element of a query's result.
type Row struct {
	Collection, Key, Value []byte
	Revision               Position
	// ExpiresAtMs is 0 unless the record expires and the query has AcceptsExpiry. In a QueryDifference it is that of
	// the past value.
	ExpiresAtMs int64
}

// cursorRowRevision is that of no write, since the log has no index 0.
var cursorRowRevision = Position{Epoch: math.MaxUint32}

// NewCursorRow returns a row that is no result, but the only row of a page that has ended among expired records. The
// next page follows its key, except that a QueryCollections is repeated as it is.
func NewCursorRow(collection, key []byte) Row {
	return Row{Collection: collection, Key: key, Revision: cursorRowRevision}
}

// IsCursor reports whether the row comes from NewCursorRow.
func (r *Row) IsCursor() bool { return r.Revision == cursorRowRevision }

// rowHasExpiry, in the index of a row's revision, says that ExpiresAtMs follows it.
const rowHasExpiry = 1 << 63

// Page is the result of a query. It is encoded as its rows followed by a fixed-size trailer, so
// that the producer appends rows before it knows HasMore.
type Page struct {
	Rows []Row
	// Revision is the account's revision, for QueryAccount and QueryExport.
	Revision Position
	// Snapshot identifies the snapshot of a QueryExport. It is 0 if the owner has already released it.
	Snapshot uint64
	// HasMore is true if rows remain beyond the last one, or if the page has ended early.
	HasMore bool
	// Timelines is not encoded. A client sets it to those of the connection that the page came on.
	Timelines Timelines
}

// PageTrailerBytes is the size of a page without rows.
const PageTrailerBytes = PositionBytes + 8 + 1

// AppendRow appends one row of a page.
func AppendRow(dst []byte, row *Row) []byte {
	dst = codec.AppendBytes(codec.AppendBytes(dst, row.Collection), row.Key)
	revision := row.Revision
	if row.ExpiresAtMs != 0 {
		revision.Index |= rowHasExpiry
	}
	return codec.AppendBytes(appendNonzero(AppendPosition(dst, revision), row.ExpiresAtMs), row.Value)
}

// ReadRow is the inverse of AppendRow.
func ReadRow(d *codec.Decoder, dst *Row) {
	dst.Collection, dst.Key, dst.Revision = d.ReadBytes(), d.ReadBytes(), ReadPosition(d)
	if dst.Revision.Index&rowHasExpiry != 0 {
		dst.Revision.Index, dst.ExpiresAtMs = dst.Revision.Index&^rowHasExpiry, readNonzero(d)
	}
	dst.Value = d.ReadBytes()
}

// AppendPageTrailer ends a page.
func AppendPageTrailer(dst []byte, revision Position, snapshot uint64, hasMore bool) []byte {
	return codec.AppendBool(codec.AppendUint64(AppendPosition(dst, revision), snapshot), hasMore)
}

// ClearPageSnapshot sets Snapshot to 0 in an encoded page.
func ClearPageSnapshot(encoded []byte) {
	clear(encoded[len(encoded)-PageTrailerBytes+PositionBytes : len(encoded)-1])
}

// ParsePage decodes a page. The rows alias encoded, and their slice reuses scratch.
func ParsePage(encoded []byte, scratch []Row) (Page, error) {
	d := codec.NewDecoder(encoded)
	rows := codec.NewDecoder(d.ReadFixed(len(encoded) - PageTrailerBytes))
	page := Page{Rows: scratch[:0], Revision: ReadPosition(&d), Snapshot: d.ReadUint64(), HasMore: d.ReadBool()}
	for rows.Len() > 0 {
		page.Rows = append(page.Rows, Row{})
		ReadRow(&rows, &page.Rows[len(page.Rows)-1])
	}
	return page, cmp.Or(d.Finish(), rows.Finish())
}

// ViewPlainQuery returns the account of a QueryRecord or QueryRecords, if that is valid. It checks nothing else.
func ViewPlainQuery(encoded []byte) (account []byte, isPlain bool) {
	if len(encoded) == 0 || QueryKind(encoded[0]) != QueryRecord && QueryKind(encoded[0]) != QueryRecords {
		return nil, false
	}
	account = ViewQueryAccount(encoded)
	return account, validateStoredAccount(account, true) == nil
}
