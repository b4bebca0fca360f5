package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

func TestEarlierCopyOfBucketReusesNoRevision(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 8, Directory: t.TempDir()}
	config.NodeArguments = []string{"--ignore-last-map"}
	bucketDirectory, copyDirectory := filepath.Join(config.Directory, "bucket"), filepath.Join(config.Directory, "copy")
	var staleRevisions [32]client.Revision
	// runCluster starts the cluster, calls visit for each account, and stops the cluster.
	runCluster := func(visit func(index int, write func(ifRevision client.Revision) (client.Revision, error))) {
		cluster := clustertest.Start(t, config)
		c := newClient(t, cluster.GetEndpoints())
		for index := range staleRevisions {
			visit(index, func(ifRevision client.Revision) (client.Revision, error) {
				return c.Write(clustertest.NewContext(t), client.Write{
					Account: fmt.Sprint("account-", index),
					Operations: []client.Operation{
						{Collection: "posts", Key: "1", Value: []byte("text"), IfRevision: ifRevision},
					},
				})
			})
		}
		requireSuccess(t, errors.Join(c.Close(), cluster.Stop()))
	}

	runCluster(func(_ int, write func(client.Revision) (client.Revision, error)) {
		_, err := write("")
		requireSuccess(t, err)
	})
	requireSuccess(t, os.CopyFS(copyDirectory, os.DirFS(bucketDirectory)))
	runCluster(func(index int, write func(client.Revision) (client.Revision, error)) {
		var err error
		staleRevisions[index], err = write("")
		requireSuccess(t, err)
	})
	requireSuccess(t, errors.Join(os.RemoveAll(bucketDirectory), os.Rename(copyDirectory, bucketDirectory)))
	runCluster(func(index int, write func(client.Revision) (client.Revision, error)) {
		revision, err := write("")
		requireSuccess(t, err)
		_, err = write(staleRevisions[index])
		if revision <= staleRevisions[index] || !errors.Is(err, client.ErrConditionFailed) {
			t.Errorf("revision %s follows %s, and a write on the latter gave %v", revision, staleRevisions[index], err)
		}
	})
}

func TestCursorBeyondEarlierCopyOfBucketExpires(t *testing.T) {
	t.Parallel()
	config := devcluster.Config{NodeCount: 3, RackCount: 3, ShardCount: 2, Directory: t.TempDir()}
	config.NodeArguments = []string{"--ignore-last-map"}
	bucketDirectory, copyDirectory := filepath.Join(config.Directory, "bucket"), filepath.Join(config.Directory, "copy")
	readChanges := []string{"changes", "--cursor-file", filepath.Join(config.Directory, "cursor")}
	requireSuccess(t, clustertest.Start(t, config).Stop())
	requireSuccess(t, os.CopyFS(copyDirectory, os.DirFS(bucketDirectory)))

	f := newFixture(t, clustertest.Start(t, config))
	f.importLines(200, func(name string) string { return formatImportLine(name, "k", "v") })
	f.runCommand("", readChanges...).expectSuccess()
	requireSuccess(t, errors.Join(f.Stop(), os.RemoveAll(bucketDirectory), os.Rename(copyDirectory, bucketDirectory)))

	f = newFixture(t, clustertest.Start(t, config))
	f.runCommand("", "put", "alice", "c", "k", "at a reused index").expectSuccess()
	f.runCommand("", readChanges...).expectFailure("cursor_expired")
	f.importLines(1000, func(name string) string { return formatImportLine(name, "k", "beyond the cursor") })
	f.runCommand("", readChanges...).expectFailure("cursor_expired")

	// A cursor of this history outlasts a cold start.
	readChanges[2] += "-new"
	f.runCommand("", readChanges...).expectOutput("")
	requireSuccess(t, f.Stop())
	f = newFixture(t, clustertest.Start(t, config))
	f.runCommand("", "put", "alice", "c", "k", "after the cold start").expectSuccess()
	output := f.runCommand("", readChanges...).expectSuccess()
	if strings.Count(output, "\n") != 1 || !strings.Contains(output, "after the cold start") {
		t.Errorf("the changes are %q, expected the one write", output)
	}
}
