package wire

import "github.com/wuhollow/qshard/internal/format/clusterversion"

// GetPeerProtocolVersion returns what a node announces to peers while its map has version. A node of
// cluster version 2 demands its own number, so it exits if it meets a finalized cluster before it has joined.
func GetPeerProtocolVersion(version clusterversion.Version) int { return int(version) - 1 }

// IsPeerProtocolSupported does not depend on the map, because nodes learn of a finalization at different moments.
func IsPeerProtocolSupported(announced int) bool {
	return announced >= GetPeerProtocolVersion(clusterversion.V2) &&
		announced <= GetPeerProtocolVersion(clusterversion.Newest)
}
