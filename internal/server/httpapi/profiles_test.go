package httpapi

import (
	"net/http"
	"strings"
	"testing"
)

func TestProfiles(t *testing.T) {
	const gzipMagic = "\x1f\x8b"
	e, _, _ := startScripted(t)
	for name, expected := range map[string]string{
		"": "goroutine", "goroutine?debug=1": "getProfile", "heap": gzipMagic, "profile?seconds=1": gzipMagic,
	} {
		body := e.send(http.MethodGet, "/debug/pprof/"+name, "").expectOK()
		if !strings.Contains(body, expected) {
			t.Errorf("profile %q is %.100q, expected it to contain %q", name, body, expected)
		}
	}
	r := e.send(http.MethodGet, "/debug/pprof/absent", "")
	if r.status != http.StatusNotFound {
		t.Errorf("an unknown profile gave %d %s, expected 404", r.status, r.body)
	}
}
