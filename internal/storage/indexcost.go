package storage

import "github.com/wuhollow/qshard/internal/format/record"

// The unit of an index cost is the time that Apply takes for a small entry, about 4 µs. So many further operations or
// bytes of an entry take about as long.
const operationsPerIndexCost, bytesPerIndexCost = 8, 16 << 10

// SelectIndexBatch returns the shortest prefix of entries whose index cost reaches maxCost, or else all of them.
// A count of entries would not bound the time, since one can have record.MaxOperationCount operations.
func SelectIndexBatch(entries []record.Entry, maxCost int) (batch []record.Entry, cost int) {
	count := 0
	for ; count < len(entries) && cost < maxCost; count++ {
		entry := entries[count]
		cost += 1 + len(entry)/bytesPerIndexCost
		if entry.Kind() == record.EntryWrite {
			cost += entry.Write().OperationCount / operationsPerIndexCost
		}
	}
	return entries[:count], cost
}
