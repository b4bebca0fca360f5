package bucketserver

import (
	"encoding/xml"
	"errors"
	"math"
	"net/http"
	"regexp"
	"strings"
)

// bucketNamePrefix starts the names of the objects that represent buckets.
const bucketNamePrefix = "/"

var bucketNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)

// createBucket succeeds if the bucket exists, as in the region us-east-1.
func (s *server) createBucket(name string) error {
	if !bucketNamePattern.MatchString(name) {
		return newError(http.StatusBadRequest, "InvalidBucketName", "bucket name %q does not match %s",
			name, bucketNamePattern)
	}
	empty, err := s.store.medium.writeBlob(strings.NewReader(""))
	if err != nil {
		return err
	}
	err = s.store.commit(&object{
		metadata: metadata{Name: bucketNamePrefix + name}, blob: empty,
	}, condition{isCreate: true})
	if errors.Is(err, errPreconditionFailed) {
		return nil
	}
	return err
}

func (s *server) putBucket(r *request) (response, error) {
	r.waitForDelay()
	return response{headers: map[string]string{"Location": "/" + r.bucket}}, s.createBucket(r.bucket)
}

func (s *server) headBucket(*request) (response, error) {
	return response{headers: map[string]string{"X-Amz-Bucket-Region": "us-east-1"}}, nil
}

func (s *server) getBucketLocation(*request) (response, error) {
	return response{document: struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
	}{}}, nil
}

func (s *server) getBucketVersioning(*request) (response, error) {
	return response{document: struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ VersioningConfiguration"`
	}{}}, nil
}

func (s *server) deleteBucket(r *request) (response, error) {
	r.waitForDelay()
	entries, err := s.catalog.listNames(r.Context(), listQuery{Prefix: r.getName(""), Limit: 1})
	if err != nil {
		return response{}, err
	}
	if len(entries) > 0 {
		return response{}, newError(http.StatusConflict, "BucketNotEmpty", "bucket %s has objects", r.bucket)
	}
	return response{status: http.StatusNoContent}, s.store.delete(bucketNamePrefix+r.bucket, condition{})
}

func (s *server) listBuckets(r *request) (response, error) {
	type listedBucket struct{ Name, CreationDate string }
	var output struct {
		XMLName xml.Name       `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
		Buckets []listedBucket `xml:"Buckets>Bucket"`
	}
	r.waitForDelay()
	entries, err := s.store.listNames(r.Context(),
		listQuery{Prefix: bucketNamePrefix + r.query.Get("prefix"), Limit: math.MaxInt})
	for _, entry := range entries {
		output.Buckets = append(output.Buckets, listedBucket{
			entry.Name[len(bucketNamePrefix):], entry.CommitTime.Format(timestampLayout),
		})
	}
	return response{document: output}, err
}
