package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/memstore"
	"github.com/wuhollow/qshard/internal/cli/backup"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/task"
)

func TestVerifyNamesAMapThatIsOlderThanItsCopy(t *testing.T) {
	var check bucketCheck
	check.Client = bucket.Client{Store: memstore.New(), Runtime: task.Goroutines{}}
	m := &clustermap.Map{ClusterID: "a", Version: 1, Shards: make([]clustermap.Shard, 2)}
	_, err := clustermap.Swap(t.Context(), check.Client, m, "")
	m.Version++
	if err := errors.Join(err, clustermap.StoreNumbered(t.Context(), check.Client, m)); err != nil {
		t.Fatal(err)
	}
	report, err := check.buildReport(t.Context())
	if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], clustermap.GetNumberedKey(m)) {
		t.Errorf("the report is %+v, %v; expected one problem that names %s", report, err, clustermap.GetNumberedKey(m))
	}
}

func TestVerifyNamesAShardWhoseFlushedLogIsMissing(t *testing.T) {
	store := memstore.New()
	check := bucketCheck{backup: backup.NewTransfer(store, nil)}
	check.Client = bucket.Client{Store: store, Runtime: task.Goroutines{}}
	replicas := [3]clustermap.Incarnation{1}
	m := &clustermap.Map{
		ClusterID: "a", Version: 1, Members: []clustermap.Member{{Identity: clustermap.Identity{Incarnation: 1}}},
		Shards: []clustermap.Shard{{}, {
			DurableEpoch: 2,
			Configs: []clustermap.Config{
				{Epoch: 1, Replicas: replicas, IsActive: true}, {Epoch: 2, Replicas: replicas},
			},
		}},
	}
	m.IndexMembers()
	if _, err := clustermap.Swap(t.Context(), check.Client, m, ""); err != nil {
		t.Fatal(err)
	}
	report, err := check.buildReport(t.Context())
	if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], "epoch 2 was flushed") {
		t.Errorf("the report is %+v, %v; expected one problem about epoch 2", report, err)
	}
}

func TestVerifyNamesTheMissingStreamOfARestore(t *testing.T) {
	const initialOwner clustermap.Incarnation = 3
	store := memstore.New()
	check := bucketCheck{backup: backup.NewTransfer(store, nil)}
	check.Client = bucket.Client{Store: store, Runtime: task.Goroutines{}}
	identity := clustermap.Identity{Incarnation: initialOwner, ID: "restore-" + initialOwner.String()}
	m := &clustermap.Map{
		ClusterID: initialOwner.String(), Version: 1, Shards: make([]clustermap.Shard, 1),
		Members: []clustermap.Member{{Identity: identity, State: clustermap.Dead}},
	}
	m.IndexMembers()
	if !m.HasFlushed(initialOwner) {
		t.Error("HasFlushed is false for the initial owner, so a recovery would accept the absence of its stream")
	}
	if _, err := clustermap.Swap(t.Context(), check.Client, m, ""); err != nil {
		t.Fatal(err)
	}
	report, err := check.buildReport(t.Context())
	if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], initialOwner.String()) {
		t.Errorf("the report is %+v, %v; expected one problem about stream %v", report, err, initialOwner)
	}
}

func TestVerifyNamesADamagedProposalThatStopsAStart(t *testing.T) {
	var check bucketCheck
	check.Client = bucket.Client{Store: memstore.New(), Runtime: task.Goroutines{}}
	m := &clustermap.Map{ClusterID: "a", Version: 1, Shards: make([]clustermap.Shard, 1)}
	key := clustermap.GetNumberedKey(m) + clustermap.ProposalKeySuffix
	_, err := clustermap.Swap(t.Context(), check.Client, m, "")
	if err := errors.Join(err, check.Client.Create(t.Context(), key, []byte("damaged"))); err != nil {
		t.Fatal(err)
	}
	report, err := check.buildReport(t.Context())
	if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], key) {
		t.Errorf("the report is %+v, %v; expected one problem that names %s", report, err, key)
	}
	_, err = clustermap.LoadOrCreate(t.Context(), check.Client, clustermap.Identity{Incarnation: 1}, 1)
	if err == nil || !strings.Contains(err.Error(), key) {
		t.Errorf("a start gives the error %v, expected one that names %s", err, key)
	}
	if err = check.Client.Delete(t.Context(), []string{key}); err == nil {
		_, err = clustermap.LoadOrCreate(t.Context(), check.Client, clustermap.Identity{Incarnation: 2}, 1)
	}
	if err != nil {
		t.Errorf("a start after the deletion of the proposal fails: %v", err)
	}
}

func TestVerifyNamesTheProposalThatRepairsARolledBackMap(t *testing.T) {
	var check bucketCheck
	check.Client = bucket.Client{Store: memstore.New(), Runtime: task.Goroutines{}}
	m := &clustermap.Map{
		ClusterID: "a", Version: 1, Shards: make([]clustermap.Shard, 1),
		Members: []clustermap.Member{{Identity: clustermap.Identity{Incarnation: 1}}},
	}
	m.IndexMembers()
	_, err := clustermap.Swap(t.Context(), check.Client, m, "")
	m.Version++
	m.Shards[0].Configs = []clustermap.Config{{Epoch: 1, Replicas: [3]clustermap.Incarnation{1}, IsActive: true}}
	stream, start := logstream.Plan{ID: 1}, record.Position{Epoch: 1, Index: 1}
	stream.AddFragment(0, start)
	key, _ := stream.DescribeFragment(0)
	segment := stream.EncodeFragment(0,
		record.Fragment{Entries: []record.Entry{record.NewEntry(start, record.EntryStart, nil)}})
	if err := errors.Join(err,
		clustermap.StoreProposal(t.Context(), check.Client, m), check.Client.Create(t.Context(), key, segment),
		stream.Finish(t.Context(), check.Client),
	); err != nil {
		t.Fatal(err)
	}
	report, err := check.buildReport(t.Context())
	if err != nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0], "start a node") {
		t.Errorf("the report is %+v, %v; expected one problem that a start repairs", report, err)
	}
}
