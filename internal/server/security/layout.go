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

// NodeDirectory is the credentialsDirectory of NewGuard, which every node gets a copy of.
func (l Layout) NodeDirectory() string { return filepath.Join(l.Directory, "node") }

// ClientDirectory holds the CA's certificate and the tokens.
func (l Layout) ClientDirectory() string { return filepath.Join(l.Directory, "client") }

// AuthorityDirectory holds the CA's key, which only Renew reads.
func (l Layout) AuthorityDirectory() string { return filepath.Join(l.Directory, "authority") }

// CAFile is the certificate that clients trust.
func (l Layout) CAFile() string { return filepath.Join(l.ClientDirectory(), caCertificateName) }

// TokenFile holds the token of role.
func (l Layout) TokenFile(role Role) string { return l.NamedTokenFile(string(role)) }

// NamedTokenFile holds a token from CreateToken.
func (l Layout) NamedTokenFile(name string) string {
	return filepath.Join(l.ClientDirectory(), name+".token")
}

func (l Layout) authorityFile() string { return filepath.Join(l.AuthorityDirectory(), "ca.pem") }

func (l Layout) nodeFile(name string) string { return filepath.Join(l.NodeDirectory(), name) }
