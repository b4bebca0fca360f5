package node

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"
)

func readPackagingFile(t *testing.T, name string) string {
	t.Helper()
	content, err := os.ReadFile("../../../packaging/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestKubernetesExampleAdvertisesEitherIPVersion(t *testing.T) {
	template := regexp.MustCompile(`--advertise=(\S+)`).FindStringSubmatch(
		readPackagingFile(t, "kubernetes/qshard.yaml"))[1]
	for podIP, expected := range map[string]string{"192.0.2.1": "192.0.2.1:7528", "2001:db8::1": "[2001:db8::1]:7528"} {
		config := Config{AdvertiseAddress: strings.ReplaceAll(template, "$(POD_IP)", podIP)}
		identity, err := createIdentity(&config, &net.TCPAddr{IP: net.IPv6unspecified, Port: 7528})
		if err != nil || identity.Address != expected {
			t.Errorf("got %q, %v; expected %q", identity.Address, err, expected)
		}
	}
}

func TestPackagingMeetsTheNodesRequirements(t *testing.T) {
	for name, patterns := range map[string][]string{
		"kubernetes/qshard.yaml": {`readinessProbe:\n.*path: /readyz/node `, `name: AWS_SHARED_CREDENTIALS_FILE`},
		"debian/qshard.service": {
			`\nRestrictAddressFamilies=.*AF_NETLINK`, `\nExecReload=.*-HUP`,
			`\nEnvironment=AWS_SHARED_CREDENTIALS_FILE=`,
		},
	} {
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(readPackagingFile(t, name)) {
				t.Errorf("%s does not match %s", name, pattern)
			}
		}
	}
}

// answerWithLoopback answers one DNS query in the framing of TCP: with 127.0.0.1 for type A, and otherwise
// with nothing.
func answerWithLoopback(connection net.Conn, delay time.Duration) {
	defer connection.Close()
	var sizeBytes uint16
	if binary.Read(connection, binary.BigEndian, &sizeBytes) != nil {
		return
	}
	query, _ := io.ReadAll(io.LimitReader(connection, int64(sizeBytes)))
	const headerBytes, typeA = 12, "\x00\x01"
	name, rest, _ := strings.Cut(string(query[headerBytes:]), "\x00")
	answerCount, answer := "\x00\x00", ""
	if rest[:2] == typeA {
		answerCount, answer = "\x00\x01", "\xc0\x0c"+rest[:4]+"\x00\x00\x00\x00\x00\x04\x7f\x00\x00\x01"
	}
	reply := string(query[:2]) + "\x81\x80\x00\x01" + answerCount +
		"\x00\x00\x00\x00" + name + "\x00" + rest[:4] + answer
	time.Sleep(delay)
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

func TestSlowNameServerLeavesTheDialItsTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerWithLoopback(server, dialTimeout)
		return client, nil
	}}
	connection, err := dialTCP(t.Context(), resolver,
		strings.Replace(listener.Addr().String(), "127.0.0.1", "peer.test.", 1))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := connection.Write([]byte("hello")); err != nil {
		t.Error(err)
	}
}
