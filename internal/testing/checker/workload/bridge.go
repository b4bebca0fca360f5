package workload

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/testcluster"
)

// bridgeGracePeriod lets the other client report a timeout itself, so that its error code is checked.
const bridgeGracePeriod = 2 * time.Second

// bridge makes calls through a child process, which reads a bridgeRequest from each line of its input and writes
// a bridgeReply for each, in any order. Values are UTF-8 text. It exits at the end of its input.
type bridge struct {
	command *exec.Cmd
	lastID  atomic.Uint64
	// replies maps a request's ID to a chan bridgeReply.
	replies sync.Map
	// outputErr receives the error that ended the output.
	outputErr chan error

	inputMutex sync.Mutex
	input      io.WriteCloser
}

type bridgeRequest struct {
	ID                uint64            `json:"id"`
	TimeoutMs         float64           `json:"timeout_ms"`
	Call              string            `json:"call"`
	Account           string            `json:"account"`
	Collection        string            `json:"collection,omitempty"`
	Key               string            `json:"key,omitempty"`
	Limit             int               `json:"limit,omitempty"`
	RequestID         string            `json:"request_id,omitempty"`
	DeleteAccount     bool              `json:"delete_account,omitempty"`
	IfAccountRevision client.Revision   `json:"if_account_revision,omitempty"`
	Operations        []bridgeOperation `json:"operations,omitempty"`
	IfAccountExists   bool              `json:"if_account_exists,omitempty"`
	Reads             []bridgeRead      `json:"reads,omitempty"`
	After             client.Revision   `json:"after,omitempty"`
	WaitMs            int64             `json:"wait_ms,omitempty"`
}

type bridgeRead struct {
	Account    string `json:"account"`
	Collection string `json:"collection"`
	Key        string `json:"key,omitempty"`
	Limit      int    `json:"limit,omitempty"`
	Reverse    bool   `json:"reverse,omitempty"`
}

type bridgeOperation struct {
	Collection  string          `json:"collection"`
	Key         string          `json:"key"`
	Value       string          `json:"value,omitempty"`
	Delete      bool            `json:"delete,omitempty"`
	IfAbsent    bool            `json:"if_absent,omitempty"`
	IfRevision  client.Revision `json:"if_revision,omitempty"`
	IfExists    bool            `json:"if_exists,omitempty"`
	Append      bool            `json:"append,omitempty"`
	Check       bool            `json:"check,omitempty"`
	ExpiresInMs int64           `json:"expires_in_ms,omitempty"`
	Add         *int64          `json:"add,omitempty,string"`
	Min         *int64          `json:"min,omitempty,string"`
	Max         *int64          `json:"max,omitempty,string"`
}

type bridgeReply struct {
	ID       uint64
	Revision client.Revision
	Records  []struct {
		Collection, Key, Value string
		Revision               client.Revision
		ExpiresAt              time.Time
	}
	// Results are those of a write's operations, and Reads those of an atomic read, each with the account's revision.
	Results []struct {
		Sum int64 `json:"sum,string"`
		Key string
	}
	Reads []bridgeReply
	Error *struct {
		Code, Message  string
		OperationIndex *int `json:"operation_index"`
	}
}

func (r *bridgeReply) getRecords() (records []client.Record) {
	for _, found := range r.Records {
		records = append(records, client.Record{
			Collection: found.Collection, Key: found.Key, Revision: found.Revision, Value: []byte(found.Value),
			ExpiresAt: found.ExpiresAt,
		})
	}
	return records
}

// getError maps an unknown code to one that no valid request may get.
func (r *bridgeReply) getError() error {
	if r.Error == nil {
		return nil
	}
	failure := record.Errorf(record.CodeInvalidArgument, "%s: %s", r.Error.Code, r.Error.Message)
	for code := record.CodeOK + 1; code < record.CodeCount; code++ {
		if code.String() == r.Error.Code {
			failure.Code = code
		}
	}
	if r.Error.OperationIndex != nil {
		failure.OperationIndex = *r.Error.OperationIndex
	}
	return failure
}

func startBridge(command *exec.Cmd) (*bridge, error) {
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		return nil, fmt.Errorf("start the bridge: %w", err)
	}
	b := &bridge{command: command, input: input, outputErr: make(chan error, 1)}
	go func() { b.outputErr <- b.deliverReplies(output) }()
	return b, nil
}

func (b *bridge) deliverReplies(output io.ReadCloser) error {
	defer output.Close()
	for decoder := json.NewDecoder(output); decoder.More(); {
		var reply bridgeReply
		if err := decoder.Decode(&reply); err != nil {
			return err
		}
		if waiter, isWaiting := b.replies.LoadAndDelete(reply.ID); isWaiting {
			waiter.(chan bridgeReply) <- reply
		}
	}
	return nil
}

