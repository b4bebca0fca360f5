package golden

import (
	"cmp"
	"crypto/sha512"
	"encoding/base32"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/storage/manifest"
)

const (
	accountCount = 10
	// checkpointedRoundCount is enough for a compaction.
	checkpointedRoundCount = 4
)

var versionName = flag.String("generate", "", "write a new golden bucket to testdata/`NAME`")

// generator derives the expected records from the replies to its writes, never from reads.
type generator struct {
	*fixture
	accounts [accountCount]expectedAccount
	// ends has the revision of the last write of each shard.
	ends [shardCount]record.Position
}

func TestGenerate(t *testing.T) {
	if *versionName == "" {
		t.Skip("runs only with -generate")
	}
	g := &generator{fixture: newFixture(t)}
	for index := range g.accounts {
		g.accounts[index].Name = fmt.Sprintf("did:example:é%d", index)
	}
	cluster := g.startCluster("--checkpoint-age=1s")
	for round := range checkpointedRoundCount {
		g.writeRound(round)
		g.waitForEnds(g.readCheckpoint)
	}
	g.expireRecord(&g.accounts[accountCount-1])
	_, err := client.Gateway{Client: g.client}.ChangeSettingsOnce(g.ctx,
		client.Settings{"erasure-delay": "50m"}, client.NewRequestID())
	g.check(err)
	// Small checkpoints with little garbage stay above the compacted tables.
	for _, operation := range []client.Operation{
		{Collection: "follows", Key: "a"}, {Collection: "follows", Key: "a", Delete: true},
	} {
		for index := checkpointedRoundCount; index < accountCount; index += 2 {
			g.write(&g.accounts[index], client.Write{Operations: []client.Operation{operation}})
		}
		g.waitForEnds(g.readCheckpoint)
	}
	g.check(cluster.Stop())

	cluster = g.startCluster()
	g.writeRound(checkpointedRoundCount)
	g.writeRound(checkpointedRoundCount + 1)
	g.backfill(&g.accounts[0])
	g.waitForEnds(g.readFlushedEnd)
	g.stopOneOwnerAndKillOthers(cluster)

	g.checkCoverage()
	g.save(filepath.Join("testdata", *versionName))
}

// stopOneOwnerAndKillOthers leaves no node to take a shard over, which would checkpoint its log.
func (g *generator) stopOneOwnerAndKillOthers(cluster *devcluster.Cluster) {
	placement, err := g.client.GetPlacement(g.ctx, g.accounts[0].Name)
	g.check(err)
	ownerIndex := slices.IndexFunc(cluster.Nodes, func(node devcluster.NodeDescription) bool {
		return node.ID == placement.Owner
	})
	for index := range cluster.Nodes {
		if index != ownerIndex {
			g.check(cluster.Signal(index, syscall.SIGKILL))
		}
	}
	g.check(cluster.Signal(ownerIndex, syscall.SIGTERM))
	g.check(cluster.WaitForExit(g.ctx, ownerIndex))
}

// writeRound adds, overwrites and deletes records of every account but one, which it deletes.
func (g *generator) writeRound(round int) {
	for index := range g.accounts {
		account := &g.accounts[index]
		if index == round {
			g.write(account, client.Write{DeleteAccount: true})
			continue
		}
		value := fmt.Appendf(nil, "round %d of account %d", round, index)
		g.write(account, client.Write{Operations: []client.Operation{
			{
				Collection: "posts", Key: fmt.Sprint(round), Value: fmt.Appendf(nil, "%x", sha512.Sum512(value)),
				IfAbsent: true,
			},
			{Collection: "documents", Key: fmt.Sprint(round), Value: buildDocument(value)},
			{Collection: "profile", Key: "self", Value: value},
			{Collection: "likes", Key: fmt.Sprint(round)},
		}})
		rejected := client.Write{
			Account: account.Name, Operations: []client.Operation{{Collection: "profile", Key: "self", IfAbsent: true}},
		}
		if _, err := g.client.Write(g.ctx, rejected); !errors.Is(err, client.ErrConditionFailed) {
			g.Fatalf("got %v, expected a failed condition", err)
		}
		g.write(account, client.Write{IfAccountRevision: account.Revision, Operations: []client.Operation{
			{Collection: "likes", Key: fmt.Sprint(max(round-2, 0)), Delete: true},
		}})
	}
}

// buildDocument returns a value that has every alphabet of packed blocks, other bytes, and a short period.
func buildDocument(seed []byte) []byte {
	hash := sha512.Sum512(seed)
	return fmt.Appendf(nil,
		`{"at":"2027-01-02T03:04:05.%dZ","id":%q,"url":%q,"data":%q,`+
			`"text":"plain words of %s. Is It A Sentence? 日本%s"}`,
		binary.LittleEndian.Uint64(hash[:]), strings.ToLower(base32.StdEncoding.EncodeToString(hash[:20])),
		base64.RawURLEncoding.EncodeToString(hash[:]), base64.RawStdEncoding.EncodeToString(hash[1:]),
		seed, strings.Repeat("ab", 50))
}

