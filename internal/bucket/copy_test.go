package bucket_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

// checkCopies is part of TestContract. A store need not copy, but must not ignore a condition.
func checkCopies(t *testing.T, store *s3store.Store) {
	const sourceKey, key = "copies/a b+%?é", "copies/copy"
	data, copyObject := []byte("content"), store.NewCopyFunc(store)
	etag := put(t, store, sourceKey, data, "")
	copied, err := copyObject(t.Context(), sourceKey, etag, key)
	if err != nil && strings.Contains(err.Error(), "NotImplemented") {
		t.Skip("the store does not copy")
	}
	if err != nil || copied.HasChecksum && copied.Checksum != bucket.ComputeChecksum(data) {
		t.Fatalf("got %+v, %v; expected the checksum %d, if any", copied, err, bucket.ComputeChecksum(data))
	}
	if object := expectData(t, store, key, bucket.Range{}, data); object.ETag != copied.ETag {
		t.Errorf("the copy has the ETag %s, but %s was reported", object.ETag, copied.ETag)
	}
	copyWithLifetime := func(lifetime time.Duration, key string) error {
		expiryMs := store.GetTimeMs() + lifetime.Milliseconds()
		ctx := bucket.WithExpiry(t.Context(), func(context.Context) (int64, error) { return expiryMs, nil })
		_, err := copyObject(ctx, sourceKey, etag, key)
		return err
	}
	if err := copyWithLifetime(-2*time.Second, "copies/expiring"); !errors.Is(err, bucket.ErrExpired) {
		t.Errorf("an expired copy returned %v, expected ErrExpired", err)
	}
	for _, expected := range []error{nil, bucket.ErrPreconditionFailed} {
		if err := copyWithLifetime(time.Minute, "copies/expiring"); !errors.Is(err, expected) {
			t.Errorf("a copy with an expiry returned %v, expected %v", err, expected)
		}
	}
	for otherKey, sourceETag := range map[string]string{key: etag, "copies/other": bucket.UnmatchedETag} {
		_, err := copyObject(t.Context(), sourceKey, sourceETag, otherKey)
		if !errors.Is(err, bucket.ErrPreconditionFailed) {
			t.Errorf("a copy to %s with the source ETag %s returned %v", otherKey, sourceETag, err)
		}
	}
}

func TestCopyFailsDespiteTheStatus200(t *testing.T) {
	for _, body := range []string{
		"", "\n\n", "<Error><Code>InternalError</Code></Error>", "<CopyObjectResult></CopyObjectResult>",
		`<CopyObjectResult><ETag>"a"`,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, body)
		}))
		store := servertest.OpenStore(t, s3store.Config{URL: "s3://qshard", Endpoint: server.URL})
		if copied, err := store.NewCopyFunc(store)(t.Context(), "a", `"a"`, "b"); err == nil {
			t.Errorf("the body %q gave %+v, expected an error", body, copied)
		}
		server.Close()
	}
}
