package rollback

import (
	"time"

	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/record"
)

var errMalformedState = record.Errorf(record.CodeInvalidArgument,
	"the state does not come from a rollback of this account")

// State is the progress of one account's rollback. A forged one can do no more than its sender's own reads and writes
// of that account.
type State struct {
	// ClusterHash names the cluster whose log the positions are of, as in a change.Cursor.
	ClusterHash uint64
	AtUs        int64
	DryRun      bool
	// TimeoutMs bounds each read and write, and the retries of a write that others precede.
	TimeoutMs int64
	// Start separates the writes that are undone from conflicts. It is the shard's commit point when the first run
	// began.
	Start change.Position
	// StartTimeUs, unless 0, is that moment as a commit time, because Start came late. The first plan converts it into
	// StartIndex, the last log index before it.
	StartTimeUs int64
	StartIndex  uint64
	// Present is the commit point when this run began.
	Present change.Position
	// MayHaveWritten includes the earlier runs, whose unflushed writes this one would take for done.
	MayHaveWritten bool

	// Cursor is the last record that is finished.
	Cursor Cursor
	// BeforeRead is a position of the log that precedes the reads of Plan.
	BeforeRead record.Position
	// Plan, unless nil, is what the next call writes.
	Plan *Plan
	// RetryDeadlineUs is set once a plan for the records after Cursor has failed.
	RetryDeadlineUs                         int64
	HasFinishedPlan, NeedsLossCheck, IsDone bool
}

// Cursor is a row of a record.QueryDifference.
type Cursor struct {
	Collection, Key string
	Revision        record.Position
}

// Plan undoes as much of a difference as fits in one write.
type Plan struct {
	// Write is for record.ParseWrite. SecondID is for its repeat under the account's revision.
	Write     []byte
	SecondID  record.RequestID
	Conflicts []RecordName
	// AccountRevision is that of the first page.
	AccountRevision record.Revision
	// HasKeyWithoutCondition says that Write has a key whose record is absent now, or has an expiry.
	HasKeyWithoutCondition bool
	End                    Cursor
	HasMore                bool
}

func (s *State) getTimeout() time.Duration { return time.Duration(s.TimeoutMs) * time.Millisecond }
