package e2e

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// completedWrite has no revision if its condition failed.
type completedWrite struct {
	write    client.Write
	revision client.Revision
}

// accountModel has the writes of an account with one writer, and the state that they must leave.
type accountModel struct {
	name     string
	random   *rand.Rand
	writes   []completedWrite
	values   map[string]string
	revision client.Revision
}

// sendWrite returns an empty revision for a failed condition.
func (f *fixture) sendWrite(write client.Write) (client.Revision, error) {
	revision, err := f.client.Write(clustertest.NewContext(f.t), write)
	if errors.Is(err, client.ErrConditionFailed) {
		return "", nil
	}
	return revision, err
}

// writeNext sends a conditional create, a deletion of a record or a deletion of the account.
func (m *accountModel) writeNext(f *fixture) error {
	write := client.Write{Account: m.name, ID: client.NewRequestID(), IfAccountRevision: m.revision}
	key, value := fmt.Sprint(m.random.IntN(6)), fmt.Sprint("value ", len(m.writes))
	_, exists := m.values[key]
	isRejected := false
	switch choice := m.random.IntN(20); {
	case choice == 0 && m.revision != "":
		write.DeleteAccount = true
		clear(m.values)
	case choice < 8 && exists:
		write.Operations = []client.Operation{{Collection: "c", Key: key, Delete: true}}
		delete(m.values, key)
	default:
		write.Operations = []client.Operation{{Collection: "c", Key: key, Value: []byte(value), IfAbsent: true}}
		if isRejected = exists; !isRejected {
			m.values[key] = value
		}
	}
	revision, err := f.sendWrite(write)
	if err != nil {
		return err
	}
	if isRejected != (revision == "") {
		return fmt.Errorf("%+v gave revision %q, expected isRejected=%v", write, revision, isRejected)
	}
	m.writes = append(m.writes, completedWrite{write, revision})
	if write.DeleteAccount {
		m.revision = ""
	} else if !isRejected {
		m.revision = revision
	}
	return nil
}

// checkRetries requires that each write repeats its first result, and changes nothing.
func (m *accountModel) checkRetries(f *fixture) error {
	for _, first := range m.writes {
		revision, err := f.sendWrite(first.write)
		if err != nil {
			return err
		}
		if revision != first.revision {
			return fmt.Errorf("the retry of %+v gave revision %q, expected %q", first.write, revision, first.revision)
		}
	}
	actual := map[string]string{}
	for stored, err := range f.client.Records(clustertest.NewContext(f.t), m.name, "c", client.ListOptions{}) {
		if err != nil {
			return err
		}
		actual[stored.Key] = string(stored.Value)
	}
	if !maps.Equal(actual, m.values) {
		return fmt.Errorf("%s has the records %v, expected %v", m.name, actual, m.values)
	}
	return nil
}

// A successor's request index gets only the last 2 s of its log, so older retries depend on lookups.
func TestOldRetriesRepeatTheirResultsAfterTakeovers(t *testing.T) {
	const accountCount, writeCountPerRound, writeInterval = 16, 40, 100 * time.Millisecond
	f := startFixture(t, devcluster.Config{
		NodeCount: 4, RackCount: 4, ShardCount: 8, MemoryLimitBytes: smallestMemoryLimitBytes,
	})
	models := make([]*accountModel, accountCount)
	for index := range models {
		models[index] = &accountModel{
			name: fmt.Sprint("account-", index), random: rand.New(rand.NewPCG(1, uint64(index))),
			values: map[string]string{},
		}
	}
	runForEachAccount := func(run func(*accountModel) error) {
		errs := make([]error, len(models))
		var workers sync.WaitGroup
		for index, m := range models {
			workers.Go(func() { errs[index] = run(m) })
		}
		workers.Wait()
		requireSuccess(t, errors.Join(errs...))
	}
	for round := range 3 {
		runForEachAccount(func(m *accountModel) (err error) {
			for count := 0; count < writeCountPerRound && err == nil; count++ {
				time.Sleep(writeInterval)
				err = m.writeNext(f)
			}
			return err
		})
		owner := f.getPlacement(models[round].name).Owner
		f.signalNode(owner, syscall.SIGKILL)
		runForEachAccount(func(m *accountModel) error { return errors.Join(m.writeNext(f), m.checkRetries(f)) })
		requireSuccess(t, f.Restart(f.FindNode(owner)))
		f.waitForShare(owner)
	}
	runForEachAccount(func(m *accountModel) error { return m.checkRetries(f) })
	f.checkNoLossReport()
}
