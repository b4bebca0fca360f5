package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// Reserved ranges lie below Linux's ephemeral ports (32768 and up), so an outgoing connection
// cannot take the port of a node that is being restarted.
const (
	firstReservablePort = 10240
	portBlockSize       = 32
	portBlockCount      = 300
)

// The stand-in has the base port, then come all HTTP ports, then all binary ports. A node's ports
// do not depend on NodeCount, because only a process on the same port proves that its predecessor
// is dead.
func (c *Config) countPorts() int                 { return 1 + 2*c.MaxNodeCount }
func (c *Config) getHTTPPort(nodeIndex int) int   { return c.BasePort + 1 + nodeIndex }
func (c *Config) getBinaryPort(nodeIndex int) int { return c.getHTTPPort(nodeIndex) + c.MaxNodeCount }

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// checkPorts fails if a port that the initial processes need is in use.
func (c *Config) checkPorts() error {
	var ports []int
	if c.hasStandIn() {
		ports = append(ports, c.BasePort)
	}
	for nodeIndex := range c.NodeCount {
		ports = append(ports, c.getHTTPPort(nodeIndex), c.getBinaryPort(nodeIndex))
	}
	for _, port := range ports {
		if err := checkPort(port); err != nil {
			return fmt.Errorf("port %d is not available; stop the process that uses it or choose another base port: %w",
				port, err)
		}
	}
	return nil
}

// checkPort binds without listening. A child that another goroutine is starting inherits the socket
// until its exec, and a listening one would keep the port busy for that time.
func checkPort(port int) error {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(descriptor)
	return errors.Join(
		syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}))
}

// PortRange is a range of free loopback ports that no other PortRange on this machine overlaps.
type PortRange struct {
	First int
	// locks are abstract Unix sockets, one for each block. The kernel releases them with the process.
	locks []net.Listener
}

// ReservePorts finds portCount consecutive free ports.
func ReservePorts(portCount int) (*PortRange, error) {
	blockCount := (portCount + portBlockSize - 1) / portBlockSize
	// The order is random so that a stray client of a finished cluster rarely reaches a new one.
	err := errors.New("the range is too long")
	for _, firstBlock := range rand.Perm(max(portBlockCount-blockCount+1, 0)) {
		ports := &PortRange{First: firstReservablePort + firstBlock*portBlockSize}
		err = ports.acquire(portCount)
		if err == nil {
			return ports, nil
		}
		ports.Release()
	}
	return nil, fmt.Errorf("reserve %d consecutive ports: %w", portCount, err)
}

func (r *PortRange) acquire(portCount int) error {
	for offset := range portCount {
		if offset%portBlockSize == 0 {
			lock, err := net.Listen("unix", fmt.Sprintf("@qshard-ports-%d", r.First+offset))
			if err != nil {
				return err
			}
			r.locks = append(r.locks, lock)
		}
		if err := checkPort(r.First + offset); err != nil {
			return err
		}
	}
	return nil
}

// Release lets others reserve the ports.
func (r *PortRange) Release() {
	for _, lock := range r.locks {
		lock.Close()
	}
	r.locks = nil
}
