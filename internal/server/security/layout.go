package security

import "path/filepath"

const (
	caCertificateName   = "ca.crt"
	nodeCertificateName = "node.crt"
	nodeKeyName         = "node.key"
	tokenHashesName     = "token-hashes"
)

// Layout locates the files that Generate writes. Each subdirectory goes to a different party, so
// that a node holds neither the CA's key nor a token.
type Layout struct {
	Directory string
}

// GetNodeDirectory returns the credentialsDirectory of NewGuard, which every node gets a copy of.
func (l Layout) GetNodeDirectory() string { return filepath.Join(l.Directory, "node") }

// GetClientDirectory returns the directory of the CA's certificate and the tokens.
func (l Layout) GetClientDirectory() string { return filepath.Join(l.Directory, "client") }

// GetAuthorityDirectory returns the directory of the CA's key, which only Renew reads.
func (l Layout) GetAuthorityDirectory() string { return filepath.Join(l.Directory, "authority") }

// GetCAFile returns the path of the certificate that clients trust.
func (l Layout) GetCAFile() string { return filepath.Join(l.GetClientDirectory(), caCertificateName) }

// GetTokenFile returns the path of the token of role.
func (l Layout) GetTokenFile(role Role) string { return l.GetNamedTokenFile(string(role)) }

// GetNamedTokenFile returns the path of a token from CreateToken.
func (l Layout) GetNamedTokenFile(name string) string {
	return filepath.Join(l.GetClientDirectory(), name+".token")
}

func (l Layout) getAuthorityFile() string { return filepath.Join(l.GetAuthorityDirectory(), "ca.pem") }

func (l Layout) getNodeFile(name string) string { return filepath.Join(l.GetNodeDirectory(), name) }
