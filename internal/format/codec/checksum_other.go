//go:build !amd64

package codec

func updateByVectors(checksum uint32, data []byte) (_ uint32, rest []byte) { return checksum, data }
