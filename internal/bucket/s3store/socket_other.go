//go:build !linux

package s3store

func (directConnection) readSocketState() socketState { return socketState{} }
