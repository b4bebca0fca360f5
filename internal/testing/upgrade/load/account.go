package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
)

const (
	// scratchPeriod is the number of rounds between two that also list, roll back and delete.
	scratchPeriod = 200
	// clockMargin keeps the time of a rollback apart from the commit times around it.
	clockMargin  = 300 * time.Millisecond
	auditTimeout = 2 * time.Minute
)

// account has one writer. Its write N adds record N of "log", and replaces the one record of "state".
type account struct {
	cluster       *client.Client
	name          string
	scratchOffset int
	revisions     []client.Revision
	streamedCount atomic.Int64
	longestRound  time.Duration
}

func formatKey(index int) string { return fmt.Sprintf("%08d", index) }

func (a *account) formatValue(index int) string {
	return strings.Repeat(fmt.Sprint(a.name, "/", index, " "), 1+index%40)
}

// runRound makes a write whose conditions fail if it applies twice or its predecessor is lost. It then
// reads the newest record and an old one.
func (a *account) runRound() error {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	index, startTime := len(a.revisions), time.Now()
	write := client.Write{Account: a.name, Operations: []client.Operation{
		{Collection: "log", Key: formatKey(index), Value: []byte(a.formatValue(index)), IfAbsent: true},
		{Collection: "state", Key: "last", Value: []byte(a.formatValue(index))},
	}}
	if index > 0 {
		write.IfAccountRevision = a.revisions[index-1]
	}
	revision, err := a.cluster.Write(ctx, write)
	if err != nil {
		return fmt.Errorf("write %d: %w", index, err)
	}
	a.revisions = append(a.revisions, revision)
	newest, newestErr := a.cluster.Get(ctx, a.name, "state", "last")
	older, olderErr := a.cluster.Get(ctx, a.name, "log", formatKey(index/2))
	a.longestRound = max(a.longestRound, time.Since(startTime))
	if index%scratchPeriod == a.scratchOffset {
		err = errors.Join(a.checkNewestPage(ctx), a.cycleScratchAccount(ctx))
	}
	return errors.Join(err, newestErr, olderErr, a.checkRecord(newest, index), a.checkRecord(older, index/2))
}

func (a *account) checkRecord(found client.Record, index int) error {
	if string(found.Value) != a.formatValue(index) || found.Revision != a.revisions[index] {
		return fmt.Errorf("read %.40q at %s, expected write %d at %s",
			found.Value, found.Revision, index, a.revisions[index])
	}
	return nil
}

// checkNewestPage lists the newest records, which come from memory and from tables of either format.
func (a *account) checkNewestPage(ctx context.Context) error {
	page, err := a.cluster.List(ctx, a.name, "log", client.ListOptions{Limit: scratchPeriod, Reverse: true})
	if err == nil && len(page.Records) != min(len(a.revisions), scratchPeriod) {
		err = fmt.Errorf("a list has %d records after %d writes", len(page.Records), len(a.revisions))
	}
	for offset, found := range page.Records {
		err = cmp.Or(err, a.checkRecord(found, len(a.revisions)-1-offset))
	}
	return err
}

// cycleScratchAccount creates an account, rolls back a second write to it, and deletes it. The first
// write fails if the previous deletion was undone.
func (a *account) cycleScratchAccount(ctx context.Context) error {
	name := a.name + "-scratch"
	operations := []client.Operation{{Collection: "log", Key: "1", Value: []byte(name), IfAbsent: true}}
	_, firstErr := a.cluster.Write(ctx, client.Write{Account: name, Operations: operations})
	time.Sleep(clockMargin)
	between := time.Now()
	time.Sleep(clockMargin)
	_, secondErr := a.cluster.Put(ctx, name, "log", "1", nil)
	_, rollbackErr := a.cluster.RollBackAccount(ctx, name, client.RollbackOptions{At: between})
	restored, readErr := a.cluster.Get(ctx, name, "log", "1")
	if readErr == nil && string(restored.Value) != name {
		readErr = fmt.Errorf("a rollback left %q", restored.Value)
	}
	_, deleteErr := a.cluster.DeleteAccount(ctx, name)
	return errors.Join(firstErr, secondErr, rollbackErr, readErr, deleteErr)
}

// auditRecords requires exactly the acknowledged writes, in an export and in the change stream.
func (a *account) auditRecords() error {
	ctx, cancel := context.WithTimeout(context.Background(), auditTimeout)
	defer cancel()
	writeCount, recordCount := len(a.revisions), 0
	for found, err := range a.cluster.Export(ctx, a.name) {
		err = errors.Join(err, a.checkRecord(found, min(recordCount, writeCount-1)))
		if err != nil {
			return fmt.Errorf("export: %w", err)
		}
		recordCount++
	}
	for int(a.streamedCount.Load()) < writeCount && ctx.Err() == nil {
		time.Sleep(roundInterval)
	}
	if streamedCount := int(a.streamedCount.Load()); recordCount != writeCount+1 || streamedCount != writeCount {
		return fmt.Errorf("%d writes left %d records and %d changes", writeCount, recordCount, streamedCount)
	}
	return nil
}