func (b *bridge) Close() error {
	timer := time.AfterFunc(testcluster.RecoveryTimeout, func() { _ = b.command.Process.Kill() }) // Wait reports it.
	defer timer.Stop()
	if err := errors.Join(b.input.Close(), <-b.outputErr, b.command.Wait()); err != nil {
		return fmt.Errorf("the bridge: %w", err)
	}
	return nil
}

// call requires that ctx has a deadline.
func (b *bridge) call(ctx context.Context, request bridgeRequest) (bridgeReply, error) {
	deadline, _ := ctx.Deadline()
	timeout, waiter := max(time.Until(deadline), time.Microsecond), make(chan bridgeReply, 1)
	request.ID, request.TimeoutMs = b.lastID.Add(1), 1000*timeout.Seconds()
	b.replies.Store(request.ID, waiter)
	defer b.replies.Delete(request.ID)
	b.inputMutex.Lock()
	err := json.NewEncoder(b.input).Encode(request)
	b.inputMutex.Unlock()
	if err != nil {
		return bridgeReply{}, err
	}
	select {
	case reply := <-waiter:
		return reply, reply.getError()
	case <-time.After(timeout + bridgeGracePeriod):
		return bridgeReply{}, errors.New("the bridge did not reply")
	}
}

func (b *bridge) Write(ctx context.Context, write client.Write) (client.Revision, error) {
	result, err := b.Apply(ctx, write)
	return result.Revision, err
}

func (b *bridge) Apply(ctx context.Context, write client.Write) (client.WriteResult, error) {
	request := bridgeRequest{
		Call: "write", Account: write.Account, RequestID: write.ID.String(), IfAccountExists: write.IfAccountExists,
		DeleteAccount: write.DeleteAccount, IfAccountRevision: write.IfAccountRevision,
	}
	for _, o := range write.Operations {
		operation := bridgeOperation{
			Collection: o.Collection, Key: o.Key, Value: string(o.Value), Delete: o.Delete, Append: o.Append,
			Check: o.Check, IfAbsent: o.IfAbsent, IfExists: o.IfExists, IfRevision: o.IfRevision,
			ExpiresInMs: o.ExpiresIn.Milliseconds(),
		}
		if o.Add != nil {
			operation.Add, operation.Min, operation.Max = &o.Add.Delta, o.Add.Min, o.Add.Max
		}
		request.Operations = append(request.Operations, operation)
	}
	reply, err := b.call(ctx, request)
	result := client.WriteResult{Revision: reply.Revision}
	for _, element := range reply.Results {
		result.Results = append(result.Results, client.OperationResult(element))
	}
	return result, err
}

// ReadAtomic supports only the Limit and Reverse of a list.
func (b *bridge) ReadAtomic(ctx context.Context, reads []client.Read) []client.ReadResult {
	request := bridgeRequest{Call: "read_atomic"}
	for _, r := range reads {
		request.Reads = append(request.Reads, bridgeRead{r.Account, r.Collection, r.Key, r.Limit, r.Reverse})
	}
	reply, err := b.call(ctx, request)
	results := slices.Repeat([]client.ReadResult{{Err: cmp.Or(err, errors.New("the bridge has omitted a result"))}},
		len(reads))
	for index, read := range reply.Reads[:min(len(reply.Reads), len(reads))] {
		results[index] = client.ReadResult{
			Record: append(read.getRecords(), client.Record{})[0], Page: client.Page{Records: read.getRecords()},
			Err: read.getError(), AccountRevision: read.Revision,
		}
	}
	return results
}

func (b *bridge) WaitForAccount(
	ctx context.Context, account string, after client.Revision, maxWait time.Duration,
) (client.Revision, error) {
	reply, err := b.call(ctx,
		bridgeRequest{Call: "wait", Account: account, After: after, WaitMs: maxWait.Milliseconds()})
	return reply.Revision, err
}

// List supports only options.Limit.
func (b *bridge) List(
	ctx context.Context, account, collection string, options client.ListOptions,
) (client.Page, error) {
	reply, err := b.call(ctx, bridgeRequest{
		Call: "list", Account: account, Collection: collection, Limit: options.Limit,
	})
	return client.Page{Records: reply.getRecords()}, err
}

func (b *bridge) Get(ctx context.Context, account, collection, key string) (client.Record, error) {
	reply, err := b.call(ctx, bridgeRequest{Call: "get", Account: account, Collection: collection, Key: key})
	// A success without a record gives the zero one, which the check rejects.
	return append(reply.getRecords(), client.Record{})[0], err
}

func (b *bridge) GetAccountRevision(ctx context.Context, account string) (client.Revision, error) {
	reply, err := b.call(ctx, bridgeRequest{Call: "account_revision", Account: account})
	return reply.Revision, err
}

func (b *bridge) Export(ctx context.Context, account string) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		reply, err := b.call(ctx, bridgeRequest{Call: "export", Account: account})
		if err != nil {
			yield(client.Record{}, err)
			return
		}
		for _, found := range reply.getRecords() {
			if !yield(found, nil) {
				return
			}
		}
	}
}
