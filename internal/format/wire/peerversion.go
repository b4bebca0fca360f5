package wire

import "github.com/wuhollow/qshard/internal/format/clusterversion"

// GetPeerProtocolVersion returns what a node announces to peers while its map has version.
func GetPeerProtocolVersion(version clusterversion.Version) int { return int(version) - 1 }

// IsPeerProtocolSupported does not depend on the map, because nodes learn of a finalization at different moments.
func IsPeerProtocolSupported(announced int) bool {
	return announced >= GetPeerProtocolVersion(clusterversion.Oldest) &&
		announced <= GetPeerProtocolVersion(clusterversion.Newest)
}
