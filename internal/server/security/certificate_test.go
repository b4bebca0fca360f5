package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReloadRefusesDamagedAuthority(t *testing.T) {
	layout := generateLayout(t)
	guard, path := loadTestGuard(t, layout), filepath.Join(layout.GetNodeDirectory(), caCertificateName)
	own, err := os.ReadFile(path)
	requireNoError(t, err)
	content, err := os.ReadFile(generateLayout(t).GetCAFile())
	requireNoError(t, err)
	next := string(content)
	reloadWith := func(text string) error {
		requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
		return guard.Reload()
	}
	for name, damaged := range map[string]string{
		"no end": next[:len(next)/2] + "\n", "no start": next[len(next)/2:],
		"invalid base64": strings.Replace(next, "MII", "M!I", 1), "invalid DER": strings.Replace(next, "MII", "AAA", 1),
	} {
		for _, text := range []string{string(own) + damaged, damaged + string(own)} {
			if err := reloadWith(text); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("a certificate with %s gave %v, expected an error that names the file", name, err)
			}
		}
	}
	requireNoError(t, reloadWith("# current\n"+string(own)+"\n# next\n"+next))
}
