package bucketserver_test

import (
	"testing"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

func TestCopyRequests(t *testing.T) {
	const sourceHeader, source, path = "X-Amz-Copy-Source", "qshard/a%20b", "/qshard/copy"
	server := servertest.Start(t, bucketserver.Config{Directory: t.TempDir()})
	etag := server.Expect(200, "PUT", "/"+source, "123456789").Header.Get("ETag")
	for malformed, status := range map[string]int{
		"qshard": 400, "qshard/%": 400, "qshard/copy": 400, "qshard/absent": 404, "absent/a": 404,
		source + "?versionId=1": 501,
	} {
		server.Expect(status, "PUT", path, "", sourceHeader, malformed)
	}
	server.Expect(501, "PUT", path+"?uploadId=1&partNumber=1", "", sourceHeader, source)
	server.Expect(412, "PUT", path, "", sourceHeader, source, sourceHeader+"-If-Match", `"0"`)
	result := server.Expect(200, "PUT", path, "", sourceHeader, source, sourceHeader+"-If-Match", etag)
	expectText(t, result.Body, "<ChecksumCRC32>y/Q5Jg==</ChecksumCRC32>") // The check value of CRC-32, 0xcbf43926.
	server.Expect(412, "PUT", path, "", sourceHeader, source, "If-None-Match", "*")
	expectText(t, server.Expect(200, "GET", path, "", "If-Match", etag).Body, "123456789")

	server.Configure(`{"put_late_ratio": 1}`)
	expectText(t, server.Expect(200, "PUT", path, "", sourceHeader, source).Body, "<Error>")
	servertest.StartSpread(t, 2).Expect(501, "PUT", path, "", sourceHeader, source)
}
