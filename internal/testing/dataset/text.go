package dataset

import (
	"math/rand/v2"
	"strings"
	"time"
)

const (
	// base32Digits is in byte order, so keys sort like their numbers.
	base32Digits = "234567abcdefghijklmnopqrstuvwxyz"
	numberDigits = 13
	didPrefix    = "did:plc:"
	maxKeyBytes  = 48
)

func appendBase32(dst []byte, number uint64, digitCount int) []byte {
	for shift := 5 * (digitCount - 1); shift >= 0; shift -= 5 {
		dst = append(dst, base32Digits[number>>shift&31])
	}
	return dst
}

// parseBase32 returns any number for other characters than base32Digits.
func parseBase32(digits string) (number uint64) {
	for _, digit := range []byte(digits) {
		// Bit 6 tells a letter from a decimal digit. A branch would be mispredicted.
		number = number<<5 | uint64(digit-'2'-digit>>6*('a'-'2'-6))&31
	}
	return number
}

func appendAccountName(dst []byte, index uint32) []byte {
	dst = appendBase32(append(dst, didPrefix...), hashPair(index, -2), 12)
	return appendBase32(dst, hashPair(index, -3), 12)
}

// AppendKey appends a TID or, in a collection that is keyed by subject, the DID of the followed
// account or the DID and TID of the liked post.
func (c *Collection) AppendKey(dst []byte, key Key) []byte {
	if c.IsTimeKeyed {
		return appendBase32(dst, uint64(key), numberDigits)
	}
	hash := hashPair(c.AccountIndex, int64(key))
	dst = appendBase32(appendBase32(append(dst, didPrefix...), uint64(key), numberDigits), hash, 24-numberDigits)
	if c.Kind == Likes {
		dst = appendBase32(append(dst, ':'), EndUs-hash%yearUs, numberDigits)
	}
	return dst
}

// FormatKey is AppendKey for a string.
func (c *Collection) FormatKey(key Key) string {
	return string(c.AppendKey(make([]byte, 0, maxKeyBytes), key))
}

// DecodeKey is ParseKey for a text that is known to be valid.
func DecodeKey(text string) Key {
	digits := strings.TrimPrefix(text, didPrefix)
	return Key(parseBase32(digits[:min(len(digits), numberDigits)]))
}

// ParseKey reports false unless FormatKey can produce text.
func (c *Collection) ParseKey(text string) (Key, bool) {
	key := DecodeKey(text)
	return key, text == string(c.AppendKey(make([]byte, 0, maxKeyBytes), key))
}

// ParseWriteTime returns the time that was passed to Collection.NewKey, given the text of the key.
func ParseWriteTime(text string) time.Time {
	number := uint64(DecodeKey(text))
	if strings.HasPrefix(text, didPrefix) {
		number = getSubjectTimeUs(Key(number))
	}
	return time.UnixMicro(int64(number))
}

// AppendValue appends a record in the JSON of the AT Protocol. The mean size is about 250 bytes.
func (c *Collection) AppendValue(dst []byte, key Key) []byte {
	var random rand.PCG
	random.Seed(hashPair(c.AccountIndex, int64(key)), uint64(c.Kind))
	dst = append(append(append(dst, `{"$type":"`...), c.Kind.String()...), `","createdAt":"`...)
	dst = time.UnixMilli(int64(c.getTimeUs(key)/1000)).UTC().AppendFormat(dst, time.RFC3339Nano)
	switch c.Kind {
	case Likes:
		dst = appendReference(append(dst, `","subject":`...), &random)
	case Follows:
		dst = append(appendAccountName(append(dst, `","subject":"`...), drawPopular(&random, 25)), '"')
	case Posts:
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
	dst = appendBase32(append(dst, "/app.bsky.feed.post/"...), EndUs-random.Uint64()%yearUs, numberDigits)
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
