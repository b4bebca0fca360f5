package importer

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/wuhollow/qshard/client"
)

// ambiguousAccounts has the accounts whose last lines were skipped for a deletion that may be the backfill's own.
type ambiguousAccounts struct {
	mutex    sync.Mutex
	accounts map[string]bool
}

// applyResult replaces what earlier batches have left for the account of b.
func (d *ambiguousAccounts) applyResult(b *batch, result client.BackfillResult) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !result.IsDeleterUnknown {
		delete(d.accounts, b.account)
		return
	}
	if d.accounts == nil {
		d.accounts = map[string]bool{}
	}
	d.accounts[b.account] = true
}

func (d *ambiguousAccounts) checkEmpty() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.accounts) == 0 {
		return nil
	}
	accounts := slices.Sorted(maps.Keys(d.accounts))
	return fmt.Errorf("lines of the accounts %q were skipped for a deletion that is either a user's or an unanswered "+
		"one of an earlier run: dump and import these accounts again, with a new time and state file", accounts)
}
