package main

import (
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Every name, key and value of the data set follows from an account's index, so the load checks
// answers without storing any of them.

const (
	meanRecordCount  = 50
	recordCountSigma = 2
	// Record times, in Unix microseconds, lie in the year before dataSetEndUs, which is 2026-01-01.
	dataSetEndUs = 1_767_225_600_000_000
	dayUs        = int64(24 * time.Hour / time.Microsecond)
	yearUs       = 365 * dayUs

	// base32Digits is in byte order, so keys sort by time.
	base32Digits = "234567abcdefghijklmnopqrstuvwxyz"
	keyBytes     = 13
)

type collection uint8

const (
	likes collection = iota
	follows
	posts
)

// collectionCycle gives the collections their shares of real traffic.
var collectionCycle = [...]collection{likes, follows, likes, posts, likes, follows}

func (c collection) String() string {
	return [...]string{"app.bsky.feed.like", "app.bsky.graph.follow", "app.bsky.feed.post"}[c]
}

// account wrote recordCount records, one in each intervalUs from startUs on.
type account struct {
	index               uint32
	recordCount         int
	startUs, intervalUs int64
}

func getAccount(index uint32) account {
	random := rand.New(rand.NewPCG(hashPair(index, -1), 0))
	count := math.Exp(math.Log(meanRecordCount) - recordCountSigma*recordCountSigma/2 + recordCountSigma*random.NormFloat64())
	a := account{index: index, recordCount: max(int(math.Round(count)), 1)}
	first, second := random.Int64N(yearUs-dayUs), random.Int64N(yearUs-dayUs)
	a.startUs = dataSetEndUs - yearUs + min(first, second)
	a.intervalUs = (max(first, second) - min(first, second) + dayUs) / int64(a.recordCount)
	return a
}

func hashPair(accountIndex uint32, number int64) uint64 {
	var generator rand.PCG
	generator.Seed(uint64(accountIndex), uint64(number))
	return generator.Uint64()
}

func (a *account) getCollection(recordIndex int) collection {
	return collectionCycle[(int(a.index)+recordIndex)%len(collectionCycle)]
}

func (a *account) getTimeUs(recordIndex int) int64 {
	return a.startUs + int64(recordIndex)*a.intervalUs + int64(hashPair(a.index, int64(recordIndex))%uint64(a.intervalUs))
}

// appendTimes appends the times of the records of c before endIndex, the newest first, until timesUs has limit elements.
func (a *account) appendTimes(timesUs []int64, c collection, endIndex, limit int) []int64 {
	for index := endIndex - 1; index >= 0 && len(timesUs) < limit; index-- {
		if a.getCollection(index) == c {
			timesUs = append(timesUs, a.getTimeUs(index))
		}
	}
	return timesUs
}

func appendBase32(dst []byte, number uint64, digitCount int) []byte {
	for shift := 5 * (digitCount - 1); shift >= 0; shift -= 5 {
		dst = append(dst, base32Digits[number>>shift&31])
	}
	return dst
}

func appendAccountName(dst []byte, index uint32) []byte {
	return appendBase32(appendBase32(append(dst, "did:plc:"...), hashPair(index, -2), 12), hashPair(index, -3), 12)
}

func getShard(accountIndex uint32, shardCount int) int {
	return int(record.SelectShard(record.HashAccount(appendAccountName(make([]byte, 0, 32), accountIndex)), shardCount))
}

func appendKey(dst []byte, timeUs int64) []byte { return appendBase32(dst, uint64(timeUs), keyBytes) }

// parseKey returns -1 unless appendKey can produce key.
func parseKey(key string) (timeUs int64) {
	for index := range len(key) {
		timeUs = timeUs<<5 | int64(strings.IndexByte(base32Digits, key[index]))
	}
	if key != string(appendKey(make([]byte, 0, keyBytes), timeUs)) {
		return -1
	}
	return timeUs
}

// appendValue appends a record in the JSON of the AT Protocol. The mean size is about 250 bytes.
func appendValue(dst []byte, accountIndex uint32, c collection, timeUs int64) []byte {
	var random rand.PCG
	random.Seed(hashPair(accountIndex, timeUs), uint64(c))
	dst = append(append(append(dst, `{"$type":"`...), c.String()...), `","createdAt":"`...)
	dst = time.UnixMilli(timeUs/1000).UTC().AppendFormat(dst, time.RFC3339Nano)
	switch c {
	case likes:
		dst = appendReference(append(dst, `","subject":`...), &random)
	case follows:
		dst = append(appendAccountName(append(dst, `","subject":"`...), drawPopular(&random, 25)), '"')
	case posts:
		dst = append(dst, `","langs":["en"],"text":"`...)
		for range 4 + random.Uint64()%52 {
			dst = append(appendWord(dst, drawPopular(&random, 14)), ' ')
		}
		dst = appendReference(append(dst, `","reply":{"parent":`...), &random)
		dst = append(appendReference(append(dst, `,"root":`...), &random), '}')
	}
	return append(dst, '}')
}

// drawPopular returns a number of up to bitCount bits, whose logarithm is about uniform.
func drawPopular(random *rand.PCG, bitCount uint64) uint32 {
	return uint32(random.Uint64() >> (63 - random.Uint64()%bitCount))
}

func appendReference(dst []byte, random *rand.PCG) []byte {
	dst = append(dst, `{"cid":"bafyrei`...)
	for range 4 {
		dst = appendBase32(dst, random.Uint64(), 13)
	}
	dst = appendAccountName(append(dst, `","uri":"at://`...), drawPopular(random, 25))
	dst = appendKey(append(dst, "/app.bsky.feed.post/"...), dataSetEndUs-int64(random.Uint64()%uint64(yearUs)))
	return append(dst, `"}`...)
}

func appendWord(dst []byte, wordIndex uint32) []byte {
	const letters = "eeeetttaaaooiinnsshhrrdlcumwfgyp"
	bits := hashPair(wordIndex, -4)
	for range 2 + bits>>61 {
		dst, bits = append(dst, letters[bits&31]), bits>>5
	}
	return dst
}
