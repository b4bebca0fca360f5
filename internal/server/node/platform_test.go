package node

import (
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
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

func TestGatewayGetsFirstRoutesWithoutNameResolution(t *testing.T) {
	bound := &net.TCPAddr{IP: net.IPv6unspecified, Port: 7}
	for advertised, expected := range map[string]string{"192.0.2.1:8": "192.0.2.1:8", "n.test:8": "[::]:7 n.test:8"} {
		if actual := strings.Join(listGatewayEndpoints(advertised, bound), " "); actual != expected {
			t.Errorf("got the endpoints %q, expected %q", actual, expected)
		}
	}
}
