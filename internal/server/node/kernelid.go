package node

import (
	"os"
	"strings"
)

// readKernelID returns clustermap.Identity.KernelID, or "" if /proc does not show it. The kernel reuses a
// namespace's number only after its last process has ended, so an equal number is proof in that case too.
func readKernelID() string {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceErr := os.Readlink("/proc/self/ns/net")
	if bootErr != nil || namespaceErr != nil {
		return ""
	}
	return strings.TrimSpace(string(bootID)) + " " + namespace
}
