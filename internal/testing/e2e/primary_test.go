package e2e

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/record"
)

// probe is one use of a method of the client. Its account has the record c/k with the value "old" at the time past,
// and "new" since. Its group has the account's name.
type probe struct {
	*client.Client
	ctx     context.Context
	account string
	past    time.Time
}

var errFirstPage = errors.New("the consumer has its first page")

func dropResult[Result any](_ Result, err error) error { return err }

func checkValue(found client.Record, err error) error {
	if err == nil && string(found.Value) != "new" {
		return fmt.Errorf("the value is %q, expected the present one", found.Value)
	}
	return err
}

func checkResults(results []client.ReadResult) error {
	return checkValue(results[0].Record, results[0].Err)
}

// takeFirst returns the error of an iteration's first element, which must exist.
func takeFirst[Element any](elements iter.Seq2[Element, error]) error {
	for _, err := range elements {
		return err
	}
	return errors.New("the iteration is empty")
}

func waitForCallback[Result any](start func(done func(Result, error))) error {
	errs := make(chan error, 1)
	start(func(_ Result, err error) { errs <- err })
	return <-errs
}

func (p probe) newWrite() client.Write {
	return client.Write{Account: p.account, Operations: []client.Operation{{Collection: "c", Key: "other"}}}
}

func (p probe) newReads() []client.Read {
	return []client.Read{{Account: p.account, Collection: "c", Key: "k"}}
}

func (p probe) newChangeOptions() client.ChangeOptions {
	return client.ChangeOptions{Since: p.past, AccountPrefix: p.account}
}

func (p probe) newGroupOptions() client.GroupOptions {
	return client.GroupOptions{Since: p.past, AccountPrefix: p.account, PartitionCount: 1, LeaseDuration: time.Second}
}

func (p probe) checkRollback(result client.RollbackResult, err error) error {
	if err == nil && result.Restored.Count != 1 {
		return fmt.Errorf("the result is %+v, expected one restored record", result)
	}
	return err
}

// checkErasure asks about a revision that no cluster has reached, for which only a primary has these answers.
func (p probe) checkErasure(ask func(client.Revision) error) error {
	if err := ask("ffffffff7fffffffffffffff"); !errors.Is(err, client.ErrNotFound) {
		return err
	}
	return errors.New("a cluster has denied that the revision is from its time as the primary")
}

