package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// newTakeoverFixture returns an owner that has just taken its shard over.
func newTakeoverFixture(t *testing.T) *fixture {
	f := newFixture(t, processes{2, 1, 3}, processes{})
	f.removeMemoryLimits()
	f.beginEpoch(processes{1, 3, 4}, processes{})
	f.receive(3, wire.FrameLogAnswer, &protocol.LogAnswer{Header: f.getHeader()})
	f.acknowledge(3)
	return f
}

func (f *fixture) listWrittenAccounts() (accounts []string) {
	log := &f.host.shards[0].log
	for _, entry := range log.GetFragment(0, log.End().Index).Entries {
		if entry.Kind() == record.EntryWrite {
			accounts = append(accounts, string(entry.Write().Account))
		}
	}
	return accounts
}

// The burst exceeds an iteration, and a quarter of it is for one account.
func TestOnlyBacklogOfTakeoverStartsInOrderOfArrival(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{0: true, backlogDuration: false} {
		f := newTakeoverFixture(t)
		f.advance(delay)
		var accounts []string
		for index := range 2000 {
			accounts = append(accounts, fmt.Sprint("account-", index*min(index%4, 1)))
			f.host.HandleRequest(Call{Client: &f.client, IsWrite: true}, f.encodeWrite(accounts[index], 1))
		}
		for range 3 {
			f.advance(0)
			f.acknowledge(3)
			f.sendWrite(f.encodeWrite("later", 1))
		}
		written := slices.DeleteFunc(f.listWrittenAccounts(), func(account string) bool { return account == "later" })
		if actual := slices.Equal(written, accounts); actual != expected || len(written) != len(accounts) {
			t.Errorf("%v after the takeover, %d of %d writes started, and being in order is %t, expected %t",
				delay, len(written), len(accounts), actual, expected)
		}
		f.expectEmptyQueue()
	}
}

func TestAccountAtItsShareDelaysNoOtherInBacklog(t *testing.T) {
	f := newTakeoverFixture(t)
	for range 1000 {
		f.host.HandleRequest(Call{Client: &f.client, IsWrite: true}, f.encodeWrite("heavy", 2000))
	}
	f.sendWrite(f.encodeWrite("light", 1))
	f.advance(0)
	if accounts := f.listWrittenAccounts(); !slices.Contains(accounts, "light") || len(accounts) > 500 {
		t.Errorf("%d writes started, expected the light account's and only a part of the others", len(accounts))
	}
}
