package cli

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// ByteSize is a flag value such as 256MiB, 1.5GB or 4096.
type ByteSize int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error {
	byteCount, err := humanize.ParseBytes(string(text))
	// ParseBytes ignores commas, and would read 1,5GiB as 15GiB.
	if err != nil || byteCount > math.MaxInt64 || strings.Contains(string(text), ",") {
		return fmt.Errorf("expected a size such as 256MiB or 1.5GiB but got %q", text)
	}
	*s = ByteSize(byteCount)
	return nil
}