// probes has each method of the client that reads or writes an application's data.
var probes = map[string]func(probe) error{
	"Get": func(p probe) error { return checkValue(p.Get(p.ctx, p.account, "c", "k")) },
	"GetIfChanged": func(p probe) error {
		found, _, err := p.GetIfChanged(p.ctx, p.account, "c", "k", "000000010000000100000000")
		return checkValue(found, err)
	},
	"GetAsync": func(p probe) error {
		return waitForCallback(func(done func(client.Record, error)) {
			p.GetAsync(p.account, "c", "k", time.Now().Add(clustertest.Timeout), done)
		})
	},
	"GetAccountRevision": func(p probe) error { return dropResult(p.GetAccountRevision(p.ctx, p.account)) },
	"WaitForAccount":     func(p probe) error { return dropResult(p.WaitForAccount(p.ctx, p.account, "", time.Hour)) },
	"List": func(p probe) error {
		return dropResult(p.List(p.ctx, p.account, "c", client.ListOptions{}))
	},
	"ListAsync": func(p probe) error {
		return waitForCallback(func(done func(client.Page, error)) {
			p.ListAsync(p.account, "c", client.ListOptions{}, time.Now().Add(clustertest.Timeout), done)
		})
	},
	"Records": func(p probe) error {
		return takeFirst(p.Records(p.ctx, p.account, "c", client.ListOptions{}))
	},
	"Collections":      func(p probe) error { return takeFirst(p.Collections(p.ctx, p.account)) },
	"ReadMany":         func(p probe) error { return checkResults(p.ReadMany(p.ctx, p.newReads())) },
	"ReadManyWithin":   func(p probe) error { return checkResults(p.ReadManyWithin(p.ctx, p.newReads(), nil)) },
	"ReadAtomic":       func(p probe) error { return checkResults(p.ReadAtomic(p.ctx, p.newReads())) },
	"ReadAtomicWithin": func(p probe) error { return checkResults(p.ReadAtomicWithin(p.ctx, p.newReads(), nil)) },
	"Accounts":         func(p probe) error { return takeFirst(p.Accounts(p.ctx)) },
	"ListAccounts": func(p probe) error {
		page, err := p.ListAccounts(p.ctx, 1000, "")
		isOwn := func(account client.Account) bool { return account.Name == p.account }
		if err == nil && !slices.ContainsFunc(page.Accounts, isOwn) {
			return fmt.Errorf("the list of %d accounts lacks %s", len(page.Accounts), p.account)
		}
		return err
	},

	"Put":           func(p probe) error { return dropResult(p.Put(p.ctx, p.account, "c", "other", nil)) },
	"Delete":        func(p probe) error { return dropResult(p.Delete(p.ctx, p.account, "c", "other")) },
	"DeleteAccount": func(p probe) error { return dropResult(p.DeleteAccount(p.ctx, p.account)) },
	"Add":           func(p probe) error { return dropResult(p.Add(p.ctx, p.account, "c", "count", 1)) },
	"Append":        func(p probe) error { return dropResult(p.Append(p.ctx, p.account, "c", "", nil)) },
	"Write":         func(p probe) error { return dropResult(p.Write(p.ctx, p.newWrite())) },
	"Apply":         func(p probe) error { return dropResult(p.Apply(p.ctx, p.newWrite())) },
	"WriteAsync": func(p probe) error {
		return waitForCallback(func(done func(client.Revision, error)) {
			p.WriteAsync(p.newWrite(), time.Now().Add(clustertest.Timeout), done)
		})
	},
	"ApplyAsync": func(p probe) error {
		return waitForCallback(func(done func(client.WriteResult, error)) {
			p.ApplyAsync(p.newWrite(), time.Now().Add(clustertest.Timeout), done)
		})
	},
	"NewLossTracker": func(p probe) error {
		tracker := p.NewLossTracker()
		return errors.Join(dropResult(tracker.Write(p.ctx, p.newWrite())), tracker.CheckLosses(p.ctx))
	},

	"Export":        func(p probe) error { return takeFirst(p.Export(p.ctx, p.account)) },
	"CheckPastTime": func(p probe) error { return p.CheckPastTime(p.ctx, p.past) },
	"OpenSnapshot": func(p probe) error {
		snapshot, err := p.OpenSnapshot(p.ctx, p.account, p.past)
		if err != nil {
			return err
		}
		for found, err := range snapshot.Records(p.ctx) {
			if err != nil || string(found.Value) != "old" {
				return errors.Join(err, fmt.Errorf("the past value is %q", found.Value))
			}
		}
		return nil
	},
	"RollBackAccount": func(p probe) error {
		return p.checkRollback(p.RollBackAccount(p.ctx, p.account, client.RollbackOptions{At: p.past, DryRun: true}))
	},
	"BeginRollback": func(p probe) error {
		rollback, err := p.BeginRollback(p.ctx, client.RollbackOptions{At: p.past, DryRun: true})
		if err != nil {
			return err
		}
		return errors.Join(takeFirst(rollback.ChangedAccounts(p.ctx)),
			p.checkRollback(rollback.Apply(p.ctx, p.account)))
	},
	"BeginBackfill": func(p probe) error {
		backfill, err := p.BeginBackfill(p.ctx, client.BackfillOptions{Since: p.past})
		if err != nil {
			return err
		}
		write := p.newWrite()
		write.Operations = append(write.Operations, client.Operation{Collection: "c", Key: "k"})
		result, err := backfill.Write(p.ctx, write)
		if err == nil && !slices.Equal(result.KeptIndexes, []int{1}) {
			return fmt.Errorf("the result is %+v, expected to keep only the changed record", result)
		}
		return err
	},
	"IsErased": func(p probe) error {
		return p.checkErasure(func(r client.Revision) error { return dropResult(p.IsErased(p.ctx, p.account, r)) })
	},
	"GetErasure": func(p probe) error {
		return p.checkErasure(func(r client.Revision) error { return dropResult(p.GetErasure(p.ctx, p.account, r)) })
	},

	"ReadChanges": func(p probe) error { return dropResult(p.ReadChanges(p.ctx, p.newChangeOptions())) },
	"ReadChangesWithin": func(p probe) error {
		return dropResult(p.ReadChangesWithin(p.ctx, p.newChangeOptions(), 1))
	},
	"FollowChanges": func(p probe) error { return takeFirst(p.FollowChanges(p.ctx, p.newChangeOptions())) },
	"CatchUpChanges": func(p probe) (lastErr error) {
		for _, lastErr = range p.CatchUpChanges(p.ctx, p.newChangeOptions(), clustertest.Timeout) {
			continue
		}
		return lastErr
	},
	"PollGroup":    func(p probe) error { return dropResult(p.PollGroup(p.ctx, p.account, p.newGroupOptions())) },
	"DeleteGroup":  func(p probe) error { return p.DeleteGroup(p.ctx, p.account) },
	"GetGroup":     func(p probe) error { return expectNotFound(dropResult(p.GetGroup(p.ctx, p.account))) },
	"RestartGroup": func(p probe) error { return expectNotFound(p.RestartGroup(p.ctx, p.account)) },
	"CommitGroup": func(p probe) error {
		page, err := p.PollGroup(p.ctx, p.account, p.newGroupOptions())
		if err == nil {
			err = p.CommitGroup(p.ctx, p.account, page.Lease)
		}
		return err
	},
	"CatchUpGroup": func(p probe) error {
		return p.CatchUpGroup(p.ctx, p.account, p.newGroupOptions(), clustertest.Timeout,
			func(client.GroupPage) error { return nil })
	},
	"ConsumeGroup": func(p probe) error {
		err := p.ConsumeGroup(p.ctx, p.account, p.newGroupOptions(),
			func(client.GroupPage) error { return errFirstPage })
		if errors.Is(err, errFirstPage) {
			return nil
		}
		return err
	},
}

