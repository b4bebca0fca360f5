package httpapi

import (
	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// memoryPerConnectionBytes of the node's limit permit one connection. It holds typicalConnectionBytes,
	// and about 150 KiB with the longest header and the largest reply that needs no budget.
	memoryPerConnectionBytes = 512 << 10
	typicalConnectionBytes   = 40 << 10
	maxConnectionCount       = 8192

	// budgetDivisor gives each of the three byte budgets its share of the node's limit. A body is held
	// up to three times: as received, decoded, and encoded for the owner.
	budgetDivisor  = 32
	maxBudgetBytes = 64 << 20
	// smallBodyDivisor lets every connection send 2 KiB at once.
	smallBodyDivisor = 256
	// minBodyBudgetBytes fits the largest write in base64.
	minBodyBudgetBytes = 8 << 20
	// maxBatchBodyBytes fits the largest write with every byte escaped as \u00XX.
	maxBatchBodyBytes = 32 << 20

	// memoryPerListingBytes of the node's limit permit one listing of each kind, which holds up to two pages.
	memoryPerListingBytes            = 128 << 20
	minListingCount, maxListingCount = 1, 16
)

// budget is a semaphore that knows its size.
type budget struct {
	*semaphore.Weighted
	size int64
}

func newBudget(size int64) budget { return budget{semaphore.NewWeighted(size), size} }

// limits bound the memory of requests. Each kind has its own budget, so that slow clients of one
// kind leave the others working.
type limits struct {
	connectionLimit int64
	smallBodyBudget budget
	// bodyBudget and resultBudget count the bytes of large request bodies and of large results.
	bodyBudget, resultBudget budget
	// readAheadBudget counts results that wait for their turn in a reply. Nothing waits for it.
	readAheadBudget                               budget
	exportSlots, accountListSlots, shardListSlots budget
}

func newLimits(memoryBytes int64) limits {
	budgetBytes := min(memoryBytes/budgetDivisor, maxBudgetBytes)
	listingCount := min(max(memoryBytes/memoryPerListingBytes, minListingCount), maxListingCount)
	return limits{
		connectionLimit:  min(memoryBytes/memoryPerConnectionBytes, maxConnectionCount),
		smallBodyBudget:  newBudget(memoryBytes / smallBodyDivisor),
		bodyBudget:       newBudget(max(budgetBytes, minBodyBudgetBytes)),
		resultBudget:     newBudget(max(budgetBytes, record.MaxPageBytes)),
		readAheadBudget:  newBudget(budgetBytes),
		exportSlots:      newBudget(listingCount),
		accountListSlots: newBudget(listingCount), shardListSlots: newBudget(listingCount),
	}
}

// GetMemoryBytes returns what the server of a node with memoryLimitBytes holds when all its limits are reached.
func GetMemoryBytes(memoryLimitBytes int64) int64 {
	l := newLimits(memoryLimitBytes)
	return l.connectionLimit*typicalConnectionBytes +
		l.smallBodyBudget.size + l.bodyBudget.size + l.resultBudget.size + l.readAheadBudget.size
}

// newRefusal counts and returns the error of a request for which a budget has no room.
func (x *exchange) newRefusal(code record.Code, format string, arguments ...any) error {
	if x.onRefusal != nil {
		x.onRefusal(x.request.ContentLength != 0 && !x.isRead)
	}
	return record.Errorf(code, format, arguments...)
}

// acquireSlot waits for one unit. name is the plural of the request.
func (b budget) acquireSlot(x *exchange, name string) error {
	if b.Acquire(x.startTimeout(), 1) != nil {
		return x.newRefusal(record.CodeUnavailable, "this node has %d %s in progress, which is the limit", b.size, name)
	}
	return nil
}

// limitConcurrency returns a handler that waits for one of slots.
func limitConcurrency(slots budget, name string, handle func(*exchange) error) func(*exchange) error {
	return func(x *exchange) error {
		if err := slots.acquireSlot(x, name); err != nil {
			return err
		}
		defer slots.Release(1)
		return handle(x)
	}
}
