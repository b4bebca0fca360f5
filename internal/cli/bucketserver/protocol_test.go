package bucketserver_test

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"pgregory.net/rapid"

	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

// forEachMode runs check against every kind of storage.
func forEachMode(t *testing.T, check func(*testing.T, *servertest.Server)) {
	t.Run("disk", func(t *testing.T) { check(t, servertest.Start(t, bucketserver.Config{Directory: t.TempDir()})) })
	t.Run("memory", func(t *testing.T) { check(t, startInMemory(t)) })
	t.Run("spread", func(t *testing.T) { check(t, servertest.StartSpread(t, 3)) })
}

func startInMemory(t *testing.T) *servertest.Server {
	return servertest.Start(t, bucketserver.Config{InMemory: true})
}

func expectText(t *testing.T, actual, expectedPart string) {
	t.Helper()
	if !strings.Contains(actual, expectedPart) {
		t.Errorf("%.300q does not contain %q", actual, expectedPart)
	}
}

func TestObjectRequests(t *testing.T) {
	forEachMode(t, func(t *testing.T, server *servertest.Server) {
		const path = "/qshard/a//../b%20c"
		expectText(t, server.Expect(404, "PUT", path, "x", "If-Match", `"0"`).Body, "NoSuchKey")
		etag := server.Expect(200, "PUT", path, "0123456789", "If-None-Match", "*", "X-Amz-Meta-Mtime", "7").Header.Get(
			"ETag")
		server.Expect(412, "PUT", path, "x", "If-None-Match", "*")
		server.Expect(412, "PUT", path, "x", "If-Match", `"0"`)
		server.Expect(501, "PUT", path, "x", "If-None-Match", etag)
		server.Expect(501, "PUT", path+"?tagging", "x")
		server.Expect(412, "GET", path, "", "If-Match", `"0"`)
		server.Expect(304, "GET", path, "", "If-None-Match", etag)
		server.Expect(412, "DELETE", path, "", "If-Match", `"0"`)
		server.Expect(404, "GET", "/qshard/b%20c", "")
		header := server.Expect(200, "HEAD", path, "").Header
		if header.Get("Content-Length") != "10" || header.Get("X-Amz-Meta-Mtime") != "7" {
			t.Errorf("HEAD returned %v", header)
		}
		for byteRange, expected := range map[string]string{
			"2-4": "234", "8-": "89", "8-99": "89", "-3": "789", "-99": "0123456789",
		} {
			if body := server.Expect(206, "GET", path, "", "Range", "bytes="+byteRange).Body; body != expected {
				t.Errorf("range %s is %q, expected %q", byteRange, body, expected)
			}
		}
		server.Expect(416, "GET", path, "", "Range", "bytes=10-")
		server.Expect(200, "GET", path, "", "Range", "bytes=4-2")
		server.Expect(204, "DELETE", path, "", "If-Match", etag)
		server.Expect(204, "DELETE", path, "")
		server.Expect(400, "PUT", "/qshard/"+strings.Repeat("k", 1025), "")
		server.Expect(400, "PUT", "/qshard/%ff", "")
	})
}

func TestBucketRequests(t *testing.T) {
	forEachMode(t, func(t *testing.T, server *servertest.Server) {
		expectText(t, server.Expect(404, "PUT", "/other/key", "x").Body, "NoSuchBucket")
		server.Expect(404, "HEAD", "/other", "")
		server.Expect(400, "PUT", "/Other", "")
		server.Expect(200, "PUT", "/other", "")
		server.Expect(200, "HEAD", "/other", "")
		server.Expect(200, "PUT", "/other/key", "x")
		server.Expect(404, "GET", "/qshard/key", "")
		expectText(t, server.Expect(200, "GET", "/", "").Body, "<Name>other</Name>")
		server.Expect(409, "DELETE", "/other", "")
		server.Expect(400, "POST", "/other?delete",
			"<Delete>"+strings.Repeat("<Object><Key>key</Key></Object>", 1001)+"</Delete>")
		server.Expect(400, "POST", "/other?delete", "<Delete>")
		expectText(t, server.Expect(200, "POST", "/other?delete",
			"<Delete><Object><Key>key</Key></Object></Delete>").Body, "<Deleted><Key>key</Key>")
		server.Expect(204, "DELETE", "/other", "")
		server.Expect(404, "GET", "/other", "")
	})
}

