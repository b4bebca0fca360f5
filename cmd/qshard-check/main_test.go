package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestEachCommandHasItsOwnClusterDefaults(t *testing.T) {
	for arguments, expected := range map[string]string{
		"run backlog":           "12 256 0",
		"benchmark spike":       "6 0 1073741824",
		"throughput writes:100": "60 4096 0",
		"storage fill":          "6 4096 268435456",
	} {
		command, err := newParser(t.Context()).Parse(strings.Fields(arguments))
		if err != nil {
			t.Fatalf("%s: %v", arguments, err)
		}
		getValue := func(name string) int64 {
			index := slices.IndexFunc(command.Flags(), func(flag *kong.Flag) bool { return flag.Name == name })
			return command.Flags()[index].Target.Int()
		}
		if actual := fmt.Sprint(getValue("nodes"), getValue("shards"), getValue("memory-limit")); actual != expected {
			t.Errorf("%s: the nodes, shards and memory limit are %s, expected %s", arguments, actual, expected)
		}
	}
}
