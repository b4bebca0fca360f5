package httpapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/security"
)

const (
	maxReadCount = 1000
	// maxReadsBodyBytes fits maxReadCount reads with the longest names.
	maxReadsBodyBytes = 6 << 20
	// maxReadAheadBytes is what one request may take of the read-ahead budget.
	maxReadAheadBytes = 4 << 20
	// minBatchTimeout lets the reads from memory succeed, however many earlier batches have timed out.
	minBatchTimeout = 500 * time.Millisecond
)

// readsBody is the body of POST /v1/reads.
type readsBody struct {
	Reads    *readList `json:"reads"`
	IsAtomic bool      `json:"atomic"`
}

// readList has the valid reads, and the error of each invalid one by its index in the request.
type readList struct {
	scope    *security.Scope
	reads    []client.Read
	refusals map[int]error
	// denials has an error for each account with a read outside the scope.
	denials map[string]error
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *readList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	list.refusals, list.denials = map[int]error{}, map[string]error{}
	return decodeArray(decoder, "reads", maxReadCount, func(index int, body *jsonl.Read) error {
		if read, err := body.Convert(); err != nil {
			list.refusals[index] = err
		} else if failure := list.scope.CheckCollection(read.Account, read.Collection); failure != nil {
			list.refusals[index], list.denials[read.Account] = failure, failure
		} else {
			list.reads = append(list.reads, read)
		}
		return nil
	})
}

// denyWholeAccounts makes the atomic reads of an account fail together, as its owner would.
func (list *readList) denyWholeAccounts() {
	var permitted []client.Read
	index := 0
	for _, read := range list.reads {
		for list.refusals[index] != nil {
			index++
		}
		if denial := list.denials[read.Account]; denial != nil {
			list.refusals[index] = denial
		} else {
			permitted = append(permitted, read)
		}
		index++
	}
	list.reads = permitted
}

func (s *server) readMany(x *exchange) error {
	x.isRead, x.mayNeedBucket = true, func([]byte) bool { return true }
	return s.consumeBody(x, maxReadsBodyBytes, func(text []byte) error {
		body := readsBody{Reads: &readList{scope: &x.grant.Scope}}
		if err := decodeBody(text, &body); err != nil {
			return err
		}
		if body.Reads == nil || body.Reads.refusals == nil {
			return newInvalidArgumentError("reads is missing")
		}
		if body.IsAtomic && len(body.Reads.denials) > 0 {
			body.Reads.denyWholeAccounts()
		}
		source := resultSource{server: s, exchange: x, reads: body.Reads.reads, isAtomic: body.IsAtomic}
		defer source.release()
		reply := chunkedReply{exchange: x, contentType: jsonType, buffer: []byte(`{"results":[`)}
		for index := range len(body.Reads.reads) + len(body.Reads.refusals) {
			if index > 0 {
				reply.buffer = append(reply.buffer, ',')
			}
			result := client.ReadResult{Err: body.Reads.refusals[index]}
			if result.Err == nil {
				result = source.takeResult()
			}
			reply.drain(jsonl.AppendResult(reply.buffer, &result, reply.drain))
		}
		reply.buffer = append(reply.buffer, "]}\n"...)
		reply.finish()
		return nil
	})
}

// resultSource yields the results of reads in order. It runs as many at once as its share of the
// read-ahead budget can hold, which is nearly always all of them. Each batch has the request's timeout. One that times
// out halves it for the later ones, which shortens the total wait for shards that do not answer.
type resultSource struct {
	server   *server
	exchange *exchange
	isAtomic bool
	// groupCount of results belong to the group of the one that was taken last. See countGroupReads.
	groupCount int
	// reads are those whose results have not been taken, and results are those of the first of them.
	reads   []client.Read
	results []client.ReadResult
	// takenCount results of the last batch were of use. Its other reads were wasted, so the next is sized by it.
	takenCount int
	// suspectShards has the error of each shard that answered no read of the last batch, which has timed out.
	// silentShards have failed a probe too, and later batches do not wait for them again.
	suspectShards, silentShards map[record.ShardID]error
	shardCount                  int
	// results holds these shares of the read-ahead budget and of the result budget.
	readAheadBytes atomic.Int64
	resultBytes    int64
}

