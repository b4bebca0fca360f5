// Package exporter writes accounts as JSON Lines. It reads many at once, in bounded memory, and
// writes each whole and in the given order.
package exporter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/jsonl"
)

const (
	// maxReadAheadBytes bounds the lines that wait for their turn, and maxAccountReadAheadBytes those
	// of one account. An account that does not fit is read again in its turn, straight to the output.
	maxReadAheadBytes        = 256 << 20
	maxAccountReadAheadBytes = 32 << 20
	// firstWindowSize accounts are read at once until their sizes show that more fit.
	firstWindowSize = 32
)

var errReadAheadFull = errors.New("the read-ahead buffer is full")

// Exporter runs one export.
type Exporter struct {
	// SavesCluster omits the expired records whose deletes a shard refuses, instead of failing.
	SavesCluster bool

	Client *client.Client
	// At is the time of the state to export, or zero for each account's current state.
	At time.Time
	// Timeout bounds the wait for each page.
	Timeout time.Duration
	// Concurrency is the most accounts that ExportAccounts reads at once.
	Concurrency int
	// OnAbsent, unless nil, is told of each account that ExportAccounts does not find.
	OnAbsent func(account string)
	// OnCorrupt, unless nil, is told of each account with a damaged object, and ExportAccounts continues after it.
	OnCorrupt func(account string, err error)

	accountCount, readAheadBytes atomic.Int64
}

// GetAccountCount returns the number of accounts that ExportAccounts has written so far.
func (e *Exporter) GetAccountCount() int64 { return e.accountCount.Load() }

// ExportAccount writes one account, with one call of Write for each line.
func (e *Exporter) ExportAccount(ctx context.Context, account string, output io.Writer) error {
	openContext, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	snapshot, err := e.openSnapshot(openContext, account)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var line []byte
	for stored, err := range client.WithElementTimeout(ctx, e.Timeout, snapshot.Records) {
		if err == nil {
			line = jsonl.AppendRecord(line[:0], account, stored)
			_, err = output.Write(line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readAhead is an account that is read before its turn.
type readAhead struct {
	exporter *Exporter
	account  string
	// lines and err are valid once finished is closed.
	lines    bytes.Buffer
	err      error
	finished chan struct{}
}

// Write implements io.Writer.
func (r *readAhead) Write(line []byte) (int, error) {
	if r.lines.Len() >= maxAccountReadAheadBytes || r.exporter.readAheadBytes.Load() >= maxReadAheadBytes {
		return 0, errReadAheadFull
	}
	r.exporter.readAheadBytes.Add(int64(len(line)))
	return r.lines.Write(line)
}

func (r *readAhead) run(ctx context.Context) {
	defer close(r.finished)
	r.err = r.exporter.ExportAccount(ctx, r.account, r)
	if r.err != nil {
		r.discardLines()
	}
}

func (r *readAhead) discardLines() {
	r.exporter.readAheadBytes.Add(-int64(r.lines.Len()))
	r.lines = bytes.Buffer{}
}

// ExportAccounts writes the accounts that exist, and stops at the first that fails. After an error of accounts, it
// still writes those that came before.
func (e *Exporter) ExportAccounts(ctx context.Context, accounts iter.Seq2[string, error], output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	var window []*readAhead
	windowSize := min(firstWindowSize, e.Concurrency)
	var listErr error
	for account, err := range accounts {
		if err != nil {
			listErr = fmt.Errorf("list the accounts: %w", err)
			break
		}
		next := &readAhead{exporter: e, account: account, finished: make(chan struct{})}
		readers.Go(func() { next.run(ctx) })
		for window = append(window, next); len(window) >= windowSize; window = window[1:] {
			if err := e.writeInTurn(ctx, window[0], output); err != nil {
				return err
			}
			if errors.Is(window[0].err, errReadAheadFull) || e.readAheadBytes.Load() > maxReadAheadBytes/2 {
				windowSize = max(windowSize/2, 1)
			} else {
				windowSize = min(windowSize+firstWindowSize/4, e.Concurrency)
			}
		}
	}
	for _, next := range window {
		if err := e.writeInTurn(ctx, next, output); err != nil {
			return err
		}
	}
	return listErr
}

func (e *Exporter) writeInTurn(ctx context.Context, next *readAhead, output io.Writer) error {
	<-next.finished
	defer next.discardLines()
	err := next.err
	if err == nil {
		_, err = output.Write(next.lines.Bytes())
	} else if errors.Is(err, errReadAheadFull) || errors.Is(err, client.ErrUnavailable) {
		err = e.ExportAccount(ctx, next.account, output)
	}
	switch {
	case err == nil:
		e.accountCount.Add(1)
	case errors.Is(err, client.ErrDataCorrupt) && e.OnCorrupt != nil:
		e.OnCorrupt(next.account, err)
	case !errors.Is(err, client.ErrNotFound):
		return fmt.Errorf("account %q is incomplete, and the later ones are missing: %w", next.account, err)
	case e.OnAbsent != nil:
		e.OnAbsent(next.account)
	}
	return nil
}

func (e *Exporter) openSnapshot(ctx context.Context, account string) (*client.Snapshot, error) {
	if e.SavesCluster && e.At.IsZero() {
		return client.Gateway{Client: e.Client}.OpenDamagedSnapshot(ctx, account)
	}
	return e.Client.OpenSnapshot(ctx, account, e.At)
}
