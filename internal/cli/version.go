package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"
)

// VersionCommand prints the build's version.
type VersionCommand struct{}

// Run implements the command.
func (*VersionCommand) Run(streams *Streams) error {
	_, err := fmt.Fprintf(streams.Output, "qshard %s (%s, %s/%s)\n",
		getVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}

// getVersion returns the module version, which the go command derives from the tag or commit.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(unknown)"
}
