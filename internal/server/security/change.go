package security

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

// digestDirectory identifies the content of the files that loadCredentials reads. Modification times would miss the
// swap of a link to an older file.
func digestDirectory(directory string) string {
	digest := sha256.New()
	for _, name := range []string{caCertificateName, nodeCertificateName, nodeKeyName, tokenHashesName} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		_, _ = fmt.Fprintf(digest, "%q %v\n", content, err)
	}
	return string(digest.Sum(nil))
}

// PollChange reports whether the credentials directory differs from what the last Reload read, and is the same as at
// the previous call. A file that is still being copied can be valid, and would revoke the tokens that it lacks.
// It must not run concurrently with itself or with Reload.
func (g *Guard) PollChange() bool {
	if g.directory == "" {
		return false
	}
	previousDigest := g.polledDigest
	g.polledDigest = digestDirectory(g.directory)
	return g.polledDigest == previousDigest && g.polledDigest != g.reloadedDigest
}
