package reader

import (
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
)

func TestFloodingAccountsLeaveCapacityForColdReads(t *testing.T) {
	// Small reads are bounded by their count, and large ones by their memory.
	for fetchedBytes, expectedCounts := range map[int64][]int{0: {32, 16, 8}, 3 << 20: {9, 4, 2}} {
		pool := NewPool(Limits{MemoryBytes: 64 << 20, ColdCount: 64})
		var charges []coldCharge
		for account, expected := range expectedCounts {
			requester, previousCount := &bucket.Requester{AccountHash: uint64(account)}, len(charges)
			for range 100 {
				charge := pool.beginColdRead(requester, fetchedBytes)
				if charge.sizeBytes > 0 {
					charges = append(charges, charge)
				}
			}
			if count := len(charges) - previousCount; count != expected {
				t.Errorf("account %d began %d reads of %d bytes, expected %d", account, count, fetchedBytes, expected)
			}
		}
		for index := range charges {
			pool.endColdRead(&charges[index])
		}
		if pool.cold.totalBytes != 0 || len(pool.cold.bytesByAccount) != 0 {
			t.Errorf("%v is still charged after all reads have ended", pool.cold.bytesByAccount)
		}
	}
}
