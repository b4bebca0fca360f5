//go:build linux

package limits

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wuhollow/qshard/internal/format/record"
)

// collection fixes the sizes of its records, so that a request can be drawn to fit its limits.
type collection struct {
	name                 string
	keyBytes, valueBytes int
	keyCount             int
	hasSharedKeyPrefix   bool
	isCounter, isLog     bool
}

// schema has the names and the content that the requests of one seed share.
type schema struct {
	accounts    []string
	collections []*collection
	// text is incompressible but for its alphabet, and the source of all names and values.
	text []byte
}

func choose[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawCount returns limit in half of the cases.
func drawCount(random *rand.Rand, limit int) int {
	return choose(random, 1, 1+random.IntN(limit), limit, limit)
}

func drawSchema(random *rand.Rand) *schema {
	const alphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_"
	const maxCollectionTotalBytes = 12 << 20
	s := &schema{text: make([]byte, 2*record.MaxValueBytes)}
	for index := range s.text {
		s.text[index] = alphabet[random.IntN(len(alphabet))]
	}
	for index := range choose(random, 2, 6, 16) {
		s.accounts = append(s.accounts, s.formatName(index, choose(random, 8, record.MaxAccountBytes), false))
	}
	// Records of 400 bytes reach the limits of a write's operations and bytes at once. Pages of up to 128 KiB are
	// built by workers, and frames over 256 KiB take turns.
	for index, valueBytes := range []int{0, 0, 0, 100, 400, 4000, 60_000, 120_000, 260_000, record.MaxValueBytes} {
		c := &collection{
			name:     s.formatName(index, choose(random, 8, 8, record.MaxCollectionBytes), false),
			keyBytes: choose(random, 8, 24, record.MaxKeyBytes), valueBytes: valueBytes,
			hasSharedKeyPrefix: random.IntN(2) == 0, isCounter: index == 0, isLog: index == 1,
		}
		c.keyCount = min(2*record.MaxOperationCount, maxCollectionTotalBytes/(c.keyBytes+valueBytes))
		s.collections = append(s.collections, c)
	}
	return s
}

// formatName returns a name of sizeBytes that is unique for index. The names of one size sort by index.
func (s *schema) formatName(index, sizeBytes int, hasSharedPrefix bool) string {
	digits := fmt.Sprintf("%06d", index)
	if hasSharedPrefix {
		return strings.Repeat("k", sizeBytes-len(digits)) + digits
	}
	return digits + string(s.text[index*37:][:sizeBytes-len(digits)])
}

func (s *schema) formatKey(c *collection, index int) string {
	return s.formatName(index%c.keyCount, c.keyBytes, c.hasSharedKeyPrefix)
}

// getValue returns the only value that any put stores under a key.
func (s *schema) getValue(account string, c *collection, key string) []byte {
	offset := (xxhash.Sum64String(account) ^ xxhash.Sum64String(key)) % record.MaxValueBytes
	return s.text[offset:][:c.valueBytes]
}

func (s *schema) checkValue(account, collectionName, key string, value []byte) error {
	for _, c := range s.collections {
		if c.name == collectionName && (c.isCounter || bytes.Equal(value, s.getValue(account, c, key))) {
			return nil
		}
	}
	return fmt.Errorf("the record %.8s/%.8s/%.8s has %d bytes that no write has stored",
		account, collectionName, key, len(value))
}
