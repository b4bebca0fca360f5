// Package history describes what clients sent and received, and decides whether a correct store
// could have answered that way. It performs no network I/O.
package history

import (
	"fmt"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// KeyCount is the number of keys in an account. Few keys make operations conflict.
const KeyCount = 4

// WriteID numbers the writes of an account from 1, and is the value that a write puts. 0 is absence.
type WriteID int32

// ForeignValue stands for a value that no write of the account put under the key.
const ForeignValue WriteID = -1

// Kind is the type of an operation.
type Kind uint8

// The kinds. An export is a list whose records may lack revisions.
const (
	KindWrite Kind = iota
	KindGet
	KindList
	KindExport
	KindAccountRevision
)

// Change is one put or delete of a write.
type Change struct {
	Key              int
	Delete, IfAbsent bool
	// IfRevision is a condition unless it is zero.
	IfRevision record.Position
}

// Cell is the content of a key. The zero Cell is an absent record.
type Cell struct {
	Writer   WriteID
	Revision record.Position
}

// Attempt is one call and its result. An attempt that got no reply has CodeOutcomeUnknown.
type Attempt struct {
	// Route names the protocol and, where the client chose it, the node.
	Route        string
	Call, Return time.Time
	Code         record.Code
	// Revision belongs to an acknowledged write or to the account.
	Revision record.Position
	// OperationIndex belongs to CodeConditionFailed.
	OperationIndex int
	// Message explains a failure.
	Message string
}

// Operation is a read with one attempt, or a write with all attempts under its request ID.
type Operation struct {
	Kind     Kind
	Attempts []Attempt

	ID                WriteID
	Changes           []Change
	DeleteAccount     bool
	IfAccountRevision record.Position

	// Key is what a KindGet reads. Cells is what any read found.
	Key   int
	Cells [KeyCount]Cell
}

// Account is the whole history of an account that did not exist before.
type Account struct {
	Name       string
	Shard      int
	Operations []Operation
}

func formatRevision(position record.Position) string {
	return fmt.Sprintf("%d.%d", position.Epoch, position.Index)
}

func (c Cell) String() string {
	if c.Writer == 0 {
		return "absent"
	}
	return fmt.Sprintf("w%d@%s", c.Writer, formatRevision(c.Revision))
}

func (c Change) String() string {
	text := fmt.Sprintf("put k%d", c.Key)
	if c.Delete {
		text = fmt.Sprintf("delete k%d", c.Key)
	}
	if c.IfAbsent {
		text += " if absent"
	}
	if !c.IfRevision.IsZero() {
		text += " if " + formatRevision(c.IfRevision)
	}
	return text
}

func (a Attempt) String() string {
	const layout = "15:04:05.000000"
	text := fmt.Sprintf("%s to %s via %s: %s",
		a.Call.UTC().Format(layout), a.Return.UTC().Format(layout), a.Route, a.Code)
	if !a.Revision.IsZero() {
		text += " " + formatRevision(a.Revision)
	}
	if a.Message != "" {
		text += fmt.Sprintf(" %q", a.Message)
	}
	return text
}

// String describes the request and what it read. A revision is written epoch.index.
func (o *Operation) String() string {
	switch o.Kind {
	case KindGet:
		return fmt.Sprintf("get k%d = %v", o.Key, o.Cells[o.Key])
	case KindList:
		return fmt.Sprintf("list = %v", o.Cells)
	case KindExport:
		return fmt.Sprintf("export = %v", o.Cells)
	case KindAccountRevision:
		return "account revision = " + formatRevision(o.Attempts[0].Revision)
	case KindWrite:
	}
	if o.DeleteAccount {
		return fmt.Sprintf("w%d: delete account", o.ID)
	}
	text := fmt.Sprintf("w%d: %v", o.ID, o.Changes)
	if !o.IfAccountRevision.IsZero() {
		text += " if account " + formatRevision(o.IfAccountRevision)
	}
	return text
}

// String lists every operation with its attempts.
func (a *Account) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "account %s, shard %d\n", a.Name, a.Shard)
	for index := range a.Operations {
		fmt.Fprintln(&text, &a.Operations[index])
		for _, attempt := range a.Operations[index].Attempts {
			fmt.Fprintln(&text, "   ", attempt)
		}
	}
	return text.String()
}

// Validate checks the indexes of a history that came from a file.
func (a *Account) Validate() error {
	isKey := func(key int) bool { return key >= 0 && key < KeyCount }
	for index, operation := range a.Operations {
		isValid := operation.Kind <= KindAccountRevision && len(operation.Attempts) > 0 && isKey(operation.Key)
		for _, change := range operation.Changes {
			isValid = isValid && isKey(change.Key)
		}
		if !isValid {
			return fmt.Errorf("operation %d of account %q is malformed", index, a.Name)
		}
	}
	return nil
}
