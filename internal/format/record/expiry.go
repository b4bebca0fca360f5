package record

import (
	"fmt"
	"time"

	"github.com/wuhollow/qshard/internal/format/codec"
)

const (
	// MaxExpiresIn bounds Operation.ExpiresInMs.
	MaxExpiresIn = 100 * 365 * 24 * time.Hour
	// MaxExpiresAtMs is the last millisecond that RFC 3339 can express.
	MaxExpiresAtMs = 253_402_300_799_999
)

// ConvertExpiry returns the Operation.ExpiresAtMs of t, which is 0 only for the zero time.
func ConvertExpiry(t time.Time) (unixMs int64) {
	if t.IsZero() {
		return 0
	}
	return max(ConvertTime(t)/1000, 1)
}

// HasExpiry reports whether the operation gives its record an expiry, which needs cluster version 5.
func (o *Operation) HasExpiry() bool { return o.ExpiresAtMs|o.ExpiresInMs != 0 }

// readExpiry reads the fields that flags announce. They have a fixed width, so that a memtable finds the first.
func (o *Operation) readExpiry(d *codec.Decoder, flags byte) {
	if flags&flagExpiresAt != 0 {
		o.ExpiresAtMs = readNonzero(d)
	}
	if flags&flagExpiresIn != 0 {
		o.ExpiresInMs = readNonzero(d)
	}
}

func readNonzero(d *codec.Decoder) int64 {
	value := d.ReadUint64()
	if value == 0 {
		d.Fail()
	}
	return int64(value)
}

func appendNonzero(dst []byte, value int64) []byte {
	if value == 0 {
		return dst
	}
	return codec.AppendUint64(dst, uint64(value))
}

// describeExpiryProblem returns "" for a valid operation.
func (o *Operation) describeExpiryProblem() string {
	switch {
	case !o.HasExpiry():
	case o.Delete || o.Kind == OperationCheck:
		return "stores no record, but has expires_in or expires_at"
	case o.ExpiresAtMs != 0 && o.ExpiresInMs != 0:
		return "has both expires_in and expires_at"
	case o.ExpiresInMs < 0 || o.ExpiresInMs > MaxExpiresIn.Milliseconds():
		return fmt.Sprintf("has an expires_in of %d ms, expected 1 ms to 100 years", o.ExpiresInMs)
	case o.ExpiresAtMs < 0 || o.ExpiresAtMs > MaxExpiresAtMs:
		return "has an expires_at after the year 9999"
	}
	return ""
}

// RemoveExpiry returns the result of EncodeAsChange for a client that cannot decode ExpiresAtMs.
func RemoveExpiry(encoded []byte) []byte {
	write, hasExpiry := ViewWrite(encoded), false
	for _, operation := range write.Operations() {
		hasExpiry = hasExpiry || operation.HasExpiry()
	}
	if !hasExpiry {
		return encoded
	}
	result := AppendWriteHeader(make([]byte, 0, len(encoded)), &write.WriteHeader)
	for _, operation := range write.Operations() {
		operation.ExpiresAtMs = 0
		result = AppendOperation(result, &operation)
	}
	return result
}

// ParseDuration parses the positive duration of the parameter field.
func ParseDuration(field, text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return 0, Errorf(CodeInvalidArgument,
			"%s is %.64q, expected a positive duration such as 30s or 24h", field, text)
	}
	return duration, nil
}
