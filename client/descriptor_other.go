//go:build !unix

package client

import (
	"errors"
	"fmt"
	"syscall"
)

var errManualPolling = fmt.Errorf("Options.ManualPolling requires Unix: %w", errors.ErrUnsupported)

type descriptor struct{}

func duplicateDescriptor(syscall.RawConn) (*descriptor, error) { return nil, errManualPolling }

func (*descriptor) read([]byte) (int, error)  { return 0, errManualPolling }
func (*descriptor) write([]byte) (int, error) { return 0, errManualPolling }
func (*descriptor) close() error              { return errManualPolling }

// newNonblockingWriter leaves all writing to the connection's goroutine.
func newNonblockingWriter(syscall.RawConn) func([]byte) (int, error) {
	return func([]byte) (int, error) { return 0, nil }
}