// endedBySwitchover has the errors that the manual allows for a probe which spans the switchover.
var endedBySwitchover = map[string][]error{
	"NewLossTracker": {client.ErrOutcomeUnknown}, "RollBackAccount": {client.ErrCursorExpired},
	"BeginRollback": {client.ErrCursorExpired}, "CatchUpChanges": {client.ErrCursorExpired},
	"PollGroup": {client.ErrCursorExpired}, "CatchUpGroup": {client.ErrCursorExpired},
	"ConsumeGroup": {client.ErrCursorExpired},
	"CommitGroup":  {client.ErrCursorExpired, client.ErrConditionFailed, client.ErrOutcomeUnknown},
}

// unprobedMethods describe the client itself, or are an operator's. The tests of package client cover the latter.
var unprobedMethods = []string{
	"Close", "Flush", "Receive", "GetClusterID", "GetRoutes", "FindOwner",
	"AcknowledgeLosses", "ChangeSettings", "DeclareDead", "Drain", "FinalizeUpgrade", "ForceDeclareDead",
	"GetPlacement", "GetSettings", "GetShards", "GetStatus", "GetTop", "Promote", "SwitchOver", "Undrain",
}

func TestEveryMethodOfTheClientHasAProbe(t *testing.T) {
	for method := range reflect.TypeFor[*client.Client]().Methods() {
		if probes[method.Name] == nil && !slices.Contains(unprobedMethods, method.Name) {
			t.Errorf("no probe calls %s across a switchover", method.Name)
		}
	}
}

