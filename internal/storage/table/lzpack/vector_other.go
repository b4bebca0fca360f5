//go:build !amd64

package lzpack

var hasVectors = false

func decodeVectors(*progress, []byte, []byte, int) {}
