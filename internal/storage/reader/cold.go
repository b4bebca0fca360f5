package reader

import (
	"sync"

	"github.com/wuhollow/qshard/internal/bucket"
)

// coldReads divides the capacity for reads that use the bucket among accounts. A read holds its memory while
// its GETs wait for their turn, so a flood could otherwise keep other accounts from getting that far.
type coldReads struct {
	mutex          sync.Mutex
	totalBytes     int64
	bytesByAccount map[uint64]int64
}

// coldCharge is one read's part of coldReads, or zero.
type coldCharge struct {
	accountHash uint64
	sizeBytes   int64
}

func (p *Pool) getColdLimit() int64 { return p.limits.MemoryBytes / 4 * 3 }

// beginColdRead charges a read for its first round of GETs. It returns zero if the account already holds
// as much as is free. requester may be nil.
func (p *Pool) beginColdRead(requester *bucket.Requester, fetchedBytes int64) coldCharge {
	return p.addColdCharge(requester, fetchedBytes, false)
}

// addColdCharge is beginColdRead, but never refuses a further Source of a read that isAdmitted.
func (p *Pool) addColdCharge(requester *bucket.Requester, fetchedBytes int64, isAdmitted bool) coldCharge {
	limitBytes, c := p.getColdLimit(), &p.cold
	// The least charge enforces Limits.ColdCount.
	charge := coldCharge{sizeBytes: max(fetchedBytes, limitBytes/p.limits.ColdCount+1)}
	if requester != nil {
		charge.accountHash = requester.AccountHash
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	heldBytes, freeBytes := c.bytesByAccount[charge.accountHash], limitBytes-max(c.totalBytes, p.usedBytes.Load())
	if !isAdmitted && (c.totalBytes >= limitBytes || heldBytes > max(freeBytes, 0)) {
		return coldCharge{}
	}
	if c.bytesByAccount == nil {
		c.bytesByAccount = map[uint64]int64{}
	}
	c.totalBytes += charge.sizeBytes
	c.bytesByAccount[charge.accountHash] += charge.sizeBytes
	return charge
}

// endColdRead releases charge, and sets it to zero.
func (p *Pool) endColdRead(charge *coldCharge) {
	if charge.sizeBytes == 0 {
		return
	}
	c := &p.cold
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.totalBytes -= charge.sizeBytes
	c.bytesByAccount[charge.accountHash] -= charge.sizeBytes
	if c.bytesByAccount[charge.accountHash] == 0 {
		delete(c.bytesByAccount, charge.accountHash)
	}
	*charge = coldCharge{}
}