func (g *generator) write(account *expectedAccount, write client.Write) {
	write.Account = account.Name
	revision, err := g.client.Write(g.ctx, write)
	g.check(err)
	g.recordWrite(account, write, revision)
}

// backfill makes a write with the condition that cluster version 3 added. Only a read tells its revision.
func (g *generator) backfill(account *expectedAccount) {
	backfill, err := g.client.BeginBackfill(g.ctx, client.BackfillOptions{Since: time.Now()})
	g.check(err)
	operation := client.Operation{Collection: "posts", Key: "old", Value: []byte("backfilled")}
	write := client.Write{Account: account.Name, Operations: []client.Operation{operation}}
	_, err = backfill.Write(g.ctx, write)
	g.check(err)
	revision, err := g.client.GetAccountRevision(g.ctx, account.Name)
	g.check(err)
	g.recordWrite(account, write, revision)
}

// expireRecord leaves the marked tombstone of cluster version 6. Only a read tells its revision.
func (g *generator) expireRecord(account *expectedAccount) {
	operation := client.Operation{Collection: "sessions", Key: "expired", ExpiresIn: time.Second}
	g.write(account, client.Write{Operations: []client.Operation{operation}})
	revision, err := g.client.WaitForAccount(g.ctx, account.Name, account.Revision, time.Minute)
	g.check(err)
	operation.Delete = true
	g.recordWrite(account, client.Write{Operations: []client.Operation{operation}}, revision)
}

func (g *generator) recordWrite(account *expectedAccount, write client.Write, revision client.Revision) {
	var err error
	g.ends[record.SelectShard(record.HashAccount([]byte(account.Name)), shardCount)], err = record.ParsePosition(
		string(revision))
	g.check(err)
	account.Revision = revision
	if write.DeleteAccount {
		account.Revision = ""
		for index := range account.Records {
			account.Records[index].Revision, account.Records[index].Value = "", ""
		}
	}
	for _, operation := range write.Operations {
		expected := expectedRecord{Collection: operation.Collection, Key: operation.Key}
		if !operation.Delete {
			expected.Revision, expected.Value = revision, string(operation.Value)
		}
		index, exists := slices.BinarySearchFunc(account.Records, expected, func(a, b expectedRecord) int {
			return cmp.Or(strings.Compare(a.Collection, b.Collection), strings.Compare(a.Key, b.Key))
		})
		if exists {
			account.Records[index] = expected
		} else {
			account.Records = slices.Insert(account.Records, index, expected)
		}
	}
}

// waitForEnds waits until readPosition has reached the last write of every shard.
func (g *generator) waitForEnds(readPosition func(record.ShardID) record.Position) {
	for shard, end := range g.ends {
		clustertest.WaitUntil(g, func() error {
			if position := readPosition(record.ShardID(shard)); end.IsAfter(position) {
				return fmt.Errorf("the bucket holds shard %d through %v, expected %v", shard, position, end)
			}
			return nil
		})
	}
}

func (g *generator) readCheckpoint(shard record.ShardID) record.Position {
	stored, err := manifest.Load(g.ctx, g.bucket, shard)
	g.check(err)
	return stored.Checkpoint.Position
}

func (g *generator) readFlushedEnd(shard record.ShardID) record.Position {
	stored, err := clustermap.Load(g.ctx, g.bucket)
	g.check(err)
	contents, err := logstream.Stream{Client: g.bucket, ID: stored.Shards[shard].Current().Owner()}.Read(g.ctx,
		&logstream.Request{Window: &logstream.Window{}, Shards: []record.ShardID{shard}})
	g.check(err)
	return cmp.Or(contents.Logs[shard], &logstream.ShardLog{}).End
}

// save fails if directory exists.
func (g *generator) save(directory string) {
	g.check(os.MkdirAll(filepath.Dir(directory), 0o755))
	g.check(os.Mkdir(directory, 0o755))
	objects, err := g.bucket.List(g.ctx, "")
	g.check(err)
	for _, info := range objects {
		object, err := g.bucket.Get(g.ctx, info.Key, bucket.Range{})
		path := filepath.Join(directory, "bucket", info.Key)
		g.check(errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, object.Data, 0o644)))
	}
	encoded, err := json.MarshalIndent(g.accounts, "", "\t")
	g.check(err)
	g.check(os.WriteFile(filepath.Join(directory, "accounts.json"), append(encoded, '\n'), 0o644))
}
