package devcluster

import (
	"testing"
)

func TestReservedRangesAreDisjoint(t *testing.T) {
	isReserved := map[int]bool{}
	for _, portCount := range []int{1 + 2*600, 1, 13, 32, 33, 256, 13, 13, 13, 13} {
		ports, err := ReservePorts(portCount)
		if err != nil {
			t.Fatal(err)
		}
		defer ports.Release()
		for port := ports.First; port < ports.First+portCount; port++ {
			if isReserved[port] || port >= 32768 {
				t.Fatalf("port %d is reserved twice or is ephemeral", port)
			}
			isReserved[port] = true
		}
		if overlapping := (&PortRange{First: ports.First}); overlapping.acquire(1) == nil {
			t.Fatalf("port %d was acquired twice", ports.First)
		}
	}
	if _, err := ReservePorts(portBlockCount*portBlockSize + 1); err == nil {
		t.Error("more ports were reserved than exist")
	}
}
