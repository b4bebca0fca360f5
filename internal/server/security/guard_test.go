package security

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

func getCode(err *record.Error) record.Code {
	if err == nil {
		return record.CodeOK
	}
	return err.Code
}

// authorizeClient connects to server over loopback. It returns the permission that server grants,
// or the error of the handshake.
func authorizeClient(t *testing.T, server *Guard, clientTLS *tls.Config, token string) (Permission, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	clientSide, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer clientSide.Close()
	serverSide, err := listener.Accept()
	requireNoError(t, err)
	defer serverSide.Close()

	clientResult := make(chan error)
	go func() { clientResult <- tls.Client(clientSide, clientTLS).Handshake() }()
	connection := tls.Server(serverSide, server.ServerTLS())
	if err := errors.Join(connection.Handshake(), <-clientResult); err != nil {
		return 0, err
	}
	if grant, failure := server.AuthorizeConnection(new(connection.ConnectionState()), token); failure == nil {
		return grant.Permission, nil
	}
	return 0, nil
}

func loadTestClientTLS(t testing.TB, layout Layout) *tls.Config {
	t.Helper()
	clientTLS, err := LoadClientTLS(layout.GetCAFile())
	requireNoError(t, err)
	return clientTLS
}

func TestOnlyTheNodeCertificateGrantsPeerPermission(t *testing.T) {
	layout := generateLayout(t)
	guard := loadTestGuard(t, layout)
	if permission, err := authorizeClient(t, guard, guard.PeerTLS(), ""); permission != PermissionAll {
		t.Errorf("a peer has %v, error %v", permission, err)
	}
	for role, expected := range map[Role]string{
		RoleRead: "read+monitor+changes", RoleWrite: "read+write+monitor+changes+delete-account+rollback",
		RoleAdmin: "admin+monitor", RoleMonitor: "monitor",
	} {
		permission, err := authorizeClient(t, guard, loadTestClientTLS(t, layout), readToken(t, layout, role))
		if permission.String() != expected {
			t.Errorf("the %s token has %v, expected %s; error %v", role, permission, expected, err)
		}
	}
}

func TestOtherCertificatesGrantNothing(t *testing.T) {
	layout := generateLayout(t)
	guard, foreignGuard := loadTestGuard(t, layout), loadTestGuard(t, generateLayout(t))
	if _, err := authorizeClient(t, foreignGuard, loadTestClientTLS(t, layout), ""); err == nil {
		t.Error("a client accepted another cluster's node")
	}

	if _, err := authorizeClient(t, foreignGuard, guard.PeerTLS(),
		""); !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Errorf("a node that dialed another cluster's node got %v", err)
	}

	clientTLS := loadTestClientTLS(t, layout)
	clientTLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return foreignGuard.getCertificate(), nil
	}
	if _, err := authorizeClient(t, guard, clientTLS, ""); err == nil {
		t.Error("a node accepted another cluster's certificate")
	}

	issuer, err := tls.LoadX509KeyPair(layout.getAuthorityFile(), layout.getAuthorityFile())
	requireNoError(t, err)
	template, err := newNodeTemplate(time.Now(), nil)
	requireNoError(t, err)
	template.DNSNames = []string{"another-service.example"}
	pair, err := generateKeyPair(template, &issuer)
	requireNoError(t, err)
	certificate, err := tls.X509KeyPair(pair.certificate, pair.key)
	requireNoError(t, err)
	clientTLS = loadTestClientTLS(t, layout)
	clientTLS.Certificates = []tls.Certificate{certificate}
	if permission, err := authorizeClient(t, guard, clientTLS, ""); permission != 0 || err != nil {
		t.Errorf("another service's certificate from the same CA has %v, error %v", permission, err)
	}
}

