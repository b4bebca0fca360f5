package bucketserver

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

const copySourceHeader = "X-Amz-Copy-Source"

// copyOperation is CopyObject, which a header tells from PutObject.
var copyOperation = operation{http.MethodPut, scopeObject, "", kindPut, (*server).serveCopy}

type copyResult struct {
	XMLName       xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CopyObjectResult"`
	ETag          string
	LastModified  string
	ChecksumCRC32 string
}

// serveCopy computes the ETag and the checksum from the bytes that it copies, at the bandwidth of a connection.
func (s *server) serveCopy(r *request) (response, error) {
	required, err := r.parseCondition()
	if err != nil {
		return response{}, err
	}
	source, reader, err := s.openCopySource(r)
	if err != nil {
		return response{}, err
	}
	defer reader.Close()
	if !matchETag(cmp.Or(r.Header.Get(copySourceHeader+"-If-Match"), "*"), source.ETag) {
		return response{}, errPreconditionFailed
	}
	pipeReader, pipeWriter := io.Pipe()
	go func() { pipeWriter.CloseWithError(reader.writeRange(pipeWriter, 0, source.SizeBytes)) }()
	body := newBodyReader(pipeReader, source.SizeBytes, http.Header{})
	copied, err := s.writeObject(r, body)
	// After an error, the writer must end before reader is closed.
	_, _ = io.Copy(io.Discard, pipeReader)
	if err != nil {
		return response{}, err
	}
	r.upload = *r.newPacer()
	if r.plan.bytesPerSecond > 0 {
		r.upload.sizeBytes = source.SizeBytes
	}
	r.waitForDelay()
	copied.Headers = source.Headers
	result := copyResult{
		ETag: copied.ETag, LastModified: time.Now().UTC().Format(timestampLayout),
		ChecksumCRC32: base64.StdEncoding.EncodeToString(body.checksums[crc32Header].Sum(nil)),
	}
	err = s.commitObject(r, copied, required)
	if errors.Is(err, errInjected) {
		// S3 has sent the status by the time that a copy fails.
		return response{document: errInjected}, nil
	}
	return response{document: result}, err
}

func (s *server) openCopySource(r *request) (metadata, blobReader, error) {
	header := r.Header.Get(copySourceHeader)
	name, err := url.PathUnescape(strings.TrimPrefix(header, "/"))
	bucketName, key, _ := strings.Cut(name, "/")
	switch {
	case err != nil || bucketName == "" || key == "":
		return metadata{}, nil, newInvalidArgument("%s is %q, expected BUCKET/KEY", copySourceHeader, header)
	case r.query.Has(planParameter):
		return metadata{}, nil, newNotImplemented("a copy through a router")
	case strings.Contains(header, "?"):
		return metadata{}, nil, newNotImplemented("a copy of a version")
	case name == r.getName(r.key):
		return metadata{}, nil, newError(http.StatusBadRequest, "InvalidRequest", "the source is the destination")
	case s.store.find(bucketNamePrefix+bucketName) == nil:
		return metadata{}, nil, errNoSuchBucket
	}
	return s.store.open(name)
}