func TestChecksumsAndChunkedBodies(t *testing.T) {
	server := startInMemory(t)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		input := &s3.PutObjectInput{
			Bucket: new("qshard"), Key: new("sdk"), Body: strings.NewReader("data"), ChecksumAlgorithm: algorithm,
		}
		if _, err := servertest.NewSDKClient(server.URL).PutObject(t.Context(), input); err != nil {
			t.Errorf("%s: %v", algorithm, err)
		}
		expectText(t, server.Expect(400,
			"PUT", "/qshard/key", "data", "X-Amz-Checksum-"+string(algorithm), "AAAAAA==").Body, "BadDigest")
	}
	digest := md5.Sum([]byte("123456789"))
	server.Expect(400, "PUT", "/qshard/key", "other", "Content-MD5", base64.StdEncoding.EncodeToString(digest[:]))
	etag := server.Expect(200, "PUT", "/qshard/plain", "123456789", "Content-MD5",
		base64.StdEncoding.EncodeToString(digest[:])).Header.Get("ETag")

	headers := []string{
		"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
		"X-Amz-Decoded-Content-Length", "9", "X-Amz-Trailer", "x-amz-checksum-crc32",
	}
	const chunks = "4;chunk-signature=0\r\n1234\r\n5\r\n56789\r\n0\r\n"
	const trailer = "x-amz-checksum-crc32:y/Q5Jg==\r\n\r\n"
	for _, invalid := range []string{
		chunks + "\r\n", chunks[:20], "4\r\n1234\r\n0\r\n" + trailer, strings.Replace(chunks, "9", "0", 1) + trailer,
	} {
		server.Expect(400, "PUT", "/qshard/key", invalid, headers...)
	}
	server.Expect(404, "GET", "/qshard/key", "")
	server.Expect(200, "PUT", "/qshard/key", chunks+trailer, headers...)
	expectText(t, server.Expect(200, "GET", "/qshard/key", "", "If-Match", etag).Body, "123456789")
}

