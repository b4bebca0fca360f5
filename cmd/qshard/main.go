// Command qshard runs, operates and queries a qshard cluster.
package main

import (
	"os"
	"runtime"

	"github.com/wuhollow/qshard/internal/cli"
)

// heapSampleBytes separates the samples of the heap profile. With the runtime's default of 512 KiB, their stack
// traces take 2 to 3% of a busy event loop.
const heapSampleBytes = 4 << 20

func main() {
	runtime.MemProfileRate = heapSampleBytes
	os.Exit(cli.Main())
}
