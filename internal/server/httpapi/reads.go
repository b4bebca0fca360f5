package httpapi

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

const (
	maxReadCount = 1000
	// maxReadsBodyBytes fits maxReadCount reads with the longest names.
	maxReadsBodyBytes = 6 << 20
	// maxReadAheadBytes is what one request may take of the read-ahead budget.
	maxReadAheadBytes = 4 << 20
)

// readsBody is the body of POST /v1/reads.
type readsBody struct {
	Reads *readList `json:"reads"`
}

// readList has the valid reads, and the error of each invalid one by its index in the request.
type readList struct {
	reads    []client.Read
	refusals map[int]error
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (list *readList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	list.refusals = map[int]error{}
	return decodeArray(decoder, "reads", maxReadCount, func(index int, body *jsonl.Read) error {
		if read, err := body.Convert(); err != nil {
			list.refusals[index] = err
		} else {
			list.reads = append(list.reads, read)
		}
		return nil
	})
}

func (s *server) readMany(x *exchange) error {
	x.isRead, x.mayNeedBucket = true, func([]byte) bool { return true }
	return s.consumeBody(x, maxReadsBodyBytes, func(text []byte) error {
		var body readsBody
		if err := decodeBody(text, &body); err != nil {
			return err
		}
		if body.Reads == nil {
			return newInvalidArgumentError("reads is missing")
		}
		source := resultSource{server: s, exchange: x, reads: body.Reads.reads}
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
// read-ahead budget can hold, which is nearly always all of them.
type resultSource struct {
	server   *server
	exchange *exchange
	// reads are those whose results have not been taken, and results are those of the first of them.
	reads   []client.Read
	results []client.ReadResult
	// takenCount results of the last batch were of use. Its other reads were wasted, so the next is sized by it.
	takenCount int
	// results holds these shares of the read-ahead budget and of the result budget.
	readAheadBytes atomic.Int64
	resultBytes    int64
}

func (r *resultSource) takeResult() client.ReadResult {
	if len(r.results) == 0 || errors.Is(r.results[0].Err, client.ErrNotReserved) {
		r.release()
		batch := r.reads[:min(len(r.reads), cmp.Or(2*r.takenCount, maxReadCount))]
		r.results, r.takenCount = r.server.Client.ReadManyWithin(r.exchange.startTimeout(), batch, r.reserve), 0
		if errors.Is(r.results[0].Err, client.ErrNotReserved) {
			r.results[0] = r.readAlone()
		}
	}
	result := r.results[0]
	r.reads, r.results, r.takenCount = r.reads[1:], r.results[1:], r.takenCount+1
	return result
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
	result, reservedBytes, err := readWithinBudget(r.server, r.exchange,
		func(ctx context.Context) (client.ReadResult, int, error) {
			result := r.server.Client.ReadMany(ctx, r.reads[:1])[0]
			return result, len(result.Record.Value) + measurePage(&result.Page), result.Err
		})
	r.resultBytes, result.Err = reservedBytes, err
	return result
}

func (r *resultSource) release() {
	r.server.readAheadBudget.Release(r.readAheadBytes.Swap(0))
	r.server.releaseResult(r.resultBytes)
	r.results, r.resultBytes = nil, 0
}
