package security

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// Guard authenticates a node's callers. It is safe for concurrent use, but one goroutine at a time reloads it.
type Guard struct {
	directory string
	// credentials holds nil exactly if directory is empty.
	credentials    atomic.Pointer[credentials]
	isLoopbackOnly bool
	requests       openRequests
	// These are results of digestDirectory.
	reloadedDigest, polledDigest string
}

// credentials are the immutable result of reading the directory once.
type credentials struct {
	serverTLS         *tls.Config
	grants            map[tokenDigest]*Grant
	certificateExpiry time.Time
}

// NewGuard loads credentialsDirectory, a copy of Layout.GetNodeDirectory. With an empty
// credentialsDirectory every caller has PermissionAll, which is refused unless all of
// listenAddresses are on loopback or insecure is set.
func NewGuard(credentialsDirectory string, insecure bool, listenAddresses ...string) (*Guard, error) {
	if credentialsDirectory != "" {
		guard := &Guard{directory: credentialsDirectory}
		if err := guard.Reload(); err != nil {
			return nil, err
		}
		return guard, nil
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
			return nil, fmt.Errorf(
				"listen address %q is not on loopback: pass --credentials-dir (see `qshard credentials`), "+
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

// Reload reads the credentials directory again, if there is one. The configurations that the Guard has
// returned then use the new credentials. After an error, all of the old ones stay in use.
func (g *Guard) Reload() error {
	if g.directory == "" {
		return nil
	}
	g.reloadedDigest = digestDirectory(g.directory)
	loaded, err := loadCredentials(g.directory)
	if err == nil {
		g.abortRevokedRequests(g.credentials.Swap(loaded))
	}
	return err
}

func loadCredentials(directory string) (*credentials, error) {
	certificate, err := loadNodeCertificate(directory)
	if err != nil {
		return nil, err
	}
	peerTLS, err := LoadClientTLS(filepath.Join(directory, caCertificateName))
	if err != nil {
		return nil, err
	}
	chains, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: peerTLS.RootCAs, DNSName: nodeName})
	if err != nil {
		return nil, fmt.Errorf("peers would refuse %s: %w", filepath.Join(directory, nodeCertificateName), err)
	}
	grants, err := loadTokenHashes(filepath.Join(directory, tokenHashesName))
	if err != nil {
		return nil, err
	}
	serverTLS := &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		ClientAuth:   tls.VerifyClientCertIfGiven,
		ClientCAs:    peerTLS.RootCAs,
	}
	return &credentials{serverTLS: serverTLS, grants: grants, certificateExpiry: findFirstExpiry(chains[0])}, nil
}

func loadTokenHashes(path string) (map[tokenDigest]*Grant, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the token hashes: %w", err)
	}
	grants, err := parseTokenHashes(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return grants, nil
}

func loadNodeCertificate(directory string) (tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, nodeCertificateName),
		filepath.Join(directory, nodeKeyName))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf(
			"load the node certificate from the `node` directory that `qshard credentials` writes: %w", err)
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
func (g *Guard) ServerTLS() *tls.Config {
	if g.directory == "" {
		return nil
	}
	return &tls.Config{
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return g.credentials.Load().serverTLS, nil
		},
	}
}

// PeerTLS returns a new configuration for dialling a node at any address, or nil without
// credentials. It presents the node certificate.
func (g *Guard) PeerTLS() *tls.Config {
	if g.directory == "" {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: nodeName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return g.getCertificate(), nil
		},
		// RootCAs cannot change once it is in use, so VerifyConnection replaces the built-in verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			return g.verifyNode(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
		},
	}
}

func (g *Guard) getCertificate() *tls.Certificate {
	return &g.credentials.Load().serverTLS.Certificates[0]
}

// verifyNode checks the name too, because the CA may also sign certificates for other services.
func (g *Guard) verifyNode(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	options := x509.VerifyOptions{
		Roots: g.credentials.Load().serverTLS.ClientCAs, Intermediates: x509.NewCertPool(),
		DNSName: nodeName, KeyUsages: []x509.ExtKeyUsage{usage},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	return nil
}

// CertificateExpiry is when peers begin to refuse this node. It is zero without credentials.
func (g *Guard) CertificateExpiry() time.Time {
	if g.directory == "" {
		return time.Time{}
	}
	return g.credentials.Load().certificateExpiry
}

// CheckURL returns why an HTTPS client would refuse the node's certificate at location, or nil.
func (g *Guard) CheckURL(location string) error {
	parsed, err := url.Parse(location)
	if err != nil || g.directory == "" {
		return err
	}
	return g.getCertificate().Leaf.VerifyHostname(parsed.Hostname())
}

// AuthorizeConnection returns the grant of a connection that was accepted with ServerTLS and
// presented token, under the current credentials. state is nil for a plaintext connection.
func (g *Guard) AuthorizeConnection(state *tls.ConnectionState, token string) (*Grant, *record.Error) {
	if g.directory == "" {
		return fullGrant, nil
	}
	if state != nil && len(state.PeerCertificates) > 0 &&
		g.verifyNode(state.PeerCertificates, x509.ExtKeyUsageClientAuth) == nil {
		return fullGrant, nil
	}
	return g.authenticateToken(token)
}

func (g *Guard) authenticateToken(token string) (*Grant, *record.Error) {
	if token == "" {
		return nil, record.Errorf(record.CodeUnauthenticated, "this cluster requires a bearer token")
	}
	grant := g.credentials.Load().grants[digestToken(token)]
	if grant == nil {
		return nil, record.Errorf(record.CodeUnauthenticated, "the token is not valid for this cluster")
	}
	return grant, nil
}
