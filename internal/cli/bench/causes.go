package bench

import (
	"errors"
	"regexp"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
)

// maxCachedCauseCount bounds the memory of a run whose error messages all differ.
const maxCachedCauseCount = 1 << 14

var numberPattern = regexp.MustCompile(`\d+([.:]\d+)*`)

// causeCache maps an error to its text without addresses, shards and sizes. An overloaded generator
// sees a million refusals a second, too many to format each.
type causeCache map[causeKey]string

type causeKey struct {
	operation string
	code      record.Code
	message   string
}

func (c causeCache) getCause(operation string, err error) string {
	key := causeKey{operation: operation}
	if failure, ok := errors.AsType[*client.Error](err); ok {
		key.code, key.message = failure.Code, failure.Message
	} else {
		key.message = err.Error()
	}
	cause, ok := c[key]
	if !ok {
		if len(c) >= maxCachedCauseCount {
			clear(c)
		}
		cause = operation + ": " + numberPattern.ReplaceAllString(err.Error(), "N")
		c[key] = cause
	}
	return cause
}
