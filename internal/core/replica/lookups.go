package replica

// lookupReserveDivisor of Limits.RequestBytes is for the lookups of light accounts, once others hold the rest.
const lookupReserveDivisor = 8

// lookupCharge is the memory of one write that waits for tables.
type lookupCharge struct {
	accountHash uint64
	sizeBytes   int64
	usesReserve bool
}

// chargeLookup reports whether a write may wait for tables. Like a flow of the queue, these writes hold only as much
// as is free. One large write can take all of that for seconds, so there is a reserve for each account that holds
// no more than is left of it.
func (h *Host) chargeLookup(accountHash uint64, sizeBytes int64) (charge lookupCharge, isAdmitted bool) {
	r := &h.responder
	freeBytes := h.Limits.RequestBytes - h.queue.waiting.GetSize() - r.lookupBytes
	charge = lookupCharge{accountHash, sizeBytes, r.lookupBytes > max(freeBytes, 0)}
	if charge.usesReserve {
		freeBytes = h.Limits.RequestBytes/lookupReserveDivisor - r.usedLookupReserveBytes
		if r.lookupBytesByAccount[accountHash]+sizeBytes > freeBytes {
			return lookupCharge{}, false
		}
		r.usedLookupReserveBytes += sizeBytes
	}
	if r.lookupBytesByAccount == nil {
		r.lookupBytesByAccount = map[uint64]int64{}
	}
	r.lookupBytes += sizeBytes
	r.lookupBytesByAccount[accountHash] += sizeBytes
	return charge, true
}

func (h *Host) releaseLookup(charge lookupCharge) {
	r := &h.responder
	if charge.usesReserve {
		r.usedLookupReserveBytes -= charge.sizeBytes
	}
	r.lookupBytes -= charge.sizeBytes
	r.lookupBytesByAccount[charge.accountHash] -= charge.sizeBytes
	if r.lookupBytesByAccount[charge.accountHash] == 0 {
		delete(r.lookupBytesByAccount, charge.accountHash)
	}
}
