// Package sequential gives every shard one account with one client, whose writes form a log.
//
// The account's final export lists each applied write with its revision. So the check needs no search, covers a
// whole run, and can compare the change stream and a restored backup write by write. Probes add deletions and
// rollbacks of further accounts.
package sequential

import (
	"fmt"
	"slices"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

// foreignSequence stands for a reply that is not exactly what one write of the account stored.
const foreignSequence = -1

// Entry is a write as a reply showed it. The zero entry is an account without writes.
type Entry struct {
	Sequence int
	Revision record.Position
}

// Step is one write, with all attempts under its request ID, and the read that followed it.
type Step struct {
	Condition record.Position
	Attempts  []history.Attempt
	Read      history.Attempt
	Observed  Entry
}

// Account is the record of an account with one sequential client. Steps[i] has the sequence number i+1.
type Account struct {
	Name  string
	Shard int
	Steps []Step
	// Stored is the final export, in revision order. Emitted and Replayed are two passes over the change stream.
	Stored, Emitted, Replayed []Entry
	IsReplayed                bool
	// EmittedLosses has the revision of each loss that the live pass showed for the account's shard.
	EmittedLosses []client.Revision
	// Restored is the export from a restored backup, and RestoredRevision that of a new write there.
	Restored         []Entry
	RestoredRevision record.Position

	// results has the outcome of each step's write, once Check has run.
	results []history.Attempt
}

// Erasure is the deletion of an account. ErasedAt is zero if the cluster never reported its bytes as erased.
type Erasure struct {
	Account             string
	Shard               int
	Revision            client.Revision
	DeletedAt, ErasedAt time.Time
}

// Recording is what the clients of one process sent and received.
type Recording struct {
	Start, End time.Time
	ShardCount int
	Accounts   []*Account
	Erasures   []Erasure
}

// ListRequests describes the requests that were sent between start and end, in order.
func (a *Account) ListRequests(start, end time.Time) (requests []string) {
	addRequest := func(kind string, attempt history.Attempt) {
		if attempt.Call.After(start) && attempt.Call.Before(end) {
			requests = append(requests, fmt.Sprintf("%s %s via %s: %v",
				attempt.Call.UTC().Format("15:04:05.000"), kind, attempt.Route, attempt.Code))
		}
	}
	for _, s := range a.Steps {
		for _, attempt := range s.Attempts {
			addRequest("write", attempt)
		}
		addRequest("read", s.Read)
	}
	slices.Sort(requests)
	return requests
}
