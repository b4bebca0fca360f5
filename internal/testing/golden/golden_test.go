package golden

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/integrity"
	"github.com/wuhollow/qshard/internal/storage/manifest"
	"github.com/wuhollow/qshard/internal/storage/table"
	"github.com/wuhollow/qshard/internal/storage/table/lzpack"
)

func TestNodesReadGoldenBuckets(t *testing.T) {
	directories, err := filepath.Glob(filepath.Join("testdata", "v*"))
	if err != nil || len(directories) == 0 {
		t.Fatalf("testdata has no golden bucket: %v", err)
	}
	for _, directory := range directories {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			f := newFixture(t)
			accounts := f.load(directory)
			f.checkCoverage()
			f.checkIntegrity()
			f.startCluster()
			f.checkAccounts(accounts)
			f.finalizeUpgrade()
			f.checkAccounts(accounts)
			for _, account := range accounts {
				revision, err := f.client.Put(f.ctx, account.Name, "new", "key", nil)
				f.check(err)
				if revision <= account.Revision {
					t.Errorf("account %s went from revision %s back to %s", account.Name, account.Revision, revision)
				}
			}
		})
	}
}

// finalizeUpgrade first declares dead the earlier processes that no shard has waited for.
func (f *fixture) finalizeUpgrade() {
	clustertest.WaitUntil(f, func() error {
		_, err := f.client.FinalizeUpgrade(f.ctx)
		if err != nil {
			return errors.Join(err, f.declareDead(f.ctx, f.earlierAddress))
		}
		return nil
	})
}

func (f *fixture) load(directory string) (accounts []expectedAccount) {
	objects := os.DirFS(filepath.Join(directory, "bucket"))
	f.check(fs.WalkDir(objects, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(objects, key)
		return errors.Join(err, f.bucket.Create(f.ctx, key, data))
	}))
	encoded, err := os.ReadFile(filepath.Join(directory, "accounts.json"))
	f.check(err)
	f.check(json.Unmarshal(encoded, &accounts))
	return accounts
}

func (f *fixture) checkIntegrity() {
	streams, err := logstream.Verify(f.ctx, f.bucket, nil)
	f.check(errors.Join(append(streams.Problems, err)...))
	report, err := (&integrity.Verifier{Client: f.bucket}).Run(f.ctx)
	f.check(err)
	if len(report.Problems) > 0 {
		f.Fatal(report.Problems)
	}
}

// checkCoverage fails unless the bucket holds everything that a golden bucket is meant to exercise.
func (f *fixture) checkCoverage() {
	stored, err := clustermap.Load(f.ctx, f.bucket)
	f.check(err)
	found := map[string]bool{}
	for shard := range record.ShardID(shardCount) {
		tables, err := manifest.Load(f.ctx, f.bucket, shard)
		f.check(err)
		found["several runs of tables"] = found["several runs of tables"] || len(tables.Runs) > 1
		found["packed block"] = found["packed block"] ||
			slices.ContainsFunc(tables.ListCurrentTables(), f.hasPackedBlock)
		for _, member := range stored.Members {
			contents, err := logstream.Stream{Client: f.bucket, ID: member.Incarnation}.Read(f.ctx,
				&logstream.Request{Window: &logstream.Window{}, Shards: []record.ShardID{shard}})
			f.check(err)
			if contents.Logs[shard] == nil {
				continue
			}
			for _, fragment := range contents.Logs[shard].Fragments {
				for _, entry := range fragment.Entries {
					if entry.Position().IsAfter(tables.Checkpoint.Position) {
						found[describeEntry(entry, contents)] = true
					}
				}
			}
		}
	}
	for _, feature := range []string{
		"several runs of tables", "rejection", "account deletion", "write before a clean seal",
		"write in an unsealed stream",
	} {
		if !found[feature] {
			f.Fatalf("the bucket has no %s", feature)
		}
	}
	if stored.ClusterVersion >= clusterversion.V6 && len(stored.Requests.Entries) == 0 {
		f.Fatal("the map has no logged request")
	}
	objects, err := f.bucket.List(f.ctx, "shards/")
	f.check(err)
	if isFound := slices.ContainsFunc(objects, func(object bucket.ObjectInfo) bool {
		_, isMarker := manifest.ParseMarkerKey(object.Key)
		return isMarker
	}); isFound != (stored.ClusterVersion >= clusterversion.V6) {
		f.Fatalf("the presence of a version marker is %v at cluster version %d", isFound, stored.ClusterVersion)
	}
	if isFound := found["packed block"]; isFound != (stored.ClusterVersion >= clusterversion.V5) {
		f.Fatalf("the presence of a packed block is %v at cluster version %d", isFound, stored.ClusterVersion)
	}
}

func (f *fixture) hasPackedBlock(info *table.Info) bool {
	object, err := f.bucket.Get(f.ctx, info.ID.ObjectKey(), bucket.Range{})
	f.check(err)
	return bytes.Contains(object.Data, []byte(lzpack.Magic))
}

func describeEntry(entry record.Entry, stream logstream.Contents) string {
	switch {
	case entry.Kind() == record.EntryRejection:
		return "rejection"
	case entry.Kind() != record.EntryWrite:
	case entry.Write().DeleteAccount:
		return "account deletion"
	case stream.IsClean:
		return "write before a clean seal"
	case !stream.IsSealed:
		return "write in an unsealed stream"
	}
	return "other"
}

func (f *fixture) checkAccounts(accounts []expectedAccount) {
	listed := map[string]client.Revision{}
	for account, err := range f.client.Accounts(f.ctx) {
		f.check(err)
		listed[account.Name] = account.Revision
	}
	for _, account := range accounts {
		if listed[account.Name] != account.Revision {
			f.Errorf("account %s has revision %q, expected %q", account.Name, listed[account.Name], account.Revision)
		}
		delete(listed, account.Name)
		f.checkRecords(account)
	}
	if len(listed) > 0 {
		f.Errorf("the accounts %v are unexpected", listed)
	}
}

func (f *fixture) checkRecords(account expectedAccount) {
	for _, expected := range account.Records {
		actual, err := f.client.Get(f.ctx, account.Name, expected.Collection, expected.Key)
		if err != nil && !errors.Is(err, client.ErrNotFound) ||
			actual.Revision != expected.Revision || string(actual.Value) != expected.Value {
			f.Errorf("account %s: got %+v, %v; expected %+v", account.Name, actual, err, expected)
		}
	}
	if account.Revision == "" {
		return
	}
	var exported []expectedRecord
	for actual, err := range f.client.Export(f.ctx, account.Name) {
		f.check(err)
		exported = append(exported, expectedRecord{
			actual.Collection, actual.Key, actual.Revision, string(actual.Value),
		})
	}
	present := slices.DeleteFunc(slices.Clone(account.Records), func(expected expectedRecord) bool {
		return expected.Revision == ""
	})
	if !slices.Equal(exported, present) {
		f.Errorf("account %s exports %+v, expected %+v", account.Name, exported, present)
	}
}