func TestRotationOverlapsOldAndNewCredentials(t *testing.T) {
	oldLayout, newLayout := generateLayout(t), generateLayout(t)
	for _, name := range []string{caCertificateName, tokenHashesName} {
		both := slices.Concat(readFile(t, oldLayout.getNodeFile(name)), readFile(t, newLayout.getNodeFile(name)))
		requireNoError(t, os.WriteFile(oldLayout.getNodeFile(name), both, secretFileMode))
		requireNoError(t, os.WriteFile(newLayout.getNodeFile(name), both, secretFileMode))
	}
	oldGuard, newGuard := loadTestGuard(t, oldLayout), loadTestGuard(t, newLayout)
	for server, peer := range map[*Guard]*Guard{oldGuard: newGuard, newGuard: oldGuard} {
		if permission, err := authorizeClient(t, server, peer.PeerTLS(), ""); permission != PermissionAll {
			t.Errorf("a peer with the other credentials has %v, error %v", permission, err)
		}
		for _, layout := range []Layout{oldLayout, newLayout} {
			if _, err := server.AuthorizeConnection(nil, readToken(t, layout, RoleRead)); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestListeningOffLoopbackNeedsCredentialsOrInsecure(t *testing.T) {
	nodeDirectory := generateLayout(t).GetNodeDirectory()
	for address, isLocal := range map[string]bool{
		"127.0.0.1:1": true, "127.8.9.1:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.7:1": false, "localhost.example:1": false,
	} {
		if _, err := NewGuard("", false, "127.0.0.1:2", address); (err == nil) != isLocal {
			t.Errorf("%s without credentials: error %v", address, err)
		}
		_, err := NewGuard("", true, address)
		requireNoError(t, err)
		_, err = NewGuard(nodeDirectory, false, address)
		requireNoError(t, err)
	}
	if _, err := NewGuard(t.TempDir(), true, "127.0.0.1:1"); err == nil {
		t.Error("an empty credentials directory was accepted")
	}
}

func TestRequestNeedsATokenWithThePermission(t *testing.T) {
	layout := generateLayout(t)
	guard, token := loadTestGuard(t, layout), readToken(t, layout, RoleRead)
	digest := strings.Fields(formatTokenHash(RoleRead, token))[1]
	for _, test := range []struct {
		authorization string
		required      Permission
		expected      record.Code
	}{
		{"Bearer " + token, PermissionRead, record.CodeOK},
		{"bearer  " + token, PermissionMonitor, record.CodeOK},
		{"", 0, record.CodeOK},
		{"Bearer " + token, PermissionRead | PermissionWrite, record.CodePermissionDenied},
		{"", PermissionMonitor, record.CodeUnauthenticated},
		{"Bearer ", PermissionRead, record.CodeUnauthenticated},
		{"Basic " + token, PermissionRead, record.CodeUnauthenticated},
		{"Bearer " + token + "x", PermissionRead, record.CodeUnauthenticated},
		{"Bearer " + digest, PermissionRead, record.CodeUnauthenticated},
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Header.Set("Authorization", test.authorization)
		_, err := guard.AuthorizeRequest(request, test.required)
		if getCode(err) != test.expected || err != nil && strings.Contains(err.Message, token) {
			t.Errorf("%q for %v: error %v, expected %v", test.authorization, test.required, err, test.expected)
		}
	}
}

func TestForeignPagesAreRefusedWithoutCredentials(t *testing.T) {
	loopbackGuard, err := NewGuard("", false, "127.0.0.1:7401")
	requireNoError(t, err)
	insecureGuard, err := NewGuard("", true, ":7401")
	requireNoError(t, err)
	for _, test := range []struct {
		name, host, origin, site                   string
		isAllowedOnLoopback, isAllowedWhenInsecure bool
	}{
		{"curl", "127.0.0.1:7401", "", "", true, true},
		{"curl with IPv6", "[::1]:7401", "", "", true, true},
		{"address bar", "LOCALHOST:7401", "", "none", true, true},
		{"status page", "localhost:7401", "http://localhost:7401", "same-origin", true, true},
		{"DNS name", "db.example:7401", "", "", false, true},
		{"DNS rebinding", "127.0.0.1.example:7401", "http://127.0.0.1.example:7401", "same-origin", false, true},
		{"script tag", "localhost:7401", "", "cross-site", false, false},
		{"page on another port", "localhost:7401", "", "same-site", false, false},
		{"form without fetch metadata", "localhost:7401", "http://localhost:3000", "", false, false},
		{"sandboxed frame", "localhost:7401", "null", "", false, false},
	} {
		request := httptest.NewRequest(http.MethodGet, "/", nil)
		request.Host = test.host
		request.Header.Set("Origin", test.origin)
		request.Header.Set("Sec-Fetch-Site", test.site)
		for guard, isAllowed := range map[*Guard]bool{
			loopbackGuard: test.isAllowedOnLoopback, insecureGuard: test.isAllowedWhenInsecure,
		} {
			if _, err := guard.AuthorizeRequest(request, PermissionRead); (err == nil) != isAllowed {
				t.Errorf("%s, loopback only %v: error %v", test.name, guard.isLoopbackOnly, err)
			}
		}
	}
}

func BenchmarkAuthorizeRequest(b *testing.B) {
	layout := generateLayout(b)
	guard := loadTestGuard(b, layout)
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Authorization", "Bearer "+readToken(b, layout, RoleWrite))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := guard.AuthorizeRequest(request, PermissionWrite); err != nil {
			b.Fatal(err)
		}
	}
}
