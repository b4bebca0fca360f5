package bucket

import (
	"context"
	"hash/crc32"
)

// CopyFunc makes one store's server create key with the content of sourceKey in another, if that has sourceETag.
// It returns ErrPreconditionFailed if key exists or sourceKey has changed. After any other error, the outcome is
// unknown.
type CopyFunc func(ctx context.Context, sourceKey, sourceETag, key string) (Copy, error)

// Copy is what a server reports of the object that it has created.
type Copy struct {
	ETag string
	// Checksum is the result of ComputeChecksum. Some servers report none.
	Checksum    uint32
	HasChecksum bool
}

// ComputeChecksum returns the CRC-32 that S3 keeps for an object.
func ComputeChecksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) }