func TestEmptyPutGetsContinue(t *testing.T) {
	connection, err := new(net.Dialer).DialContext(t.Context(),
		"tcp", strings.TrimPrefix(startInMemory(t).URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	fmt.Fprint(connection,
		"PUT /qshard/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\nExpect: 100-continue\r\n\r\n")
	statusLine, _ := bufio.NewReader(connection).ReadString('\n')
	expectText(t, statusLine, "100 Continue")
}

func TestRedirectAndRefusalDoNotWaitForAnUnsentBody(t *testing.T) {
	router := servertest.StartSpread(t, 1)
	for path, expected := range map[string]string{"/qshard/key": "307", "/absent/key": "404"} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(router.URL, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		_ = connection.SetDeadline(time.Now().Add(10 * time.Second))
		fmt.Fprintf(connection, "PUT %s HTTP/1.1\r\nHost: localhost\r\nUser-Agent: qshard\r\n"+
			"Content-Length: 1000000\r\nExpect: 100-continue\r\n\r\n", path)
		statusLine, _ := bufio.NewReader(connection).ReadString('\n')
		connection.Close()
		expectText(t, statusLine, expected)
	}
}

func TestMultipartUpload(t *testing.T) {
	forEachMode(t, func(t *testing.T, server *servertest.Server) {
		upload := func(parts ...string) (path, manifest string) {
			var created struct {
				ID string `xml:"UploadId"`
			}
			err := xml.Unmarshal([]byte(server.Expect(200, "POST", "/qshard/key?uploads", "").Body), &created)
			if err != nil {
				t.Fatal(err)
			}
			path = "/qshard/key?uploadId=" + created.ID
			for index, part := range parts {
				etag := server.Expect(200, "PUT", fmt.Sprint(path, "&partNumber=", index+1), part).Header.Get("ETag")
				manifest += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, etag)
			}
			return path, "<CompleteMultipartUpload>" + manifest + "</CompleteMultipartUpload>"
		}
		largePart := string(bytes.Repeat([]byte("01234"), 1<<20))
		path, manifest := upload(largePart, "end")
		server.Expect(404, "GET", "/qshard/key", "")
		server.Expect(200, "POST", path, manifest, "If-None-Match", "*")
		server.Expect(404, "POST", path, manifest)
		path, manifest = upload("other")
		server.Expect(412, "POST", path, manifest, "If-None-Match", "*")
		path, manifest = upload("small", "end")
		expectText(t, server.Expect(400, "POST", path, manifest).Body, "EntityTooSmall")
		server.Expect(204, "DELETE", path, "")
		if body := server.Expect(200, "GET", "/qshard/key", "").Body; body != largePart+"end" {
			t.Errorf("the object has %d bytes, expected the %d of both parts", len(body), len(largePart)+3)
		}
	})
}

// listAllPages returns the sorted keys and common prefixes of a listing, with any duplicates.
func listAllPages(t *testing.T, server *servertest.Server, query url.Values) (entries []string) {
	for {
		var page struct {
			IsTruncated                       bool
			NextMarker, NextContinuationToken string
			Keys                              []string `xml:"Contents>Key"`
			Prefixes                          []string `xml:"CommonPrefixes>Prefix"`
		}
		err := xml.Unmarshal([]byte(server.Expect(http.StatusOK, "GET", "/qshard?"+query.Encode(), "").Body), &page)
		if err != nil {
			t.Fatal(err)
		}
		for _, encoded := range append(page.Keys, page.Prefixes...) {
			entry, _ := url.QueryUnescape(encoded)
			entries = append(entries, entry)
		}
		if !page.IsTruncated {
			return slices.Sorted(slices.Values(entries))
		}
		marker, _ := url.QueryUnescape(page.NextMarker)
		query.Set("marker", marker)
		query.Set("continuation-token", page.NextContinuationToken)
	}
}

func TestListMatchesAModel(t *testing.T) {
	keys := []string{" ", "+", "/", "/a", "a", "a+", "a/", "a//", "a/a", "a/b/a", "a/b/é", "a0", "b/\x01", "b/b", "é/a"}
	forEachMode(t, func(t *testing.T, server *servertest.Server) {
		for _, key := range keys {
			server.Expect(200, "PUT", "/qshard/"+url.PathEscape(key), "")
		}
		rapid.Check(t, func(random *rapid.T) {
			prefix := rapid.StringMatching(`[ab/]{0,2}`).Draw(random, "prefix")
			delimiter := rapid.SampledFrom([]string{"", "/", "/b"}).Draw(random, "delimiter")
			var expected []string
			for _, key := range keys {
				if rest, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix && delimiter != "" {
					expected = append(expected, prefix+strings.SplitAfter(rest, delimiter)[0])
				} else if hasPrefix {
					expected = append(expected, key)
				}
			}
			actual := listAllPages(t, server, url.Values{
				"prefix": {prefix}, "delimiter": {delimiter}, "encoding-type": {"url"},
				"list-type": {rapid.SampledFrom([]string{"", "2"}).Draw(random, "version")},
				"max-keys":  {fmt.Sprint(rapid.IntRange(1, 8).Draw(random, "maxKeys"))},
			})
			if !slices.Equal(actual, slices.Compact(expected)) {
				random.Fatalf("the listing is %q, expected %q", actual, expected)
			}
		})
	})
}
