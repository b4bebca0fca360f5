package security

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var allRoles = []Role{RoleRead, RoleWrite, RoleAdmin, RoleMonitor}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateLayout(t testing.TB, hosts ...string) Layout {
	t.Helper()
	layout := Layout{filepath.Join(t.TempDir(), "credentials")}
	requireNoError(t, Generate(layout.Directory, hosts))
	return layout
}

func loadTestGuard(t testing.TB, layout Layout) *Guard {
	t.Helper()
	guard, err := NewGuard(layout.GetNodeDirectory(), false)
	requireNoError(t, err)
	return guard
}

func readToken(t testing.TB, layout Layout, role Role) string {
	t.Helper()
	token, err := ReadTokenFile(layout.GetTokenFile(role))
	requireNoError(t, err)
	return token
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return content
}

func TestSecretsArePrivateAndAbsentFromTheNodeDirectory(t *testing.T) {
	layout := generateLayout(t)
	_, authorityKey, _ := bytes.Cut(readFile(t, layout.getAuthorityFile()), []byte("BEGIN PRIVATE KEY"))
	secrets := [][]byte{authorityKey}
	for _, role := range allRoles {
		secrets = append(secrets, []byte(readToken(t, layout, role)))
	}
	requireNoError(t, filepath.Walk(layout.Directory, func(path string, info fs.FileInfo, err error) error {
		requireNoError(t, err)
		if filepath.Ext(path) != ".crt" && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		for _, secret := range secrets {
			if filepath.Dir(path) == layout.GetNodeDirectory() && bytes.Contains(readFile(t, path), secret) {
				t.Errorf("%s holds a token or the CA's key", path)
			}
		}
		return nil
	}))
}

func TestGenerateNeverOverwrites(t *testing.T) {
	layout := generateLayout(t)
	token := readToken(t, layout, RoleAdmin)
	requireNoError(t, os.RemoveAll(layout.GetAuthorityDirectory()))
	if err := Generate(layout.Directory, nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("Generate returned %v, expected ErrExist", err)
	}
	if _, err := os.Stat(layout.GetAuthorityDirectory()); err == nil || readToken(t, layout, RoleAdmin) != token {
		t.Error("a refused Generate changed the directory")
	}
}

func TestGenerateRefusesMalformedHosts(t *testing.T) {
	for _, host := range []string{"", "db:7401", "https://db", "a b", "*", "a..b", "é.example"} {
		directory := filepath.Join(t.TempDir(), "credentials")
		if err := Generate(directory, []string{host}); err == nil {
			t.Errorf("host %q was accepted", host)
		}
		if _, err := os.Stat(directory); err == nil {
			t.Errorf("host %q left a directory", host)
		}
	}
}

func TestRenewExtendsAnExpiredCertificateAndAddsHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := generateLayout(t, "*.db.example", "192.0.2.7")
		time.Sleep(nodeLifetime + time.Hour)
		if _, err := NewGuard(layout.GetNodeDirectory(), false); err == nil ||
			!strings.Contains(err.Error(), "expired") {
			t.Fatalf("NewGuard returned %v for an expired certificate", err)
		}
		requireNoError(t, Renew(layout.Directory, []string{"new.example"}))
		guard := loadTestGuard(t, layout)
		if lifetime := time.Until(guard.CertificateExpiry()); lifetime != nodeLifetime {
			t.Errorf("the lifetime is %v, expected %v", lifetime, nodeLifetime)
		}
		for _, host := range []string{"n1.db.example", "192.0.2.7", "new.example", "localhost", "127.0.0.1", "::1"} {
			requireNoError(t, guard.getCertificate().Leaf.VerifyHostname(host))
		}
	})
}

func TestRenewRefusesAForeignOrExpiredAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout, other := generateLayout(t), generateLayout(t)
		requireNoError(t, os.WriteFile(other.getAuthorityFile(), readFile(t, layout.getAuthorityFile()),
			secretFileMode))
		if err := Renew(other.Directory, nil); err == nil || !strings.Contains(err.Error(), "did not issue") {
			t.Errorf("Renew returned %v for another cluster's CA", err)
		}
		loadTestGuard(t, other)
		time.Sleep(authorityLifetime + time.Hour)
		if err := Renew(layout.Directory, nil); err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("Renew returned %v for an expired CA", err)
		}
	})
}

func TestReadTokenFileRefusesOtherFilesWithoutQuotingThem(t *testing.T) {
	for _, content := range []string{"", "\n", "secret secret", "secret\r\nHeader: x", strings.Repeat("secret", 100)} {
		path := filepath.Join(t.TempDir(), "token")
		requireNoError(t, os.WriteFile(path, []byte(content), secretFileMode))
		if _, err := ReadTokenFile(path); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("content %q: error %v", content, err)
		}
	}
}

func FuzzParseTokenHashes(f *testing.F) {
	f.Add("# comment\n" + formatTokenHash(RoleAdmin, "a") + "\n" + formatTokenHash(RoleRead, "b"))
	f.Add(formatTokenHash("peer", "a"))
	f.Add("read qshard_read_PASTED")
	f.Add("read 00")
	f.Add("token " + strings.Repeat("00", 32) + ` {"name":"a","allow":["read"],"collections":["c"]}`)
	f.Fuzz(func(t *testing.T, text string) {
		hashes, err := parseTokenHashes(text)
		if (err == nil) != (len(hashes) > 0) || err != nil && strings.Contains(err.Error(), "qshard_") {
			t.Fatalf("%d hashes, error %v", len(hashes), err)
		}
		for _, hash := range hashes {
			if hash.Permission.Has(PermissionPeer) {
				t.Fatal("a token has the peer permission")
			}
		}
	})
}
