package bucketserver

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
)

func FuzzParseRange(f *testing.F) {
	f.Add("bytes=0-9223372036854775807", uint32(10))
	f.Add("bytes=-5", uint32(0))
	f.Fuzz(func(t *testing.T, headerValue string, sizeBytes uint32) {
		if start, end, _ := parseRange(headerValue, int64(sizeBytes)); start < 0 || end < 0 || end > int64(sizeBytes) {
			t.Errorf("%q selects [%d, %d) of %d bytes", headerValue, start, end, sizeBytes)
		}
	})
}

func FuzzChunkedBody(f *testing.F) {
	f.Add([]byte("4;chunk-signature=0\r\n1234\r\n0\r\nname:value\r\n\r\n"), uint16(4))
	f.Fuzz(func(t *testing.T, body []byte, decodedLength uint16) {
		header := http.Header{
			"X-Amz-Content-Sha256": {"STREAMING-"}, "X-Amz-Decoded-Content-Length": {fmt.Sprint(decodedLength)},
		}
		data, err := io.ReadAll(newBodyReader(bytes.NewReader(body), -1, header))
		if err == nil && len(data) != int(decodedLength) {
			t.Errorf("decoded %d bytes, expected %d", len(data), decodedLength)
		}
	})
}

func FuzzDecodeTrailer(f *testing.F) {
	f.Add([]byte("x{\"SizeBytes\":1}\x00\x00\x00\x0f"))
	f.Fuzz(func(t *testing.T, file []byte) {
		result, err := decodeTrailer(bytes.NewReader(file), int64(len(file)))
		if err == nil && (result.SizeBytes < 0 || result.SizeBytes > int64(len(file))) {
			t.Errorf("a file of %d bytes has %d bytes of data", len(file), result.SizeBytes)
		}
	})
}

// FuzzRequest checks that no request panics or is answered as an internal error.
func FuzzRequest(f *testing.F) {
	f.Add(http.MethodGet, "/qshard", "list-type=2&delimiter=/&max-keys=1&continuation-token=YQ", "")
	f.Add(http.MethodPost, "/qshard", "delete", "<Delete><Object><Key>a</Key></Object></Delete>")
	f.Add(http.MethodPut, "/qshard/a/b", "", "data")
	f.Add(http.MethodPost, "/qshard/a", "uploadId=1", "<a><Part><PartNumber>1</PartNumber></Part></a>")
	s, err := newServer(Config{InMemory: true})
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, method, path, query, body string) {
		incoming := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", bytes.NewReader([]byte(body)))
		incoming.Method, incoming.URL = method, &url.URL{Path: path, RawQuery: query}
		if incoming.URL.Query().Has(planParameter) {
			t.Skip("a plan may ask for a delay or an aborted connection")
		}
		recorder := httptest.NewRecorder()
		s.serveS3(recorder, newRequest(t.Context(), incoming))
		if recorder.Code == http.StatusInternalServerError {
			t.Errorf("status 500: %s", recorder.Body)
		}
	})
}
