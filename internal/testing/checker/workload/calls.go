package workload

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/testing/checker/history"
)

const collection = "qshard.check"

var keyNames = [history.KeyCount]string{"k0", "k1", "k2", "k3"}

// BasicStore is what every route can do.
type BasicStore interface {
	Write(ctx context.Context, write client.Write) (client.Revision, error)
	List(ctx context.Context, account, collection string, options client.ListOptions) (client.Page, error)
}

// fullStore is what the Go client and the HTTP API can do.
type fullStore interface {
	BasicStore
	Get(ctx context.Context, account, collection, key string) (client.Record, error)
	GetAccountRevision(ctx context.Context, account string) (client.Revision, error)
	Export(ctx context.Context, account string) iter.Seq2[client.Record, error]
}

// clockOrigin anchors timestamps, so that a step of the wall clock cannot reorder a saved history.
var clockOrigin = time.Now()

func getTimestamp() time.Time { return clockOrigin.Round(0).Add(time.Since(clockOrigin)) }

// ParseRevision maps a malformed revision to zero, which the model rejects.
func ParseRevision(revision client.Revision) record.Position {
	position, _ := record.ParsePosition(string(revision))
	return position
}

func formatRevision(position record.Position) client.Revision {
	if position.IsZero() {
		return ""
	}
	return client.Revision(position.String())
}

// formatValue includes the names, so that a value under the wrong account or key is recognized.
func formatValue(account, key string, id history.WriteID) string {
	return fmt.Sprintf("%d %s %s", id, account, key)
}

func buildWrite(account string, operation *history.Operation) client.Write {
	write := client.Write{
		Account: account, ID: client.NewRequestID(),
		DeleteAccount: operation.DeleteAccount, IfAccountRevision: formatRevision(operation.IfAccountRevision),
	}
	for _, change := range operation.Changes {
		encoded := client.Operation{
			Collection: collection, Key: keyNames[change.Key],
			Delete: change.Delete, IfAbsent: change.IfAbsent, IfRevision: formatRevision(change.IfRevision),
		}
		if !change.Delete {
			encoded.Value = []byte(formatValue(account, encoded.Key, operation.ID))
		}
		write.Operations = append(write.Operations, encoded)
	}
	return write
}

// RecordAttempt times call and classifies its result.
func (r Route) RecordAttempt(ctx context.Context, call func(context.Context) (client.Revision, error)) history.Attempt {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	attempt := history.Attempt{Route: r.Name, Call: getTimestamp()}
	revision, err := call(ctx)
	attempt.Return = getTimestamp()
	if failure, ok := errors.AsType[*client.Error](err); ok {
		attempt.Code, attempt.OperationIndex = failure.Code, failure.OperationIndex
	} else if err != nil {
		attempt.Code = record.CodeOutcomeUnknown
	} else {
		attempt.Revision = ParseRevision(revision)
	}
	if err != nil && attempt.Code != record.CodeNotFound {
		attempt.Message = err.Error()
	}
	return attempt
}

func (r Route) sendWrite(ctx context.Context, write client.Write) history.Attempt {
	return r.RecordAttempt(ctx, func(ctx context.Context) (client.Revision, error) { return r.Store.Write(ctx, write) })
}

// sendRead sends a list instead if the route supports nothing else.
func (r Route) sendRead(ctx context.Context, account string, kind history.Kind, key int) history.Operation {
	store, isFull := r.Store.(fullStore)
	if !isFull {
		kind = history.KindList
	}
	var records []client.Record
	attempt := r.RecordAttempt(ctx, func(ctx context.Context) (client.Revision, error) {
		switch kind {
		case history.KindAccountRevision:
			return store.GetAccountRevision(ctx, account)
		case history.KindGet:
			found, err := store.Get(ctx, account, collection, keyNames[key])
			records = append(records, found)
			return "", err
		case history.KindExport:
			for found, err := range store.Export(ctx, account) {
				if err != nil {
					return "", err
				}
				records = append(records, found)
			}
			return "", nil
		default:
			page, err := r.Store.List(ctx, account, collection, client.ListOptions{Limit: record.DefaultPageLimit})
			records = page.Records
			return "", err
		}
	})
	operation := history.Operation{Kind: kind, Key: key, Attempts: []history.Attempt{attempt}}
	if attempt.Code == record.CodeOK {
		operation.Cells = parseCells(account, records)
	}
	return operation
}

// parseCells reports an unknown, repeated or unordered key as a foreign value.
func parseCells(account string, records []client.Record) (cells [history.KeyCount]history.Cell) {
	previousKey := -1
	for _, found := range records {
		key := slices.Index(keyNames[:], found.Key)
		number, _, _ := strings.Cut(string(found.Value), " ")
		id, err := strconv.ParseInt(number, 10, 32)
		if key <= previousKey || err != nil || id < 1 ||
			string(found.Value) != formatValue(account, found.Key, history.WriteID(id)) {
			cells[max(key, 0)].Writer = history.ForeignValue
			break
		}
		cells[key], previousKey = history.Cell{Writer: history.WriteID(id),
			Revision: ParseRevision(found.Revision)}, key
	}
	return cells
}

// AppendFinalReads reads the account's records and revision, and adds both reads to its history.
func AppendFinalReads(
	ctx context.Context, cluster *client.Client, account *history.Account, timeout time.Duration,
) error {
	// The reads follow the whole history, even if it was recorded by another machine's clock.
	var skew time.Duration
	now := getTimestamp()
	for _, operation := range account.Operations {
		for _, attempt := range operation.Attempts {
			skew = max(skew, attempt.Return.Sub(now)+1)
		}
	}
	for _, kind := range []history.Kind{history.KindList, history.KindAccountRevision} {
		operation := Route{"audit", cluster, timeout}.sendRead(ctx, account.Name, kind, 0)
		attempt := &operation.Attempts[0]
		if attempt.Code != record.CodeOK && attempt.Code != record.CodeNotFound {
			return fmt.Errorf("read account %s of shard %d: %s", account.Name, account.Shard, attempt.Message)
		}
		attempt.Call, attempt.Return = attempt.Call.Add(skew), attempt.Return.Add(skew)
		account.Operations = append(account.Operations, operation)
	}
	return nil
}
