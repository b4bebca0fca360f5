package node

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"
)

func TestInvalidConfigIsRefusedWithItsCause(t *testing.T) {
	for expected, change := range map[string]func(*Config){
		"commit-policy":      func(c *Config) { c.SettingFlags = map[string]string{"commit-policy": "majority"} },
		"node ID":            func(c *Config) { c.ID = "" },
		"rack":               func(c *Config) { c.Rack = "a\nb" },
		"feed":               func(c *Config) { c.Feed = strings.Repeat("f", maxLabelBytes+1) },
		"memory limit is":    func(c *Config) { c.MemoryLimitBytes = minMemoryLimitBytes - 1 },
		"loop's CPU is -1":   func(c *Config) { c.LoopCPU = new(-1) },
		"loop's CPU is 9999": func(c *Config) { c.LoopCPU = new(9999) },
		"buffer limit is -1": func(c *Config) { c.BufferLimitBytes = -1 },
		"buffer limit":       func(c *Config) { c.BufferLimitBytes = c.MemoryLimitBytes + 1 },
	} {
		// Without a bucket URL, a config that passed would still start nothing.
		config := Config{
			ID: "n", Rack: "r", Feed: "f", MemoryLimitBytes: 1 << 30,
			ListenAddress: "127.0.0.1:0", HTTPListenAddress: "127.0.0.1:0",
		}
		change(&config)
		if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an error about %q", err, expected)
		}
	}
}

func TestShortErasureDelayLogsWarning(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{24 * time.Second: true, 25 * time.Second: false} {
		var output strings.Builder
		config := Config{CheckpointAge: time.Second, Logger: slog.New(slog.NewTextHandler(&output, nil))}
		config.selectLogTiming(delay)
		if strings.Contains(output.String(), "erasure delay") != expected {
			t.Errorf("a delay of %v logged %q, expected a warning: %v", delay, output.String(), expected)
		}
	}
}

// Two incarnations with one endpoint prove that the first is dead, so the endpoint must be one
// that the process itself holds. No address here is dialed or resolved through DNS.
func TestEndpointIsHeldOrUnique(t *testing.T) {
	loopback := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 7}
	wildcard := &net.TCPAddr{IP: net.IPv6unspecified, Port: 7}
	for _, test := range []struct {
		bound                *net.TCPAddr
		advertised, expected string
	}{
		{loopback, "", "127.0.0.1:7"},
		{loopback, "127.0.0.1:8", "127.0.0.1:7"},
		{loopback, "192.0.2.1:8", ""},
		{wildcard, "127.0.0.1:8", "127.0.0.1:7"},
		{wildcard, "192.0.2.1:7", ""},
	} {
		first, err := createIdentity(&Config{AdvertiseAddress: test.advertised}, test.bound)
		second, _ := createIdentity(&Config{AdvertiseAddress: test.advertised}, test.bound)
		if err != nil || first.Incarnation == 0 || first.Incarnation == second.Incarnation {
			t.Fatalf("got incarnations %v and %v, and error %v", first.Incarnation, second.Incarnation, err)
		}
		if test.expected == "" && first.Endpoint == second.Endpoint ||
			test.expected != "" && first.Endpoint != test.expected {
			t.Errorf("bound %v, advertised %q: got endpoints %q and %q, expected %q",
				test.bound, test.advertised, first.Endpoint, second.Endpoint, test.expected)
		}
	}
	for _, advertised := range []string{"", ":7", "0.0.0.0:7", "127.0.0.1"} {
		if _, err := createIdentity(&Config{AdvertiseAddress: advertised}, wildcard); err == nil {
			t.Errorf("the advertised address %q was accepted", advertised)
		}
	}
}
