// Package clusterversion numbers the sets of peer frames and stored formats that a cluster may use.
//
// The cluster map holds the version in force. It rises when an operator finalizes an upgrade, which is
// possible only once every older process is dead, and it never falls. Two rules follow:
//
//   - A node sends and stores only what the version in its own map allows.
//   - A node reads everything that it understands, whatever its map says. Nodes adopt a map at different
//     moments and keep their connections, so each frame and object must identify its own layout.
package clusterversion

import (
	"strconv"
	"strings"
)

// Version is a cluster version.
type Version uint8

const (
	// V2 and V3 are versions of earlier releases. This build opens their buckets, and runs beside none of their nodes.
	V2 Version = 2
	V3 Version = 3
	// V4 and V5 are the versions of the two previous releases.
	V4 Version = 4
	V5 Version = 5
	// V6 is the version of this release.
	V6 Version = 6
	// Oldest is the lowest version that this build runs. It reads an older map as one of this version.
	Oldest = V4
	// Newest is the highest version that this build supports. New clusters start with it.
	Newest = V6
)

const tagSeparator = "/cluster-v"

// TagBuild returns buildVersion with a suffix that names the highest supported version.
func TagBuild(buildVersion string, supported Version) string {
	return buildVersion + tagSeparator + strconv.Itoa(int(supported))
}

// ParseBuild is the inverse of TagBuild. A build without the suffix supports V2.
func ParseBuild(tagged string) (buildVersion string, supported Version) {
	buildVersion, suffix, _ := strings.Cut(tagged, tagSeparator)
	number, err := strconv.ParseUint(suffix, 10, 8)
	if err != nil {
		return tagged, V2
	}
	return buildVersion, Version(number)
}
