package bucketserver

import (
	"bufio"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	maxObjectBytes  int64 = 5 << 30
	maxTrailerBytes       = 8 << 10
	crc32Header           = "X-Amz-Checksum-Crc32"
	// crc64NVMEPolynomial is in the reversed form that package crc64 takes.
	crc64NVMEPolynomial = 0x9a6c9329ac4bc9b5
)

var crc64NVMETable = crc64.MakeTable(crc64NVMEPolynomial)

// optionalChecksums are computed only for a request that names them in a header or trailer.
var optionalChecksums = map[string]func() hash.Hash{
	"Content-Md5":              md5.New,
	"X-Amz-Checksum-Crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"X-Amz-Checksum-Crc64nvme": func() hash.Hash { return crc64.New(crc64NVMETable) },
	"X-Amz-Checksum-Sha1":      sha1.New,
	"X-Amz-Checksum-Sha256":    sha256.New,
}

// bodyReader decodes a request body and computes its ETag. It returns io.EOF only if the body is
// complete and matches all of its checksums.
type bodyReader struct {
	source io.Reader
	// chunkedStream is the stream under source if the body is aws-chunked.
	chunkedStream *bufio.Reader
	header        http.Header
	// expectedBytes is negative if unknown.
	expectedBytes, sizeBytes int64
	digest                   *xxhash.Digest
	checksums                map[string]hash.Hash
	err                      error
}

func newBodyReader(body io.Reader, contentLength int64, header http.Header) *bodyReader {
	r := &bodyReader{
		source: body, header: header, expectedBytes: contentLength, digest: xxhash.New(),
		checksums: map[string]hash.Hash{crc32Header: crc32.NewIEEE()},
	}
	for name, newHash := range optionalChecksums {
		if header.Get(name) != "" || strings.EqualFold(header.Get("X-Amz-Trailer"), name) {
			r.checksums[name] = newHash()
		}
	}
	if strings.HasPrefix(header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		// aws-chunked has the framing of HTTP's chunked coding, with signatures as chunk extensions.
		r.chunkedStream = bufio.NewReader(body)
		r.source = httputil.NewChunkedReader(r.chunkedStream)
		decodedLength := header.Get("X-Amz-Decoded-Content-Length")
		r.expectedBytes, r.err = strconv.ParseInt(decodedLength, 10, 64)
		if r.err != nil {
			r.err = newInvalidArgument("x-amz-decoded-content-length %q is not an integer", decodedLength)
		}
	}
	if r.expectedBytes > maxObjectBytes {
		r.err = errTooLarge
	}
	return r
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	readBytes, err := r.source.Read(buffer)
	r.sizeBytes += int64(readBytes)
	_, _ = r.digest.Write(buffer[:readBytes])
	for _, checksum := range r.checksums {
		checksum.Write(buffer[:readBytes])
	}
	switch {
	case r.sizeBytes > maxObjectBytes:
		r.err = errTooLarge
	case errors.Is(err, io.EOF):
		r.err = r.verify()
	case err != nil:
		r.err = newError(http.StatusBadRequest, "IncompleteBody", "read the request body: %v", err)
	}
	return readBytes, r.err
}

// verify returns io.EOF if the body is valid.
func (r *bodyReader) verify() error {
	if r.expectedBytes >= 0 && r.sizeBytes != r.expectedBytes {
		return newError(http.StatusBadRequest, "IncompleteBody", "the body has %d bytes, expected %d",
			r.sizeBytes, r.expectedBytes)
	}
	var trailer textproto.MIMEHeader
	if r.chunkedStream != nil {
		// A checksum that is lost to a malformed trailer is reported below.
		trailer, _ = textproto.NewReader(
			bufio.NewReader(io.LimitReader(r.chunkedStream, maxTrailerBytes))).ReadMIMEHeader()
	}
	for name, checksum := range r.checksums {
		expected := r.header.Get(name)
		if strings.EqualFold(r.header.Get("X-Amz-Trailer"), name) {
			expected = trailer.Get(name)
		} else if expected == "" {
			continue
		}
		if actual := base64.StdEncoding.EncodeToString(checksum.Sum(nil)); actual != expected {
			return newError(http.StatusBadRequest, "BadDigest", "%s of the body is %q, expected %q",
				name, actual, expected)
		}
	}
	return io.EOF
}

// getETag returns a digest of the data that was read. It is not MD5, which would cost more than the
// rest of a PUT (journal/decisions/bucket-server.md). The suffix of a multipart ETag tells clients so.
func (r *bodyReader) getETag() string {
	return fmt.Sprintf(`"%016x%x%08x-1"`, r.digest.Sum64(), r.checksums[crc32Header].Sum(nil), uint32(r.sizeBytes))
}
