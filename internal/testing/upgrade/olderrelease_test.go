package upgrade

import (
	"slices"
	"syscall"
	"testing"

	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/testing/longtest"
)

// A node of this release must leave a running cluster of an older version unharmed, and open its bucket once all its
// nodes have ended.
func TestLongOlderReleaseIsReplacedOnlyAfterFullStop(t *testing.T) {
	longtest.Require(t)
	t.Parallel()
	for _, version := range []clusterversion.Version{clusterversion.V2, clusterversion.V3} {
		t.Run(releaseCommits[version], func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, version)
			finishLoad := f.startLoad(f.previous)
			f.stopNodes(0)
			argv := slices.Concat([]string{f.current.binary}, f.Nodes[0].Argv[1:])
			f.runCommand(1, "finalize-upgrade", argv...)
			requireSuccess(t, f.Restart(0))
			f.waitUntilReady()
			f.runCommand(0, "", f.previous.binary, "put", "alice", "posts", "1", "before the upgrade")
			finishLoad()
			f.verifyBucket(f.previous, f.Bucket.Location)

			f.stopNodes(0, 1, 2, 3, 4, 5)
			for index := range f.Nodes {
				f.Nodes[index].Argv[0] = f.current.binary
				requireSuccess(t, f.Restart(index))
			}
			f.waitUntilReady()
			defer f.startLoad(f.current)()
			f.runStep(clusterversion.Oldest, len(f.Nodes))
			f.finalizeUpgrade()
			f.runCommand(0, "before the upgrade", f.current.binary, "get", "alice", "posts", "1")
		})
	}
}

func (f *fixture) stopNodes(indexes ...int) {
	for _, index := range indexes {
		requireSuccess(f.t, f.Signal(index, syscall.SIGTERM))
	}
	for _, index := range indexes {
		requireSuccess(f.t, f.WaitForExit(clustertest.NewContext(f.t), index))
	}
}
