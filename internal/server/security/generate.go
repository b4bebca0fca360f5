package security

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
)

const (
	directoryMode  fs.FileMode = 0o700
	secretFileMode fs.FileMode = 0o600
	publicFileMode fs.FileMode = 0o644
)

type outputFile struct {
	path    string
	content []byte
	mode    fs.FileMode
}

// Generate writes a new CA, a node certificate and a token for each role under directory, as
// Layout describes. hosts are the names and addresses that HTTPS clients such as curl will use.
// It never replaces existing credentials.
func Generate(directory string, hosts []string) error {
	layout := Layout{directory}
	files, err := generateFiles(layout, hosts, time.Now())
	if err != nil {
		return err
	}
	subdirectories := []string{layout.GetAuthorityDirectory(), layout.GetNodeDirectory(), layout.GetClientDirectory()}
	for _, subdirectory := range subdirectories {
		if _, err := os.Lstat(subdirectory); err == nil {
			return fmt.Errorf("%s: %w; credentials are never overwritten, so choose another directory",
				subdirectory, fs.ErrExist)
		}
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	// Mkdir fails on an existing directory, so two concurrent calls can't mix their files.
	for _, subdirectory := range subdirectories {
		if err := os.Mkdir(subdirectory, directoryMode); err != nil {
			return err
		}
	}
	for _, file := range files {
		if err := os.WriteFile(file.path, file.content, file.mode); err != nil {
			return err
		}
	}
	return nil
}

func generateFiles(layout Layout, hosts []string, now time.Time) ([]outputFile, error) {
	template, err := newNodeTemplate(now, hosts)
	if err != nil {
		return nil, err
	}
	authority, err := generateKeyPair(newAuthorityTemplate(now), nil)
	if err != nil {
		return nil, err
	}
	issuer, err := tls.X509KeyPair(authority.certificate, authority.key)
	if err != nil {
		return nil, err
	}
	node, err := generateKeyPair(template, &issuer)
	if err != nil {
		return nil, err
	}
	files := []outputFile{
		{layout.getAuthorityFile(), slices.Concat(authority.certificate, authority.key), secretFileMode},
		{layout.GetCAFile(), authority.certificate, publicFileMode},
		{layout.getNodeFile(caCertificateName), authority.certificate, publicFileMode},
		{layout.getNodeFile(nodeCertificateName), node.certificate, publicFileMode},
		{layout.getNodeFile(nodeKeyName), node.key, secretFileMode},
	}
	var hashes []byte
	for _, role := range []Role{RoleRead, RoleWrite, RoleAdmin, RoleMonitor} {
		token := generateToken(role)
		hashes = append(hashes, formatTokenHash(role, token)...)
		files = append(files, outputFile{layout.GetTokenFile(role), []byte(token + "\n"), secretFileMode})
	}
	return append(files, outputFile{layout.getNodeFile(tokenHashesName), hashes, secretFileMode}), nil
}

// Renew replaces the node certificate under directory by one with a new expiry time, for its
// present names and additionalHosts. The keys and tokens stay, so clients need no change.
func Renew(directory string, additionalHosts []string) error {
	layout := Layout{directory}
	issuer, err := tls.LoadX509KeyPair(layout.getAuthorityFile(), layout.getAuthorityFile())
	if err != nil {
		return fmt.Errorf("load the CA: %w", err)
	}
	current, err := loadNodeCertificate(layout.GetNodeDirectory())
	if err != nil {
		return err
	}
	if err := current.Leaf.CheckSignatureFrom(issuer.Leaf); err != nil {
		return fmt.Errorf("%s did not issue %s, so clients would refuse the renewal: %w",
			layout.getAuthorityFile(), layout.getNodeFile(nodeCertificateName), err)
	}
	if expiry := issuer.Leaf.NotAfter; time.Now().After(expiry) {
		return fmt.Errorf("the CA in %s expired on %s; generate new credentials",
			layout.getAuthorityFile(), expiry.Format(time.DateOnly))
	}
	hosts := slices.Concat(current.Leaf.DNSNames, additionalHosts)
	for _, address := range current.Leaf.IPAddresses {
		hosts = append(hosts, address.String())
	}
	template, err := newNodeTemplate(time.Now(), hosts)
	if err != nil {
		return err
	}
	certificate, err := signCertificate(template, current.Leaf.PublicKey, &issuer)
	if err != nil {
		return err
	}
	path := layout.getNodeFile(nodeCertificateName)
	if err := os.WriteFile(path+".new", certificate, publicFileMode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
