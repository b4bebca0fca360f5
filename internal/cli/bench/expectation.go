package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// Receipt is a write with the revision that acknowledged it. The zero Position marks a refusal.
type Receipt struct {
	Write
	Position record.Position
}

// Mismatch is a wrong answer.
type Mismatch struct {
	Account, Key string
	// Position and Scheduled belong to the write that the read was aimed at.
	Position  record.Position
	Scheduled time.Time
	// IsMissing distinguishes a lost write or a stale read from wrong content.
	IsMissing bool
	Cause     string
	// Code is that of an error which was the wrong answer.
	Code record.Code
	// hasExpectedValue says that only the revision differs.
	hasExpectedValue bool
}

// getClusterID returns "" for a target that keeps to one cluster's endpoints.
func getClusterID(getter Getter) string {
	if binary, isBinary := getter.(*client.Client); isBinary {
		return binary.GetClusterID()
	}
	return ""
}

// isWrongFor accepts nil. A client that has left the cluster of the write, in a switchover, reads other revisions.
func (m *Mismatch) isWrongFor(getter Getter, clusterID string) bool {
	return m != nil && (!m.hasExpectedValue || clusterID == "" || getClusterID(getter) == clusterID)
}

func (m Mismatch) String() string {
	return fmt.Sprintf("account %s, key %s, revision %s: %s", m.Account, m.Key, m.Position, m.Cause)
}

// Shape is what a Receipt needs to be turned into names and a value.
type Shape struct {
	HasFixedKeys bool
	ValueBytes   int
}

// expectation checks the answers to reads that were sent after a write had completed.
type expectation struct {
	Shape
	Receipt
	account, key string
}

func newExpectation(shape Shape, receipt Receipt) expectation {
	account, key := receipt.formatNames(shape.HasFixedKeys)
	return expectation{shape, receipt, account, key}
}

// isAnswer reports whether a point read's result says anything about the data.
func isAnswer(err error) bool { return err == nil || errors.Is(err, client.ErrNotFound) }

func (e *expectation) newMismatch(isMissing bool, format string, arguments ...any) *Mismatch {
	return &Mismatch{
		Account: e.account, Key: e.key, Position: e.Position, Scheduled: time.Unix(0, int64(e.Version)),
		IsMissing: isMissing, Cause: fmt.Sprintf(format, arguments...),
	}
}

// checkGet checks the answer to a point read.
func (e *expectation) checkGet(found client.Record, isFound bool) *Mismatch {
	switch {
	case e.Position.IsZero() && isFound:
		return e.newMismatch(false, "a refused write was applied at revision %s", found.Revision)
	case e.Position.IsZero():
		return nil
	case !isFound:
		return e.newMismatch(true, "the acknowledged record was not found")
	}
	version, isValid := parseValue(found.Value, e.account, e.key)
	position, err := record.ParsePosition(string(found.Revision))
	switch {
	case err != nil:
		return e.newMismatch(false, "%v", err)
	case !isValid:
		return e.newMismatch(false, "the value of %d bytes was never written to this key", len(found.Value))
	case e.Position.IsAfter(position):
		return e.newMismatch(true, "the read returned the older revision %s", position)
	}
	isSameValue := len(found.Value) == e.ValueBytes && (version == e.Version || e.ValueBytes < minVersionedValueBytes)
	switch {
	case position == e.Position && !isSameValue:
		return e.newMismatch(false, "the revision holds the value of another write")
	case position != e.Position && (!e.HasFixedKeys || version == e.Version && e.ValueBytes >= minVersionedValueBytes):
		mismatch := e.newMismatch(false, "the write was applied again at revision %s", position)
		mismatch.hasExpectedValue = isSameValue
		return mismatch
	}
	return nil
}

// checkList checks the first page of a newest-first list. The expected key may be absent only if
// the page ends above it and continues.
func (e *expectation) checkList(page client.Page, limit int) *Mismatch {
	if len(page.Records) > limit {
		return e.newMismatch(false, "the list has %d records, the limit was %d", len(page.Records), limit)
	}
	var expected *client.Record
	for index := range page.Records {
		found := &page.Records[index]
		if index > 0 && found.Key >= page.Records[index-1].Key {
			return e.newMismatch(false, "the reverse list has key %q after %q", found.Key, page.Records[index-1].Key)
		}
		if found.Key == e.key {
			expected = found
		} else if _, isValid := parseValue(found.Value, e.account, found.Key); !isValid {
			return e.newMismatch(false, "the list has a value that was never written to key %q", found.Key)
		}
	}
	if expected != nil {
		return e.checkGet(*expected, true)
	}
	if count := len(page.Records); count == 0 || page.Cursor == "" || page.Records[count-1].Key < e.key {
		return e.newMismatch(true, "the list of %d records omits the acknowledged record", count)
	}
	return nil
}
