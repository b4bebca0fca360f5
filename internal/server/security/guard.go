package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Guard authenticates a node's callers. It is immutable, and safe for concurrent use.
type Guard struct {
	// serverTLS, peerTLS and tokenHashes are nil without credentials.
	serverTLS, peerTLS *tls.Config
	tokenHashes        []tokenHash
	certificateExpiry  time.Time
	isLoopbackOnly     bool
}

// NewGuard loads credentialsDirectory, a copy of Layout.NodeDirectory. With an empty
// credentialsDirectory every caller has PermissionAll, which is refused unless all of
// listenAddresses are on loopback or insecure is set.
func NewGuard(credentialsDirectory string, insecure bool, listenAddresses ...string) (*Guard, error) {
	if credentialsDirectory != "" {
		return loadGuard(credentialsDirectory)
	}
	guard := &Guard{isLoopbackOnly: true}
	for _, address := range listenAddresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return nil, fmt.Errorf("listen address %q: %w", address, err)
		}
		if isLoopback(host) {
			continue
		}
		if !insecure {
			return nil, fmt.Errorf("listen address %q is not on loopback: pass --credentials-dir (see `qshard credentials`), "+
				"or --insecure to let anyone who can connect read and write all data", address)
		}
		guard.isLoopbackOnly = false
	}
	return guard, nil
}

// isLoopback resolves no names, because a DNS answer can change after the check.
func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

func loadGuard(directory string) (*Guard, error) {
	certificate, err := loadNodeCertificate(directory)
	if err != nil {
		return nil, err
	}
	peerTLS, err := LoadClientTLS(filepath.Join(directory, caCertificateName))
	if err != nil {
		return nil, err
	}
	peerTLS.Certificates = []tls.Certificate{certificate}
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: peerTLS.RootCAs, DNSName: nodeName})
	if err != nil {
		return nil, fmt.Errorf("peers would refuse %s: %w", filepath.Join(directory, nodeCertificateName), err)
	}
	hashesPath := filepath.Join(directory, tokenHashesName)
	hashesText, err := os.ReadFile(hashesPath)
	if err != nil {
		return nil, fmt.Errorf("read the token hashes: %w", err)
	}
	hashes, err := parseTokenHashes(string(hashesText))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", hashesPath, err)
	}
	serverTLS := &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: peerTLS.Certificates,
		ClientAuth:   tls.VerifyClientCertIfGiven,
		ClientCAs:    peerTLS.RootCAs,
	}
	return &Guard{serverTLS: serverTLS, peerTLS: peerTLS, tokenHashes: hashes, certificateExpiry: findFirstExpiry(chains[0])}, nil
}

func loadNodeCertificate(directory string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, nodeCertificateName), filepath.Join(directory, nodeKeyName))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load the node certificate from the `node` directory that `qshard credentials` writes: %w", err)
	}
	return certificate, nil
}

func findFirstExpiry(chain []*x509.Certificate) time.Time {
	expiry := chain[0].NotAfter
	for _, issuer := range chain[1:] {
		if issuer.NotAfter.Before(expiry) {
			expiry = issuer.NotAfter
		}
	}
	return expiry
}

// ServerTLS returns a new configuration for a listener, or nil without credentials. It verifies a
// client certificate if one is given.
func (g *Guard) ServerTLS() *tls.Config { return g.serverTLS.Clone() }

// PeerTLS returns a new configuration for dialling a node at any address, or nil without
// credentials. It presents the node certificate.
func (g *Guard) PeerTLS() *tls.Config { return g.peerTLS.Clone() }

// CertificateExpiry is when peers begin to refuse this node. It is zero without credentials.
func (g *Guard) CertificateExpiry() time.Time { return g.certificateExpiry }

// AuthorizeConnection returns the permission of a connection that was accepted with ServerTLS and
// presented token. state is nil for a plaintext connection.
func (g *Guard) AuthorizeConnection(state *tls.ConnectionState, token string) (Permission, *record.Error) {
	if g.serverTLS == nil {
		return PermissionAll, nil
	}
	// The name check matters where the CA also signs certificates for other services.
	if state != nil && len(state.VerifiedChains) > 0 && state.VerifiedChains[0][0].VerifyHostname(nodeName) == nil {
		return PermissionAll, nil
	}
	return g.authenticateToken(token)
}

func (g *Guard) authenticateToken(token string) (Permission, *record.Error) {
	if token == "" {
		return 0, record.Errorf(record.CodeUnauthenticated, "this cluster requires a bearer token")
	}
	permission := lookUpToken(g.tokenHashes, token)
	if permission == 0 {
		return 0, record.Errorf(record.CodeUnauthenticated, "the token is not valid for this cluster")
	}
	return permission, nil
}
