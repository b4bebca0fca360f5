package bucket_test

import (
	"crypto/rand"
	"os"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
)

// openExternalStore uses a new prefix of the bucket that the QSHARD_TEST_ variables name. It leaves its objects there.
func openExternalStore(t *testing.T) bucket.Store {
	config := s3store.Config{
		URL: os.Getenv("QSHARD_TEST_BUCKET") + "/" + rand.Text(), Endpoint: os.Getenv("QSHARD_TEST_ENDPOINT"),
		AccessKeyID: os.Getenv("QSHARD_TEST_ACCESS_KEY"), SecretAccessKey: os.Getenv("QSHARD_TEST_SECRET_KEY"),
	}
	if config.Endpoint == "" || config.AccessKeyID == "" {
		t.Skip("QSHARD_TEST_ENDPOINT and QSHARD_TEST_ACCESS_KEY are not both set")
	}
	store, err := s3store.Open(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}
