package dataset

import (
	"encoding/json"
	"testing"
	"time"
)

func TestDataSetHasItsStatedShape(t *testing.T) {
	const accountCount = 100_000
	var recordCount, valueBytes int
	for index := range uint32(accountCount) {
		account := Accounts{Records: 500}.GetShape(1, 1).GetAccount(index)
		for kind := range KindCount {
			c := account.GetCollection(kind)
			key := c.GetKey(c.RecordCount - 1)
			value := c.AppendValue(nil, key)
			if !json.Valid(value) || c.getTimeUs(key) >= EndUs {
				t.Fatalf("collection %+v ends with the record %s", c, value)
			}
			recordCount, valueBytes = recordCount+c.RecordCount, valueBytes+len(value)*sixths[kind]
		}
	}
	meanCount, meanBytes := recordCount/accountCount, valueBytes/accountCount/6
	if meanCount < 470 || meanCount > 530 || meanBytes < 240 || meanBytes > 270 {
		t.Errorf("an account has %d records of %d bytes, expected 500 of 250", meanCount, meanBytes)
	}
}

func TestKeysSortByRankAndParse(t *testing.T) {
	now := time.Now().Truncate(time.Microsecond)
	for index := range uint32(300) {
		account := Accounts{Records: 100}.GetShape(1, 1).GetAccount(index)
		c, previous := account.GetCollection(Kind(index%uint32(KindCount))), ""
		for rank := range c.RecordCount {
			key := c.GetKey(rank)
			text := c.FormatKey(key)
			parsed, isValid := c.ParseKey(text)
			if text <= previous || !isValid || parsed != key || c.FindRank(key) != rank || c.FindRank(key-1) != rank-1 {
				t.Fatalf("rank %d of %+v has the key %s after %s", rank, c, text, previous)
			}
			previous = text
		}
		if parsed := ParseWriteTime(c.FormatKey(c.NewKey(now))); !parsed.Equal(now) {
			t.Fatalf("the write time of a new key of %+v is %v, expected %v", c, parsed, now)
		}
	}
}
