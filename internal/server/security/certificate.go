package security

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"time"
)

const (
	// nodeName is in every node certificate. Nodes and Go clients verify it instead of the address
	// that they dial, because addresses change and any node may own any shard.
	nodeName = "node.qshard.internal"

	authorityLifetime = 10 * 365 * 24 * time.Hour
	nodeLifetime      = 2 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates, so that a machine with a slow clock accepts them.
	clockSkewAllowance = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?([A-Za-z0-9_-]{1,63}\.)*[A-Za-z0-9_-]{1,63}$`)

// keyPair is a certificate and its private key, in PEM.
type keyPair struct {
	certificate, key []byte
}

func newAuthorityTemplate(now time.Time) *x509.Certificate {
	return &x509.Certificate{
		// The random suffix tells two CAs apart during a rotation.
		Subject:               pkix.Name{CommonName: "qshard CA " + rand.Text()[:8]},
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
}

// newNodeTemplate describes a certificate for nodeName, the loopback names and hosts.
func newNodeTemplate(now time.Time, hosts []string) (*x509.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: nodeName},
		NotBefore:   now.Add(-clockSkewAllowance),
		NotAfter:    now.Add(nodeLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	names := append([]string{nodeName, "localhost", "127.0.0.1", "::1"}, hosts...)
	slices.Sort(names)
	for _, host := range slices.Compact(names) {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("host %q is not a DNS name or an IP address; omit any scheme and port", host)
		}
	}
	return template, nil
}

// generateKeyPair certifies a new key. With a nil issuer the certificate is self-signed.
func generateKeyPair(template *x509.Certificate, issuer *tls.Certificate) (keyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return keyPair{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := signCertificate(template, key.Public(), issuer)
	if err != nil {
		return keyPair{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return keyPair{}, err
	}
	return keyPair{certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})}, nil
}

func signCertificate(template *x509.Certificate, publicKey any, issuer *tls.Certificate) ([]byte, error) {
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %s: %w", template.Subject.CommonName, err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), nil
}

// LoadClientTLS returns a configuration that accepts a node of the cluster at any address. caFile
// may hold several CA certificates.
func LoadClientTLS(caFile string) (*tls.Config, error) {
	content, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA certificate: %w", err)
	}
	authorities, err := parseAuthorities(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", caFile, err)
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: authorities, ServerName: nodeName}, nil
}

// parseAuthorities refuses a damaged certificate, which AppendCertsFromPEM and pem.Decode would skip.
func parseAuthorities(content []byte) (*x509.CertPool, error) {
	authorities, count := x509.NewCertPool(), 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		count++
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d: %w", count, err)
		}
		authorities.AddCert(certificate)
	}
	expectedCount := max(bytes.Count(content, []byte("-BEGIN CERTIFICATE-")),
		bytes.Count(content, []byte("-END CERTIFICATE-")))
	switch {
	case count == 0:
		return nil, errors.New("the file holds no PEM certificate")
	case count < expectedCount:
		return nil, fmt.Errorf("only %d of %d certificates are valid PEM", count, expectedCount)
	}
	return authorities, nil
}