func (r *resultSource) takeResult() client.ReadResult {
	if r.groupCount == 0 {
		r.groupCount = r.countGroupReads(1)
		r.readGroup()
	}
	result := r.results[0]
	r.reads, r.results, r.takenCount, r.groupCount = r.reads[1:], r.results[1:], r.takenCount+1, r.groupCount-1
	return result
}

// countGroupReads returns the size of the shortest prefix of reads that has minCount, and can be read apart from the
// rest. If they are atomic, it has all reads of its accounts.
func (r *resultSource) countGroupReads(minCount int) int {
	count := min(minCount, len(r.reads))
	for index := 0; r.isAtomic && index < count; index++ {
		for later := len(r.reads) - 1; later >= count; later-- {
			if r.reads[later].Account == r.reads[index].Account {
				count = later + 1
			}
		}
	}
	return count
}

func isDropped(result client.ReadResult) bool { return errors.Is(result.Err, client.ErrNotReserved) }

// readGroup makes results begin with those of the first groupCount reads.
func (r *resultSource) readGroup() {
	if len(r.results) > 0 && !slices.ContainsFunc(r.results[:r.groupCount], isDropped) {
		return
	}
	r.release()
	batch := r.reads[:r.countGroupReads(cmp.Or(2*r.takenCount, maxReadCount))]
	r.results, r.takenCount = r.readBatch(batch), 0
	switch group := r.results[:r.groupCount]; {
	case !slices.ContainsFunc(group, isDropped):
	case r.isAtomic:
		clear(group)
		copy(group, r.readAtomicAlone())
	default:
		group[0] = r.readAlone()
	}
}

// readBatch sends only the reads whose shard is not silent.
func (r *resultSource) readBatch(batch []client.Read) []client.ReadResult {
	r.probeSuspectShards()
	if len(r.silentShards) == 0 {
		return r.sendReads(batch)
	}
	results := make([]client.ReadResult, len(batch))
	var sentReads []client.Read
	var sentIndexes []int
	for index, read := range batch {
		results[index].Err = r.silentShards[r.selectShard(read.Account)]
		if results[index].Err == nil {
			sentReads, sentIndexes = append(sentReads, read), append(sentIndexes, index)
		}
	}
	for index, result := range r.sendReads(sentReads) {
		results[sentIndexes[index]] = result
	}
	return results
}

func (r *resultSource) sendReads(reads []client.Read) []client.ReadResult {
	ctx := r.exchange.startTimeout()
	read := r.server.Client.ReadManyWithin
	if r.isAtomic {
		read = r.server.Client.ReadAtomicWithin
	}
	results := read(ctx, reads, r.reserve)
	if r.maybeHalveTimeout(ctx) {
		r.recordSuspectShards(ctx, reads, results)
	}
	return results
}

// maybeHalveTimeout reports whether the deadline of ctx has passed. Calls can fail at it before ctx.Err is set.
func (r *resultSource) maybeHalveTimeout(ctx context.Context) (isExpired bool) {
	if deadline, _ := ctx.Deadline(); time.Now().Before(deadline) {
		return false
	}
	r.exchange.timeout = max(r.exchange.timeout/2, min(r.exchange.timeout, minBatchTimeout))
	return true
}

