package storage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage"
)

func TestUnerasedDeletionsAreBoundedByMemory(t *testing.T) {
	// The changelog alone needs about minDeletionBytes for each deletion.
	const limitBytes, minDeletionBytes = 1 << 20, 100
	f := newFixture(t, 1, storage.Config{MemtableLimitBytes: limitBytes})
	var failure *record.Error
	for count := 0; failure == nil; count++ {
		if count*minDeletionBytes > limitBytes/4 {
			t.Fatalf("%d unerased deletions were accepted with a limit of %d bytes", count, limitBytes)
		}
		deletion := f.newWrite(fmt.Sprint("account-", count))
		if failure = f.evaluate(deletion).Failure; failure == nil {
			f.appendEntry(record.EntryWrite, deletion.Encoded)
		}
	}
	expectCode(t, failure, record.CodeBufferFull)
	expectCode(t, f.evaluate(f.newWrite("bob", newPut("1", nil))).Failure, record.CodeOK)
	f.markDurable()
	f.advance(2 * time.Second)
	expectCode(t, f.evaluate(f.newWrite("bob")).Failure, record.CodeOK)
}
