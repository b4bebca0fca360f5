package memtable

// CountRows returns the number of records and tombstones, which is how much Detach appends.
func (a *Account) CountRows() int { return len(a.rows.order) }
