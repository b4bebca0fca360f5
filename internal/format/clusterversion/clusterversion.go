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
	// V2 is the version of the last release without rolling upgrades.
	V2 Version = 2
	// V3 is the version of the previous release.
	V3 Version = 3
	// V4 is the version of this release.
	V4 Version = 4
	// Newest is the highest version that this build supports. New clusters start with it.
	Newest = V4
)

const tagSeparator = "/cluster-v"

// TagBuild returns buildVersion with a suffix that names the highest supported version. A node of V2
// accepts no new field in the map, but it stores any build version, so the suffix survives its updates.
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
