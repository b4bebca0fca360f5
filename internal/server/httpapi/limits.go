package httpapi

import (
	"context"
	"net/http"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

const (
	// memoryPerConnectionBytes of the node's limit permit one connection. It holds typicalConnectionBytes,
	// and about 150 KiB with the longest header and the largest reply that needs no budget.
	memoryPerConnectionBytes = 512 << 10
	typicalConnectionBytes   = 40 << 10
	// maxConnectionCount keeps a large node from reserving gigabytes for connections.
	maxConnectionCount = 32768
	// For every reserveDivisor data connections there is one for other requests, and one tunnel, which takes two
	// descriptors. An operator's command needs a tunnel to each node.
	reserveDivisor, minTunnelCount = 8, 64

	// budgetDivisor gives each budget its share of the node's limit.
	budgetDivisor  = 32
	maxBudgetBytes = 64 << 20
	// smallBodyDivisor lets every connection send 2 KiB at once.
	smallBodyDivisor = 256
	// maxBatchBodyBytes fits the largest write with every byte escaped as \u00XX.
	maxBatchBodyBytes = 32 << 20
)

// budget is a semaphore that knows its size.
type budget struct {
	*semaphore.Weighted
	size int64
}

func newBudget(size int64) budget { return budget{semaphore.NewWeighted(size), size} }

// bodyBudget counts request bodies. Those of requests that can wait for the bucket also count in lookupBudget,
// which leaves half to plain writes.
type bodyBudget struct {
	budget
	lookupBudget budget
}

func newBodyBudget(size int64) bodyBudget { return bodyBudget{newBudget(size), newBudget(size / 2)} }

// hasWaiters relies on the semaphore, which refuses even a size of 0 while its queue is not empty.
func (b *bodyBudget) hasWaiters() bool { return !b.TryAcquire(0) || !b.lookupBudget.TryAcquire(0) }

// limits bound the memory of requests. Each kind has its own budget, so that slow clients of one
// kind leave the others working.
type limits struct {
	// See connectionTable.
	connectionLimit, reserveCount int64
	// waitSlots keep waiting reads from taking the last quarter of the connections.
	tunnelSlots, waitSlots budget
	// bodyBudget and resultBudget count the bytes of large request bodies and of large results.
	smallBodyBudget, bodyBudget bodyBudget
	resultBudget                budget
	// readAheadBudget counts results that wait for their turn in a reply. Nothing waits for it.
	readAheadBudget budget
	// exportSlots is a budget in pages. The other slots bound the lists and pages being built, whose replies then
	// count as results.
	exportSlots, accountListSlots, shardListSlots, changeSlots budget
	// See largeChangeGate.
	largeChangeSlots budget
}

// newLimits gives all budgets the same size, but each at least its largest item. A body as long as the
// largest frame fits any write in base64.
func newLimits(memoryBytes, descriptorLimit int64) limits {
	connectionCount := min(memoryBytes/memoryPerConnectionBytes, maxConnectionCount)
	if descriptorLimit > 0 {
		connectionCount = min(connectionCount, max(descriptorLimit*reserveDivisor/(reserveDivisor+3), reserveDivisor))
	}
	reserveCount := connectionCount / reserveDivisor
	budgetBytes := min(memoryBytes/budgetDivisor, maxBudgetBytes)
	pageCount := max(budgetBytes/record.MaxPageBytes, 1)
	return limits{
		connectionLimit: connectionCount, reserveCount: reserveCount,
		tunnelSlots:      newBudget(max(reserveCount, minTunnelCount)),
		waitSlots:        newBudget(connectionCount - connectionCount/4),
		smallBodyBudget:  newBodyBudget(memoryBytes / smallBodyDivisor),
		bodyBudget:       newBodyBudget(max(budgetBytes, wire.MaxPayloadBytes)),
		resultBudget:     newBudget(max(budgetBytes, record.MaxPageBytes)),
		readAheadBudget:  newBudget(budgetBytes),
		exportSlots:      newBudget(pageCount),
		accountListSlots: newBudget(pageCount), shardListSlots: newBudget(pageCount),
		changeSlots: newBudget(pageCount), largeChangeSlots: newBudget(pageCount),
	}
}

// GetMemoryBytes returns what the server of a node with memoryLimitBytes holds when all its limits are reached.
func GetMemoryBytes(memoryLimitBytes int64) int64 {
	l := newLimits(memoryLimitBytes, 0)
	return (l.connectionLimit+l.reserveCount)*typicalConnectionBytes + l.exportSlots.size*record.MaxPageBytes +
		l.smallBodyBudget.size + l.bodyBudget.size + l.resultBudget.size + l.readAheadBudget.size
}

// CountDescriptors returns how many sockets a server opens when all its limits are reached.
func CountDescriptors(memoryLimitBytes, descriptorLimit int64) int64 {
	l := newLimits(memoryLimitBytes, descriptorLimit)
	return l.connectionLimit + l.reserveCount + 2*l.tunnelSlots.size
}

// newRefusal counts and returns the error of a request for which a budget has no capacity.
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

// replyWithList replies with the JSON of what build returns, and holds one of slots until then.
func (s *server) replyWithList(x *exchange, slots budget, name string, build func(context.Context) (any, error)) error {
	if err := slots.acquireSlot(x, name); err != nil {
		return err
	}
	defer slots.Release(1)
	buildBody := func(ctx context.Context) ([]byte, int, error) {
		list, err := build(ctx)
		if err != nil {
			return nil, 0, err
		}
		body, err := json.Marshal(list)
		return body, len(body), err
	}
	body, reservedBytes, err := readWithinBudget(x.startTimeout(), s, x, reserveAfter(buildBody))
	defer s.releaseResult(reservedBytes)
	if err == nil {
		x.reply(http.StatusOK, jsonType, append(body, '\n'))
	}
	return err
}
