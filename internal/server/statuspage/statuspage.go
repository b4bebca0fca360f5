// Package statuspage serves the cluster's status page. The files are static and hold no data: the
// page polls /v1/status from the browser, with the operator's token if the cluster requires one.
package statuspage

import (
	"bytes"
	"cmp"
	"embed"
	"net/http"
	"time"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy admits only the page's own files. With no Trusted Types policy allowed, the
// browser rejects every assignment of a string as HTML, so a node's name can only ever be text.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// NewHandler serves the page at / and its files under /ui/. Mount it at both, with paths unchanged.
func NewHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", serveAsset)
	mux.HandleFunc("GET /ui/{$}", serveAsset)
	mux.HandleFunc("GET /ui/{name}", serveAsset)
	return mux
}

func serveAsset(w http.ResponseWriter, r *http.Request) {
	name := "assets/" + cmp.Or(r.PathValue("name"), "index.html")
	content, err := assets.ReadFile(name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	header := w.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	// The files change with the binary, and embedded files have no modification time to validate.
	header.Set("Cache-Control", "no-cache")
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}
