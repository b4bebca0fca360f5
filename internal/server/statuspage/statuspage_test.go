package statuspage

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
)

func sendRequest(method, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	NewHandler().ServeHTTP(recorder, httptest.NewRequest(method, path, nil))
	return recorder
}

func TestFilesAreServedWithTheirTypeAndPolicy(t *testing.T) {
	for path, expectedType := range map[string]string{
		"/": "text/html", "/ui/": "text/html", "/ui/main.js": "text/javascript",
		"/ui/style.css": "text/css", "/ui/icon.svg": "image/svg+xml",
	} {
		reply := sendRequest(http.MethodGet, path)
		if reply.Code != http.StatusOK || !strings.HasPrefix(reply.Header().Get("Content-Type"), expectedType) ||
			!strings.HasPrefix(reply.Header().Get("Content-Security-Policy"), "default-src 'none';") {
			t.Errorf("%s: status %d, header %v", path, reply.Code, reply.Header())
		}
	}
}

func TestNothingElseIsServed(t *testing.T) {
	for _, path := range []string{
		"/main.js", "/ui/absent.js", "/ui/..%2Fstatuspage.go", "/ui/%2E", "/ui/%2E%2E", "/ui/%00",
	} {
		if reply := sendRequest(http.MethodGet, path); reply.Code != http.StatusNotFound {
			t.Errorf("%s: status %d, expected 404", path, reply.Code)
		}
	}
}

func TestEveryReferencedFileIsEmbedded(t *testing.T) {
	reference := regexp.MustCompile(`(?:src=|href=|from |import\()"([^"]+)"`)
	paths, err := fs.Glob(assets, "assets/*")
	if err != nil || len(paths) == 0 {
		t.Fatalf("%d assets, error %v", len(paths), err)
	}
	for _, path := range paths {
		content, err := assets.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range reference.FindAllStringSubmatch(string(content), -1) {
			target := strings.Replace(match[1], "./", "/ui/", 1)
			if !strings.HasPrefix(target, "/ui/") || sendRequest(http.MethodGet, target).Code != http.StatusOK {
				t.Errorf("%s refers to %s, which is not embedded", path, match[1])
			}
		}
	}
}
