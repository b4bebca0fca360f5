package testcluster

import (
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// CheckMemory compares each node's peak resident memory since the last call with its --memory-limit.
func (c *Cluster) CheckMemory(name string) {
	var highestBytes, limitBytes uint64
	for _, node := range c.Processes.Nodes {
		peakBytes, err := ReadPeakMemoryBytes(node.PID)
		c.AbortOnError("read a node's memory", err)
		const resetPeak = "5"
		c.AbortOnError("reset a peak", os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID), []byte(resetPeak), 0))
		limitBytes, err = humanize.ParseBytes(findLastFlag(node.Argv, "--memory-limit"))
		c.AbortOnError("parse --memory-limit", err)
		highestBytes = max(highestBytes, peakBytes)
		if peakBytes > limitBytes {
			c.AddViolation(verdict.Safety, "%s: %s used %s, its limit is %s",
				name, node.ID, humanize.IBytes(peakBytes), humanize.IBytes(limitBytes))
		}
	}
	c.AddMeasurement(name+": peak memory of a node", "%s (limit %s)",
		humanize.IBytes(highestBytes), humanize.IBytes(limitBytes))
}

// ReadPeakMemoryBytes returns the peak resident memory of a running process.
func ReadPeakMemoryBytes(pid int) (uint64, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	var kibibytes uint64
	_, rest, _ := strings.Cut(string(content), "VmHWM:")
	_, err = fmt.Sscan(rest, &kibibytes)
	return kibibytes << 10, err
}

func findLastFlag(argv []string, name string) (value string) {
	for index, argument := range argv {
		if attached, ok := strings.CutPrefix(argument, name+"="); ok {
			value = attached
		} else if argument == name && index+1 < len(argv) {
			value = argv[index+1]
		}
	}
	return value
}
