package record

import (
	"encoding/binary"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Limits of the data model.
const (
	MaxAccountBytes    = 2048
	MaxCollectionBytes = 512
	MaxKeyBytes        = 512
	MaxValueBytes      = 1 << 20
	MaxOperationCount  = 10_000
	MaxWriteValueBytes = 4 << 20
	// MaxWriteBytes bounds the values, collections and keys of a write together, so that it fits a frame.
	MaxWriteBytes = 5 << 20
	// MaxV4OperationCount is the limit before cluster version 5. Writes that must work at any version keep to it.
	MaxV4OperationCount = 1000
	DefaultPageLimit    = 100
	MaxPageLimit        = 1000
	MaxPageBytes        = 4 << 20

	// RequestIDLifetime is how long after its timestamp a request ID is accepted.
	RequestIDLifetime = 60 * time.Second
	// MaxRequestIDLead is how far a request ID's timestamp may be ahead of the cluster's clock.
	MaxRequestIDLead = 60 * time.Second
)

// ValidateAccount checks an account name.
func ValidateAccount(name []byte) error { return ValidateName("account", name, MaxAccountBytes) }

// ValidateCollection checks a collection name.
func ValidateCollection(name []byte) error {
	return ValidateName("collection", name, MaxCollectionBytes)
}

// ValidateKey checks a record key.
func ValidateKey(name []byte) error { return ValidateName("key", name, MaxKeyBytes) }

// ValidateName checks that name is non-empty UTF-8 of at most maxBytes, without control characters.
func ValidateName(field string, name []byte, maxBytes int) error {
	switch {
	case len(name) == 0:
		return Errorf(CodeInvalidArgument, "%s is empty", field)
	case len(name) > maxBytes:
		return Errorf(CodeTooLarge, "%s has %d bytes, the limit is %d", field, len(name), maxBytes)
	case string(name) == "." || string(name) == "..":
		return Errorf(CodeInvalidArgument, "%s must not be %q", field, string(name))
	}
	for offset := skipPrintableWords(name); offset < len(name); {
		if ' ' <= name[offset] && name[offset] <= '~' {
			offset++
			continue
		}
		character, size := utf8.DecodeRune(name[offset:])
		if character == utf8.RuneError && size == 1 {
			return Errorf(CodeInvalidArgument, "%s is not valid UTF-8 at byte %d", field, offset)
		}
		if unicode.IsControl(character) {
			return Errorf(CodeInvalidArgument, "%s has the control character %U at byte %d", field, character, offset)
		}
		offset += size
	}
	return nil
}

// skipPrintableWords returns the length of a prefix of name that has only printable ASCII. It checks 8 bytes at once.
func skipPrintableWords(name []byte) (offset int) {
	const ones = 0x0101010101010101
	for ; offset+8 <= len(name); offset += 8 {
		// The lowest byte outside ' ' to '~' sets its high bit in one of the terms.
		if word := binary.LittleEndian.Uint64(name[offset:]); (word|(word+ones)|(word-' '*ones))&(0x80*ones) != 0 {
			break
		}
	}
	return offset
}

// MaxTimeUs is later than every commit time, and than every valid expiry.
const MaxTimeUs = 1 << 62

// ConvertTime returns Unix microseconds, and 0 only for the zero time. A time beyond 1 to MaxTimeUs gives the nearer
// bound, which compares alike with every stored time, where time.Time.UnixMicro would overflow.
func ConvertTime(t time.Time) (unixUs int64) {
	switch {
	case t.IsZero():
		return 0
	case t.Before(time.UnixMicro(1)):
		return 1
	case t.After(time.UnixMicro(MaxTimeUs)):
		return MaxTimeUs
	}
	return t.UnixMicro()
}

// ParseTime parses the RFC 3339 time of the parameter field. It never returns the zero time, which stands for now.
func ParseTime(field, text string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	if err != nil {
		return parsed, Errorf(CodeInvalidArgument,
			"%s is %.64q, expected an RFC 3339 time such as 2027-01-08T12:00:00Z", field, text)
	}
	return time.UnixMicro(max(parsed.UnixMicro(), 1)), nil
}

// DefaultQueryTimeout is how long an owner works on a read that names no timeout, whose caller may
// be unable to cancel it.
const DefaultQueryTimeout = 10 * time.Second
