package s3store

import (
	"context"
	"errors"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/wuhollow/qshard/internal/bucket"
)

// The forms in which a store matches the ETag of If-Match. HTTP requires quotes, but Ceph RGW 16 compares the header
// with the bare ETag, and so refuses every quoted one.
const (
	unknownETagForm int32 = iota
	quotedETagForm
	bareETagForm
)

// quoteETag gives all ETags one form, because some stores omit the quotes in a LIST.
func quoteETag(etag *string) string {
	if text := aws.ToString(etag); text == "" || strings.HasSuffix(text, `"`) {
		return text
	}
	return `"` + *etag + `"`
}

// Put implements bucket.Store. The first If-Match that succeeds shows the store's form of ETags.
func (s *Store) Put(ctx context.Context, key string, data []byte, expectedETag string) (string, error) {
	form := s.etagForm.Load()
	etag, err := s.putObject(ctx, key, data, expectedETag, form)
	if form != unknownETagForm || expectedETag == "" || expectedETag == bucket.UnmatchedETag {
		return etag, err
	}
	form = quotedETagForm
	if errors.Is(err, bucket.ErrPreconditionFailed) {
		// Only a store that has refused the current ETag gets a bare one. Another might ignore it as malformed.
		if err := s.checkCurrentETag(ctx, key, expectedETag); err != nil {
			return "", err
		}
		form = bareETagForm
		etag, err = s.putObject(ctx, key, data, expectedETag, form)
	}
	if err == nil {
		s.etagForm.CompareAndSwap(unknownETagForm, form)
	}
	return etag, err
}

// checkCurrentETag returns bucket.ErrPreconditionFailed if key is absent or has another ETag.
func (s *Store) checkCurrentETag(ctx context.Context, key, expectedETag string) error {
	object, err := s.Get(ctx, key, bucket.Range{Length: 1})
	if err == nil && object.ETag == "" { // The object is empty.
		object, err = s.Get(ctx, key, bucket.Range{})
	}
	if err == nil && object.ETag != expectedETag || isDefinite(err) && err != nil {
		return bucket.ErrPreconditionFailed
	}
	return err
}
