package importer

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/client"
)

// doubtfulAccounts has the records whose last line was skipped for a different write that may be the backfill's own.
type doubtfulAccounts struct {
	mutex sync.Mutex
	// records is indexed by account. The zero name, which no record has, stands for the account itself.
	records map[string]map[client.RecordName]bool
}

// applyResult replaces what earlier batches have left for the records of b.
func (d *doubtfulAccounts) applyResult(b *batch, result client.BackfillResult) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	names := d.records[b.account]
	if names == nil && !result.IsDeleterUnknown && !result.IsWriterUnknown {
		return
	}
	if names == nil || b.isAccountDeletion {
		names = map[client.RecordName]bool{}
	}
	// A write after a skipped account deletion would have created the account again.
	delete(names, client.RecordName{})
	for _, operation := range b.operations {
		delete(names, client.RecordName{Collection: operation.Collection, Key: operation.Key})
	}
	for _, name := range result.DoubtfulRecords {
		names[name] = true
	}
	if result.IsDeleterUnknown || b.isAccountDeletion && result.IsWriterUnknown {
		names[client.RecordName{}] = true
	}
	if d.records == nil {
		d.records = map[string]map[client.RecordName]bool{}
	}
	if d.records[b.account] = names; len(names) == 0 {
		delete(d.records, b.account)
	}
}

func (d *doubtfulAccounts) checkEmpty() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.records) == 0 {
		return nil
	}
	accounts := slices.Sorted(maps.Keys(d.records))
	return fmt.Errorf("lines of the accounts %q were skipped for a write that is either a user's or an unanswered "+
		"one of an earlier run: dump and import these accounts again, with a new time and state file", accounts)
}
