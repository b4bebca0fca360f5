package checker

import (
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/testing/guarantee"
)

// getErasureDeadline returns the time within which the nodes must confirm an erasure.
func (c *Config) getErasureDeadline() time.Duration {
	words := strings.Fields(strings.ReplaceAll(strings.Join(c.NodeArguments, " "), "=", " "))
	for index, word := range slices.Backward(words) {
		if delay, err := time.ParseDuration(word); err == nil && index > 0 && words[index-1] == "--erasure-delay" {
			return guarantee.GetErasureCompletionDeadline(delay)
		}
	}
	return guarantee.DefaultErasureDeadline
}

func configureErasureProbes(c *Config) {
	checkpointAndEraseOften(c)
	c.Load.Sequential.ProbeCount = max(c.Load.Sequential.ProbeCount, 8)
}

// runErasureDeadline outlasts the deadline of each probe, so that an unfinished erasure is a violation.
func runErasureDeadline(h *harness) {
	h.Sleep(h.config.Load.Sequential.DeleteAfter + h.config.getErasureDeadline() + guarantee.FlushDeadline)
}