// recordSuspectShards takes the results of a batch that has timed out.
func (r *resultSource) recordSuspectShards(ctx context.Context, reads []client.Read, results []client.ReadResult) {
	// Known routes need no wait.
	routes, err := r.server.Client.GetRoutes(ctx)
	if err != nil {
		return
	}
	if r.silentShards == nil {
		r.silentShards, r.shardCount = map[record.ShardID]error{}, len(routes.Owners)
	}
	r.suspectShards = map[record.ShardID]error{}
	for index := range results {
		if err := results[index].Err; errors.Is(err, client.ErrUnavailable) {
			r.suspectShards[r.selectShard(reads[index].Account)] = err
		}
	}
	// A shard that has answered another read only waits for the bucket.
	for index := range results {
		if err := results[index].Err; err == nil || errors.Is(err, client.ErrNotFound) {
			delete(r.suspectShards, r.selectShard(reads[index].Account))
		}
	}
}

// probeSuspectShards asks each one that has further reads for an account's revision. That needs only cached metadata,
// so a shard whose reads merely wait for the bucket answers it.
func (r *resultSource) probeSuspectShards() {
	if len(r.suspectShards) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.exchange.getContext(), min(r.exchange.timeout, minBatchTimeout))
	defer cancel()
	var probes sync.WaitGroup
	var mutex sync.Mutex
	for _, read := range r.reads {
		shard := r.selectShard(read.Account)
		failure := r.suspectShards[shard]
		if failure == nil {
			continue
		}
		delete(r.suspectShards, shard)
		probes.Go(func() {
			if _, err := r.server.Client.GetAccountRevision(ctx, read.Account); errors.Is(err, client.ErrUnavailable) {
				mutex.Lock()
				defer mutex.Unlock()
				r.silentShards[shard] = failure
			}
		})
	}
	probes.Wait()
	r.suspectShards = nil
}

func (r *resultSource) selectShard(account string) record.ShardID {
	return record.SelectShard(record.HashAccount([]byte(account)), r.shardCount)
}

func (r *resultSource) reserve(sizeBytes int) bool {
	if r.readAheadBytes.Load() >= maxReadAheadBytes || !r.server.readAheadBudget.TryAcquire(int64(sizeBytes)) {
		return false
	}
	r.readAheadBytes.Add(int64(sizeBytes))
	return true
}

// readAlone runs the first read under the rules of a request of its own.
func (r *resultSource) readAlone() client.ReadResult {
	result, reservedBytes, err := readWithinBudget(r.exchange.startTimeout(), r.server, r.exchange,
		func(ctx context.Context, reserve func(int) bool) (client.ReadResult, error) {
			result := r.server.Client.ReadManyWithin(ctx, r.reads[:1], reserve)[0]
			r.maybeHalveTimeout(ctx)
			return result, result.Err
		})
	r.resultBytes, result.Err = reservedBytes, err
	return result
}

// readAtomicAlone gives the first group the budget of the largest result, which fits any one account's.
func (r *resultSource) readAtomicAlone() []client.ReadResult {
	ctx := r.exchange.startTimeout()
	defer r.maybeHalveTimeout(ctx)
	if err := r.server.waitForLargestResult(ctx, r.exchange); err != nil {
		return slices.Repeat([]client.ReadResult{{Err: err}}, r.groupCount)
	}
	r.resultBytes, r.exchange.resultShare = record.MaxPageBytes, r.server.newResultShare()
	var usedBytes atomic.Int64
	results := r.server.Client.ReadAtomicWithin(ctx, r.reads[:r.groupCount], func(sizeBytes int) bool {
		return usedBytes.Add(int64(sizeBytes)) <= record.MaxPageBytes
	})
	for index := range results {
		if isDropped(results[index]) {
			results[index].Err = record.Errorf(record.CodeTooLarge, "interleaved atomic reads of several accounts "+
				"return more than %d bytes: list each account's reads consecutively", record.MaxPageBytes)
		}
	}
	return results
}

func (r *resultSource) release() {
	r.server.readAheadBudget.Release(r.readAheadBytes.Swap(0))
	r.server.releaseResult(r.resultBytes)
	r.results, r.resultBytes, r.exchange.resultShare = nil, 0, nil
}
