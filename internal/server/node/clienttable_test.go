package node

import (
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/server/httpapi"
	"github.com/wuhollow/qshard/internal/storage/cache"
)

func TestClientLimitFollowsMemoryAndDescriptors(t *testing.T) {
	for _, test := range []struct{ descriptorLimit, memoryBytes, minClientCount, maxClientCount int64 }{
		{1 << 20, minMemoryLimitBytes, 3072, 3072},
		{1 << 20, 1 << 30, 32768, 32768},
		{65536, 1 << 30, 20_000, 32768},
		{65536, 64 << 30, 20_000, 32768},
		{20_000, 64 << 30, 7900, 10_000},
		{4096, 1 << 30, 400, 1024},
	} {
		limits := divideDescriptors(test.descriptorLimit, test.memoryBytes)
		usedCount := limits.clientCount + limits.operatorCount + limits.handshakeCount + ownDescriptorCount +
			httpapi.CountDescriptors(test.memoryBytes, limits.httpDescriptorCount) +
			cache.GetMaxOpenFileCount(test.descriptorLimit)
		if limits.clientCount < test.minClientCount || limits.clientCount > test.maxClientCount ||
			limits.operatorCount == 0 || usedCount > test.descriptorLimit {
			t.Errorf("%+v gives %+v, which use %d descriptors", test, limits, usedCount)
		}
	}
}

func TestOnlyTheLongestIdleClientIsEvicted(t *testing.T) {
	var table clientTable
	var evicted []*clientHandler
	evict := func(handler *clientHandler) {
		evicted = append(evicted, handler)
		table.remove(handler)
	}
	handlers := []*clientHandler{{}, {}, {}}
	for _, handler := range handlers {
		table.acquireSlot(3)
		table.add(handler, 0)
	}
	table.recordActivity(handlers[0], time.Second)
	if table.acquireSlotByEviction(3, minClientIdleTime-1, evict) {
		t.Fatal("a client that may have a call pending was evicted")
	}
	for _, isExpected := range []bool{true, true, false} {
		if table.acquireSlotByEviction(3, minClientIdleTime, evict) != isExpected {
			t.Fatalf("after %d evictions, expected the result %v", len(evicted), isExpected)
		}
	}
	if !slices.Equal(evicted, handlers[1:]) || table.count.Load() != 3 {
		t.Errorf("evicted %v of %v, and %d slots are taken", evicted, handlers, table.count.Load())
	}
}
