// Package computed checks adds, appends, checks, conditions on existence, atomic and waiting reads and expiry from
// the outside.
//
// Several clients share each account. Every batch also appends its own number to the account's log, so the final
// export lists the applied batches in commit order. The check replays them in a model, and needs no search.
package computed

import (
	"strconv"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

const (
	logCollection   = "log"
	stateCollection = "state"
	logPrefix       = "call/"
	maxStock        = 5
)

// FlagAction is what a batch does with the record "flag".
type FlagAction uint8

// The actions.
const (
	FlagCheckExists FlagAction = iota
	FlagCheckAbsent
	FlagPut
	FlagDeleteIfExists
	flagActionCount
)

// The indexes of a batch's operations.
const (
	appendIndex = iota
	totalIndex
	stockIndex
	flagIndex
)

// Batch is one request. Its number is its index in Account.Batches.
type Batch struct {
	// StockDelta must leave the counter "stock" between 0 and maxStock.
	StockDelta      int64
	Flag            FlagAction
	IfAccountExists bool
	Attempts        []Attempt
}

// Attempt has the results of a success too.
type Attempt struct {
	history.Attempt
	Results []client.OperationResult
}

// Account is what the clients of one account sent and received.
type Account struct {
	Name    string
	Shard   int
	Batches []*Batch
	Reads   []Read
	// Expiry is from another account of the shard, since an expiry changes the revision.
	Expiry ExpiryHistory
}

func (b *Batch) buildWrite(account string, number int, id client.RequestID) client.Write {
	return client.Write{Account: account, ID: id, IfAccountExists: b.IfAccountExists, Operations: []client.Operation{
		appendIndex: {Collection: logCollection, Key: logPrefix, Append: true, Value: []byte(strconv.Itoa(number))},
		totalIndex:  {Collection: stateCollection, Key: "total", Add: &client.Addition{Delta: 1}},
		stockIndex: {Collection: stateCollection, Key: "stock", Add: &client.Addition{
			Delta: b.StockDelta, Min: new(int64(0)), Max: new(int64(maxStock)),
		}},
		flagIndex: {
			Collection: stateCollection, Key: "flag", Check: b.Flag <= FlagCheckAbsent,
			Delete: b.Flag == FlagDeleteIfExists, IfAbsent: b.Flag == FlagCheckAbsent,
			IfExists: b.Flag == FlagCheckExists || b.Flag == FlagDeleteIfExists,
		},
	}}
}

// state is the model of an account.
type state struct {
	total, stock int64
	hasFlag      bool
}

// applyBatch returns the next state, or the index of the first operation that fails.
func (s state) applyBatch(b *Batch) (next state, failedIndex int, isApplied bool) {
	next = state{s.total + 1, s.stock + b.StockDelta, b.Flag == FlagPut || b.Flag == FlagCheckExists}
	switch {
	case b.IfAccountExists && s.total == 0:
		return s, record.NoOperation, false
	case next.stock < 0 || next.stock > maxStock:
		return s, stockIndex, false
	case b.Flag != FlagPut && s.hasFlag == (b.Flag == FlagCheckAbsent):
		return s, flagIndex, false
	}
	return next, 0, true
}

func (s state) listRecords() map[string]string {
	records := map[string]string{}
	if s.total > 0 {
		records["total"], records["stock"] = strconv.FormatInt(s.total, 10), strconv.FormatInt(s.stock, 10)
	}
	if s.hasFlag {
		records["flag"] = ""
	}
	return records
}
