package benchmark

import (
	"errors"
	"fmt"
	"os"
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