// connectFirstTo returns a client with endpoints whose first connection has reached the cluster with clusterID.
func connectFirstTo(t *testing.T, endpoints []string, clusterID string) *client.Client {
	for {
		c := newClient(t, endpoints)
		requireSuccess(t, dropResult(c.GetRoutes(clustertest.NewContext(t))))
		if c.GetClusterID() == clusterID {
			return c
		}
		requireSuccess(t, c.Close())
	}
}

// Each probe has a client of its own, since any one call would lead a shared client to the primary.
func TestEveryCallReachesThePrimaryAcrossASwitchover(t *testing.T) {
	source, standby := startPair(t)
	sourceID, standbyID := source.getStatus().ClusterID, standby.getStatus().ClusterID
	endpoints := []string{source.Nodes[0].HTTPURL, standby.Nodes[0].HTTPURL}
	putAll := func(value string) {
		var writers sync.WaitGroup
		for name := range probes {
			for _, phase := range []string{"before", "during", "after"} {
				writers.Go(func() {
					if _, err := source.client.Put(t.Context(), phase+name+".", "c", "k", []byte(value)); err != nil {
						t.Error(err)
					}
				})
			}
		}
		writers.Wait()
	}
	putAll("old")
	time.Sleep(50 * time.Millisecond)
	past := time.Now()
	time.Sleep(50 * time.Millisecond)
	putAll("new")
	connectAll := func(phase, clusterID string) map[string]probe {
		connected := map[string]probe{}
		for name := range probes {
			connected[name] = probe{connectFirstTo(t, endpoints, clusterID), nil, phase + name + ".", past}
		}
		return connected
	}
	// runAll repeats each probe until one of its runs has begun after end was closed.
	runAll := func(connected map[string]probe, end <-chan struct{}, primaryID string, allowed map[string][]error) {
		var callers sync.WaitGroup
		for name, p := range connected {
			callers.Go(func() {
				defer p.Close()
				for isLast, ticks := false, time.Tick(200*time.Millisecond); !isLast; {
					select {
					case <-end:
						isLast = true
					case <-ticks:
					}
					p.ctx = clustertest.NewContext(t)
					err := probes[name](p)
					isMatch := func(target error) bool { return errors.Is(err, target) }
					if err != nil && !slices.ContainsFunc(allowed[name], isMatch) {
						t.Errorf("%s: %v", p.account, err)
					}
				}
				if p.GetClusterID() != primaryID {
					t.Errorf("%s: the client is not connected to the primary", p.account)
				}
			})
		}
		callers.Wait()
	}
	closed, promoted := make(chan struct{}), make(chan struct{})
	close(closed)

	runAll(connectAll("before", standbyID), closed, sourceID, nil)
	during, after := connectAll("during", sourceID), connectAll("after", sourceID)
	waiter, waitResult, waitTime := connectFirstTo(t, endpoints, sourceID), make(chan error, 1), time.Now()
	go func() {
		waitResult <- dropResult(waiter.WaitForAccount(t.Context(), "created", "", clustertest.Timeout))
	}()
	var background sync.WaitGroup
	background.Go(func() { runAll(during, promoted, standbyID, endedBySwitchover) })
	func() {
		defer background.Wait()
		defer close(promoted)
		standby.switchOverWhenReady()
	}()
	requireSuccess(t, dropResult(standby.client.Put(clustertest.NewContext(t), "created", "c", "k", nil)))
	isWrittenEarly := time.Since(waitTime) < record.MaxQueryTimeout/3
	requireSuccess(t, <-waitResult)
	if isWrittenEarly && time.Since(waitTime) >= record.MaxQueryTimeout {
		t.Error("the stopped source has held a waiting read until its time limit")
	}
	runAll(after, closed, standbyID, nil)
}

// switchOverWhenReady repeats a switchover that the check refuses, as it may while a stall delays the reports.
func (f *fixture) switchOverWhenReady() {
	clustertest.WaitUntil(f.t, func() error {
		return dropResult(f.client.SwitchOver(clustertest.NewContext(f.t), false))
	})
}

func expectNotFound(err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return errors.Join(err, errors.New("expected ErrNotFound"))
}
