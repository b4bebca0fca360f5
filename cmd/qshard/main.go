// Command qshard runs, operates and queries a qshard cluster.
package main

import (
	"os"

	"github.com/wuhollow/qshard/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
