package s3store

import (
	"net/http"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
)

const (
	// s3UploadIdleTimeout is the time after which S3 ends an upload that sends nothing.
	s3UploadIdleTimeout = 20 * time.Second
	// maxUploadIdleTimeout is that of SeaweedFS. Ceph has 65 s, and nginx 60 s.
	maxUploadIdleTimeout = 2 * time.Minute
)

// hasS3IdleTimeout reports whether response is from a server that is known to have s3UploadIdleTimeout.
func hasS3IdleTimeout(response *http.Response) bool {
	server := response.Header.Get("Server")
	return server == "AmazonS3" || server == bucket.StandInServerName
}

// GetUploadIdleTimeout returns how long the bucket may keep a silent upload open. No request tells that, so it is the
// longest of any supported store unless a response has named a server with a shorter one.
func (s *Store) GetUploadIdleTimeout() time.Duration {
	if s.httpClient.hasS3IdleTimeout.Load() {
		return s3UploadIdleTimeout
	}
	return maxUploadIdleTimeout
}
