package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// isMapKey reports whether key is the root of the map, a numbered object or a proposal.
func isMapKey(key string) bool {
	return key == clustermap.Key || strings.HasPrefix(key, clustermap.NumberedKeyPrefix)
}

// isMapPut reports whether request tries to commit a version of the map.
func isMapPut(request *BucketRequest) bool {
	if request.Method != MethodPut || !isMapKey(request.Key) || isProposalPut(request) {
		return false
	}
	next, err := clustermap.Decode(request.Data)
	if err != nil {
		return false
	}
	firstVersion := request.Process.cluster.checker.mapCommits.firstNumberedBase
	return (request.Key != clustermap.Key) == (firstVersion != 0 && next.Version > firstVersion)
}

// mapCommits is the checker's record of the committed versions.
type mapCommits struct {
	contents map[uint64][]byte
	// firstNumberedBase is the first version whose next version a numbered object commits, or 0.
	firstNumberedBase uint64
	rootVersion       uint64
	newestNumberedKey string
	// Until rolledBackUntil, the bucket had lost all versions after rolledBackVersion.
	rolledBackVersion uint64
	rolledBackUntil   time.Duration
}

func (m *mapCommits) record(committed *clustermap.Map, data []byte) {
	if m.contents == nil {
		m.contents = map[uint64][]byte{}
	}
	m.contents[committed.Version] = data
	if m.firstNumberedBase == 0 && committed.HasNumberedNextVersion() {
		m.firstNumberedBase = committed.Version
	}
}

// observeMapObject checks that every object but a proposal commits the next version or repeats a committed one.
func (k *checker) observeMapObject(request *BucketRequest) error {
	m := &k.mapCommits
	_, number, isNumbered := clustermap.ParseNumberedKey(request.Key)
	if request.Key != clustermap.Key {
		m.newestNumberedKey = max(m.newestNumberedKey, request.Key)
	}
	if clustermap.IsTombstone(request.Data) {
		if isNumbered && number >= m.rootVersion {
			k.failf("P4", "%v replaced %s before the root had a later version", request.Process, request.Key)
		}
		return nil
	} else if isProposalPut(request) {
		return nil
	}
	stored, err := clustermap.Decode(request.Data)
	if err != nil {
		return err
	}
	if !isNumbered {
		m.rootVersion = max(m.rootVersion, stored.Version)
	}
	// A copy of cluster version 4 may be of a map that an earlier release has encoded.
	isEarlierCopy := isNumbered && !stored.HasNumberedNextVersion()
	if stored.Version <= k.current.Version && (isEarlierCopy || bytes.Equal(request.Data, m.contents[stored.Version])) {
		return nil
	} else if !isMapPut(request) {
		k.failf("P4", "%v stored %s with a map that was not committed", request.Process, request.Key)
	}
	return k.observeMap(request.Data)
}

// isNeededMapObject is false only for what cluster version 4 deletes: the copies and proposals before its newest.
func (k *checker) isNeededMapObject(key string) bool {
	m := &k.mapCommits
	_, number, _ := clustermap.ParseNumberedKey(key)
	return key == clustermap.Key || key == m.newestNumberedKey ||
		m.firstNumberedBase != 0 && number >= m.firstNumberedBase
}

// getNewestMapKey returns the key of the object that has committed the newest version.
func (c *Cluster) getNewestMapKey() string {
	if base := c.checker.mapCommits.firstNumberedBase; base != 0 && c.GetMap().Version > base {
		return clustermap.GetNumberedKey(c.GetMap())
	}
	return clustermap.Key
}

// isOnlyEvidenceOfNewestMap reports whether no root, flush or running process can show the loss of key.
func (c *Cluster) isOnlyEvidenceOfNewestMap(key string) bool {
	return key == c.getNewestMapKey() && c.checker.mapCommits.rootVersion < c.GetMap().Version &&
		!slices.ContainsFunc(c.Nodes, (*Node).isRunning) && !c.checker.hasFlushInNewestMap()
}

// hasFlushInNewestMap reports whether the bucket has an entry of an epoch that the newest version began.
func (k *checker) hasFlushInNewestMap() bool {
	for _, s := range k.shards {
		for _, epoch := range s.epochs {
			if epoch.storedIndex > 0 && epoch.configuredIn != nil && epoch.configuredIn.Version == k.current.Version {
				return true
			}
		}
	}
	return false
}

// recordMapRollback notes whether the root and the numbered objects all lack the newest versions at this time.
func (k *checker) recordMapRollback() {
	if _, isDamaged := k.bucket.originals[k.getNewestMapKey()]; !isDamaged {
		return
	}
	root, err := clustermap.Decode(k.GetObject(clustermap.Key))
	if err != nil || root.ClusterID != k.current.ClusterID {
		return
	}
	version := root.Version
	for _, key := range k.ListKeys(clustermap.NumberedKeyPrefix) {
		_, number, _ := clustermap.ParseNumberedKey(key)
		version = max(version, number)
	}
	if version < k.current.Version {
		k.mapCommits.rolledBackVersion, k.mapCommits.rolledBackUntil = version, k.now
	}
}
