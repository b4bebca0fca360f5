// Package dataset defines and builds aged data: a social network's accounts, with all records in tables.
//
// Every name, key, value and revision follows from an account's index, so a load checks answers without
// a copy of the data.
//
//   - An account's record count is log-normal with σ = 2. It wrote within a random part of one year.
//   - Likes (1/2) and follows (1/3) are keyed by their subject, and posts (1/6) by time.
//   - Values are the JSON of the AT Protocol, 250 bytes on average.
//
// The builder feeds each shard's records to the real storage engine in time order, under a virtual clock
// at the peak write rate, and then lets it idle. So a shard has the runs that its checkpoints and merges
// would have left. No record is overwritten or deleted.
package dataset

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

const (
	// EndUs is 2026-01-01 in Unix microseconds. All records were written in the year before it.
	EndUs  = 1_767_225_600_000_000
	dayUs  = 24 * 3600 * 1_000_000
	yearUs = 365 * dayUs

	recordCountSigma = 2
	maxAccountCount  = 1 << 30
)

// Shape defines a data set. The builder and the load must be given the same one.
type Shape struct {
	Nodes    int `default:"6" help:"Number of nodes."`
	Shards   int `help:"Number of shards (default: 68 for each node)."`
	Accounts `embed:""`
}

// ShardsPerNode is that of 60 nodes with 4,096 shards.
const ShardsPerNode = 68

// Accounts is the part of a Shape that does not depend on the cluster.
type Accounts struct {
	AccountsPerNode int  `default:"${accounts_per_node=30000}" help:"Accounts for each node."`
	Records         int  `default:"${records=500}" help:"Mean number of records of an account."`
	TimeKeys        bool `help:"Key likes and follows by time, like posts, instead of by subject."`
}

// GetShape returns the data set of a cluster.
func (a Accounts) GetShape(nodeCount, shardCount int) Shape { return Shape{nodeCount, shardCount, a} }

// CountAccounts returns the number of accounts.
func (s Shape) CountAccounts() int { return s.Nodes * s.AccountsPerNode }

// CountShards returns the number of shards.
func (s Shape) CountShards() int { return cmp.Or(s.Shards, ShardsPerNode*s.Nodes) }

// GetShard returns the shard of an account.
func (s Shape) GetShard(accountIndex uint32) int {
	name := appendAccountName(make([]byte, 0, 32), accountIndex)
	return int(record.SelectShard(record.HashAccount(name), s.CountShards()))
}

// Part is one of several equal sets of shards: a partition, as in the change stream.
type Part struct {
	Part      int `help:"Index of this process's part of the shards, from 0."`
	PartCount int `default:"1" help:"Number of equal parts into which the shards are divided."`
}

// Whole has all shards.
var Whole = Part{PartCount: 1}

// Contains reports whether shard is in the part.
func (p Part) Contains(shard int) bool { return shard%p.PartCount == p.Part }

// ListShards returns its shards in order.
func (p Part) ListShards(shardCount int) (shards []int) {
	for shard := p.Part; shard < shardCount; shard += p.PartCount {
		shards = append(shards, shard)
	}
	return shards
}

// Check validates p and shape.
func (p Part) Check(shape Shape) error {
	isPositive := min(shape.Nodes, shape.AccountsPerNode, shape.Records, shape.CountShards()) > 0
	if !isPositive || shape.CountAccounts() > maxAccountCount {
		return fmt.Errorf("the data set is %+v, expected positive numbers and at most 2^30 accounts", shape)
	}
	return p.CheckShards(shape.CountShards())
}

// CheckShards requires that p has at least one of shardCount shards.
func (p Part) CheckShards(shardCount int) error {
	if p.Part < 0 || p.Part >= p.PartCount || p.PartCount > shardCount {
		return fmt.Errorf("--part is %d and --part-count is %d, expected 0 <= part < count <= %d",
			p.Part, p.PartCount, shardCount)
	}
	return nil
}

// Kind selects one of an account's collections.
type Kind uint8

// The collections.
const (
	Likes Kind = iota
	Follows
	Posts
	KindCount
)

func (k Kind) String() string {
	return [...]string{"app.bsky.feed.like", "app.bsky.graph.follow", "app.bsky.feed.post"}[k]
}

// sixths are the collections' shares of real traffic.
var sixths = [KindCount]int{Likes: 3, Follows: 2, Posts: 1}

