package benchmark

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// listCPUs returns the CPUs that this process may use.
func listCPUs() (cpus []int, _ error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// CPUs are those of each role in a measurement of capacity.
type CPUs struct{ Owner, Followers, Generator []int }

// DivideCPUs gives the owner coreCount of the CPUs that this process may use, and its followers as many.
func DivideCPUs(coreCount int) (CPUs, error) {
	cpus, err := listCPUs()
	if err != nil {
		return CPUs{}, err
	}
	if coreCount < 1 || 2*coreCount >= len(cpus) {
		return CPUs{}, fmt.Errorf("--cores is %d, expected at least 1 and under half of the %d CPUs",
			coreCount, len(cpus))
	}
	return CPUs{cpus[:coreCount], cpus[coreCount : 2*coreCount], cpus[2*coreCount:]}, nil
}

// PinGenerator restricts this process.
func (c CPUs) PinGenerator() error {
	runtime.GOMAXPROCS(len(c.Generator))
	return pinProcess(os.Getpid(), c.Generator)
}

// pinProcess restricts all threads of a running process to cpus. A new thread inherits its creator's set, so
// the passes end with one that finds no further thread.
func pinProcess(processID int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	for isPinned, previousCount := map[int]bool{}, -1; len(isPinned) > previousCount; {
		previousCount = len(isPinned)
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // The directory has only numbers.
			if err := unix.SchedSetaffinity(threadID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			isPinned[threadID] = true
		}
	}
	return nil
}
