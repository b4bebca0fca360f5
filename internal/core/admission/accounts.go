package admission

import (
	"math"
	"time"

	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/prefetch"
)

const (
	// Usage decays exponentially. Its time constant is about as long as a write stays in the buffer.
	usagePeriod = 2 * time.Second

	setCount, accountsPerSet = 256, 4
	// Usage below minRequestCount is forgotten, which takes about 5 s after a single request.
	minRequestCount = 0.1
)

// usage is what an account, a shard or a node has used recently.
type usage struct {
	updatedAt time.Duration

	writeCount, readCount, refusalCount float32
	writtenBytes, readBytes             float32
	// meanReplyBytes is a moving average over an account's reads.
	meanReplyBytes float32
}

func (u *usage) decay(now time.Duration) {
	// Shorter steps would be lost to rounding.
	if now-u.updatedAt < time.Millisecond {
		return
	}
	factor := float32(math.Exp(float64(u.updatedAt-now) / float64(usagePeriod)))
	if u.countRequests()*factor < minRequestCount {
		*u = usage{updatedAt: now}
		return
	}
	u.writeCount, u.readCount, u.refusalCount = u.writeCount*factor, u.readCount*factor, u.refusalCount*factor
	u.writtenBytes, u.readBytes, u.updatedAt = u.writtenBytes*factor, u.readBytes*factor, now
}

func (u *usage) add(other *usage) {
	u.writeCount += other.writeCount
	u.readCount += other.readCount
	u.refusalCount += other.refusalCount
	u.writtenBytes, u.readBytes = u.writtenBytes+other.writtenBytes, u.readBytes+other.readBytes
}

func (u *usage) countRequests() float32 { return u.writeCount + u.readCount + u.refusalCount }

// estimateWeight ranks accounts for eviction, with a cheap approximation of their decay.
func (u *usage) estimateWeight(now time.Duration) float32 {
	age := 1 + float32(now-u.updatedAt)/float32(2*usagePeriod)
	return (u.writtenBytes + u.readBytes + u.countRequests()*RequestCost) / (age * age * age)
}

func (u *usage) getRates(now time.Duration) status.Rates {
	u.decay(now)
	getRate := func(sum float32) float64 { return math.Round(float64(sum)/usagePeriod.Seconds()*100) / 100 }
	return status.Rates{
		WritesPerSecond: getRate(u.writeCount), ReadsPerSecond: getRate(u.readCount),
		RefusalsPerSecond:     getRate(u.refusalCount),
		WrittenBytesPerSecond: getRate(u.writtenBytes), ReadBytesPerSecond: getRate(u.readBytes),
	}
}

// account fills one cache line.
type account struct {
	hash uint64
	usage
	name []byte
}

// accountTable is a set-associative cache that evicts the lightest account. Accounts never share a
// counter, so none is refused for another's usage.
type accountTable [setCount][accountsPerSet]account

// The low bits of the hash select the shard, and so vary little on one node.
func (t *accountTable) getSet(hash uint64) *[accountsPerSet]account { return &t[hash>>32%setCount] }

// findAccount adds the account if the table lacks it.
func (t *accountTable) findAccount(name []byte, hash uint64, now time.Duration) *account {
	set := t.getSet(hash)
	lightest, lightestWeight := &set[0], float32(math.MaxFloat32)
	for index := range set {
		entry := &set[index]
		if entry.hash == hash {
			entry.decay(now)
			return entry
		}
		if weight := entry.estimateWeight(now); weight < lightestWeight {
			lightest, lightestWeight = entry, weight
		}
	}
	*lightest = account{hash, usage{updatedAt: now}, append(lightest.name[:0], name...)}
	return lightest
}

// PrefetchAccount loads what BeginRequest reads.
func (c *Controller) PrefetchAccount(accountHash uint64) {
	prefetch.Load(c.accounts.getSet(accountHash))
}

// GetReadBytes returns how much an account has read recently.
func (c *Controller) GetReadBytes(accountHash uint64, now time.Duration) int {
	set := c.accounts.getSet(accountHash)
	for index := range set {
		if entry := &set[index]; entry.hash == accountHash {
			entry.decay(now)
			return int(entry.readBytes)
		}
	}
	return 0
}

// ListAccountLoads returns the rates of the accounts in the table.
func (c *Controller) ListAccountLoads(now time.Duration) (loads []status.AccountLoad) {
	for set := range c.accounts {
		for index := range c.accounts[set] {
			entry := &c.accounts[set][index]
			if rates := entry.getRates(now); rates != (status.Rates{}) && len(entry.name) > 0 {
				loads = append(loads, status.AccountLoad{Account: string(entry.name), Rates: rates})
			}
		}
	}
	return loads
}