// DrawKind returns each collection with its share of the records.
func DrawKind(random *rand.Rand) (kind Kind) {
	for rest := random.IntN(6); rest >= sixths[kind]; kind++ {
		rest -= sixths[kind]
	}
	return kind
}

// Account is one account of a data set.
type Account struct {
	Index uint32
	// Weight is its number of records, before each collection's share is rounded.
	Weight              float64
	startUs, durationUs uint64
	hasTimeKeys         bool
}

// GetAccount returns the account with an index below CountAccounts.
func (s Shape) GetAccount(index uint32) Account {
	random := rand.New(rand.NewPCG(hashPair(index, -1), 0))
	weight := float64(s.Records) * math.Exp(recordCountSigma*random.NormFloat64()-recordCountSigma*recordCountSigma/2)
	first, second := random.Uint64N(yearUs-dayUs), random.Uint64N(yearUs-dayUs)
	first, second = min(first, second), max(first, second)
	return Account{index, weight, EndUs - yearUs + first, second - first + dayUs, s.TimeKeys}
}

// GetName returns the account's DID.
func (a *Account) GetName() string { return string(appendAccountName(make([]byte, 0, 32), a.Index)) }

// GetCollection returns a collection, which has at least one record.
func (a *Account) GetCollection(kind Kind) Collection {
	c := Collection{
		AccountIndex: a.Index, Kind: kind, IsTimeKeyed: a.hasTimeKeys || kind == Posts,
		RecordCount: max(int(math.Round(a.Weight*float64(sixths[kind])/6)), 1),
		startUs:     a.startUs, durationUs: a.durationUs,
	}
	c.keyStride = math.MaxUint64 / uint64(c.RecordCount)
	if c.IsTimeKeyed {
		c.keyOffset, c.keyStride = a.startUs, a.durationUs/uint64(c.RecordCount)
	}
	return c
}

// Key stands for the text of a record's key, and sorts like it. A time key is in Unix microseconds.
type Key uint64

// MaxKey is above the key of every record.
const MaxKey Key = math.MaxUint64

// Collection has RecordCount records, one in each keyStride of keys from keyOffset on. A record's rank
// is its index in key order.
type Collection struct {
	AccountIndex uint32
	Kind         Kind
	IsTimeKeyed  bool
	RecordCount  int

	keyOffset, keyStride uint64
	startUs, durationUs  uint64
}

// GetAccountName returns the DID of its account.
func (c *Collection) GetAccountName() string { return (&Account{Index: c.AccountIndex}).GetName() }

// GetKey returns the key of a rank.
func (c *Collection) GetKey(rank int) Key {
	hash := hashPair(c.AccountIndex, int64(rank)*int64(KindCount)+int64(c.Kind))
	return Key(c.keyOffset + uint64(rank)*c.keyStride + hash%c.keyStride)
}

// FindRank returns the highest rank whose key is at most key, or -1.
func (c *Collection) FindRank(key Key) int {
	if uint64(key) < c.keyOffset {
		return -1
	}
	rank := int(min((uint64(key)-c.keyOffset)/c.keyStride, uint64(c.RecordCount-1)))
	if c.GetKey(rank) > key {
		rank--
	}
	return rank
}

// NewKey returns the key of a record that is written after EndUs. Each microsecond has its own.
func (c *Collection) NewKey(writeTime time.Time) Key {
	if c.IsTimeKeyed {
		return Key(writeTime.UnixMicro())
	}
	// The reversal scatters consecutive times over all keys.
	return Key(bits.Reverse64(uint64(writeTime.UnixMicro())))
}

// getSubjectTimeUs inverts NewKey. It returns 0 for a key that NewKey cannot have returned so far.
func getSubjectTimeUs(key Key) uint64 {
	if timeUs := bits.Reverse64(uint64(key)); timeUs <= uint64(time.Now().UnixMicro()) {
		return timeUs
	}
	return 0
}

func (c *Collection) getTimeUs(key Key) uint64 {
	if c.IsTimeKeyed {
		return uint64(key)
	}
	return c.startUs + hashPair(c.AccountIndex, int64(^key))%c.durationUs
}

func hashPair(accountIndex uint32, number int64) uint64 {
	var generator rand.PCG
	generator.Seed(uint64(accountIndex), uint64(number))
	return generator.Uint64()
}
