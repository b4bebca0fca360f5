package sysinfo

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestGrowDescriptorTable(t *testing.T) {
	GrowDescriptorTable()
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	_, field, _ := strings.Cut(string(status), "FDSize:")
	var slotCount int64
	_, err = fmt.Sscan(field, &slotCount)
	if expected := min(GetDescriptorLimit(), maxReservedDescriptorCount); err != nil || slotCount < expected {
		t.Errorf("the table has %d slots, expected at least %d; the error is %v", slotCount, expected, err)
	}
}
