package cli

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// flagsWithEmptyValue are those for which the empty string is a meaningful value: no bound, AWS, no cache.
var flagsWithEmptyValue = []string{
	"cursor", "start", "prefix", "bucket-endpoint", "from-endpoint", "to-endpoint", "advertise", "cache-dir",
}

// flagsWithEmptyVariable also accept an empty environment variable, which clears inherited credentials.
var flagsWithEmptyVariable = []string{"ca-file", "token-file", "credentials-dir"}

// refuseEmptyFlags catches an unset shell variable, which would otherwise act as if its flag were absent.
func refuseEmptyFlags(command *kong.Context) error {
	for _, element := range command.Path {
		if flag := element.Flag; flag != nil && lacksValue(flag) {
			return fmt.Errorf("--%s is empty; give it a value or leave it out", flag.Name)
		}
	}
	for _, flag := range command.Flags() {
		if !lacksValue(flag) || slices.Contains(flagsWithEmptyVariable, flag.Name) {
			continue
		}
		for _, name := range flag.Envs {
			if _, isSet := os.LookupEnv(name); isSet {
				return fmt.Errorf("%s is empty; give it a value or unset it", name)
			}
		}
	}
	return nil
}

// lacksValue reports whether flag is an empty string, and that has no meaning for it.
func lacksValue(flag *kong.Flag) bool {
	return flag.Target.Kind() == reflect.String &&
		flag.Target.Len() == 0 && !slices.Contains(flagsWithEmptyValue, flag.Name)
}

// RevisionFlag is a condition. Unlike the field of client.Write, it cannot be set to the empty string.
type RevisionFlag struct {
	revision client.Revision
	position record.Position
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *RevisionFlag) UnmarshalText(text []byte) error {
	position, err := record.ParsePosition(string(text))
	f.revision, f.position = client.Revision(text), position
	return err
}

// TimeFlag is an RFC 3339 time. It is zero only if the flag is absent.
type TimeFlag struct{ time time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *TimeFlag) UnmarshalText(text []byte) (err error) {
	f.time, err = record.ParseTime("the time", string(text))
	return err
}

func validateConcurrency(concurrency int) error {
	const maxConcurrency = 4096
	if concurrency < 1 || concurrency > maxConcurrency {
		return fmt.Errorf("--concurrency is %d, but must be from 1 to %d", concurrency, maxConcurrency)
	}
	return nil
}
