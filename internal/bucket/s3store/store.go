package s3store

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/task"
)

const (
	// maxGetBytes bounds the memory that one response can demand.
	maxGetBytes = 2 << 30
	// maxDeleteBatchKeys is below S3's 1,000, because every key counts toward the request rate.
	maxDeleteBatchKeys = 250
	pageRetryDelay     = 100 * time.Millisecond
)

// Store is the bucket.Store of a node. It is safe for concurrent use, and makes no request of its
// own accord.
type Store struct {
	sdk        sdkClient
	httpClient *httpClient
	logger     *slog.Logger
	// prefix is empty or ends with a slash.
	url, bucketName, prefix string
	// writeLane also carries LIST and DELETE.
	readLane, writeLane *lane
	uplink              uplink
	counters            counters
	pendingPuts         pendingPuts
	violation           atomic.Pointer[error]
	etagForm            atomic.Int32
	// isVersioned says that the last PUT has returned a version ID.
	isVersioned atomic.Bool
}

var _ bucket.Store = (*Store)(nil)

// Counts are cumulative. Put, Get, List and Delete count the requests sent, whatever their outcome.
type Counts struct {
	Put, Get, List, Delete uint64
	// Throttled requests got 503. Failed ones got another transient error or timed out. Hedged ones
	// duplicated a slow request.
	Throttled, Failed, Hedged uint64
	// BytesIn were read from objects, and BytesOut were written to them.
	BytesIn, BytesOut uint64
}

type counters struct {
	put, get, list, delete, throttled, failed, hedged, bytesIn, bytesOut atomic.Uint64
}

// GetCounts returns the Store's request counts.
func (s *Store) GetCounts() Counts {
	c := &s.counters
	return Counts{
		Put: c.put.Load(), Get: c.get.Load(), List: c.list.Load(), Delete: c.delete.Load(),
		Throttled: c.throttled.Load(), Failed: c.failed.Load(), Hedged: c.hedged.Load(),
		BytesIn: c.bytesIn.Load(), BytesOut: c.bytesOut.Load(),
	}
}

// Close closes the idle connections.
func (s *Store) Close() { s.httpClient.CloseIdleConnections() }

// Get implements bucket.Store. The ETag is empty if byteRange starts at or after the object's end.
func (s *Store) Get(ctx context.Context, key string, byteRange bucket.Range) (bucket.Object, error) {
	input := s3.GetObjectInput{Bucket: &s.bucketName, Key: new(s.prefix + key)}
	if byteRange != (bucket.Range{}) {
		// HTTP has no empty range, and none beyond maxGetBytes can be read.
		lastOffset := byteRange.Offset + min(max(byteRange.Length, 1), maxGetBytes+1) - 1
		input.Range = new(fmt.Sprintf("bytes=%d-%d", byteRange.Offset, lastOffset))
	}
	send := func(ctx context.Context, _ *progress) (bucket.Object, error) {
		growStack()
		output, err := s.sdk.Load().GetObject(ctx, new(input))
		switch {
		case getCode(err) == "NoSuchKey":
			return bucket.Object{}, bucket.ErrNotFound
		case getStatus(err) == http.StatusRequestedRangeNotSatisfiable:
			return bucket.Object{}, nil
		case err != nil:
			return bucket.Object{}, s.classifyError(err, 1)
		}
		defer output.Body.Close()
		data, err := readBody(ctx, output, byteRange)
		s.counters.bytesIn.Add(uint64(len(data)))
		return bucket.Object{Data: data, ETag: quoteETag(output.ETag)}, err
	}
	return run(ctx, s, call[bucket.Object]{s.readLane, 1, &s.counters.get, send})
}

// growStack gives a new goroutine, in one step, the stack that a call of the SDK needs. Otherwise the
// runtime doubles it several times within the call, and adjusts dozens of frames each time.
//
//go:noinline
func growStack() {
	var frame [20 << 10]byte
	runtime.KeepAlive(&frame)
}

// readBody returns all of byteRange or an error, never a part.
func readBody(ctx context.Context, output *s3.GetObjectOutput, byteRange bucket.Range) ([]byte, error) {
	if output.ContentLength == nil || *output.ContentLength < 0 || *output.ContentLength > maxGetBytes {
		return nil, fmt.Errorf("the response has no Content-Length from 0 to %d", int64(maxGetBytes))
	}
	// A store may answer a range from offset 0 with the whole object and no Content-Range.
	contentRange := aws.ToString(output.ContentRange)
	if !strings.HasPrefix(cmp.Or(contentRange, "bytes 0-"), fmt.Sprintf("bytes %d-", byteRange.Offset)) {
		return nil, fmt.Errorf("the response has Content-Range %q, expected offset %d", contentRange, byteRange.Offset)
	}
	sizeBytes := *output.ContentLength
	if byteRange != (bucket.Range{}) {
		sizeBytes = min(sizeBytes, max(byteRange.Length, 0))
	}
	data := bucket.Allocate(ctx, int(sizeBytes))
	if _, err := io.ReadFull(output.Body, data); err != nil {
		return nil, fmt.Errorf("read a body of %d bytes: %w", len(data), err)
	}
	return data, nil
}

func (s *Store) putObject(
	ctx context.Context, key string, data []byte, expectedETag string, etagForm int32,
) (string, error) {
	// The CRC protects the data in transit, at a tenth of the cost of signing its SHA-256.
	checksum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(data)))
	s.pendingPuts.addCounts(key, 1, 0)
	defer s.pendingPuts.addCounts(key, -1, 0)
	send := func(ctx context.Context, progress *progress) (string, error) {
		growStack()
		s.pendingPuts.addCounts(key, 0, 1)
		defer s.pendingPuts.addCounts(key, 0, -1)
		expiry, err := s.newUploadExpiry(ctx)
		if err != nil {
			return "", err
		}
		body := &payload{
			data: data, progress: progress, upload: upload{uplink: &s.uplink, priority: bucket.GetPriority(ctx)},
			monitor: bucket.GetUploadMonitor(ctx), expiry: expiry,
		}
		defer body.revoke()
		input := &s3.PutObjectInput{
			Bucket: &s.bucketName, Key: new(s.prefix + key), Body: body.newReader(),
			ContentLength: new(int64(len(data))), ChecksumCRC32: &checksum,
		}
		switch {
		case expectedETag == "":
			input.IfNoneMatch = new("*")
		case etagForm == bareETagForm:
			input.IfMatch = new(strings.Trim(expectedETag, `"`))
		default:
			input.IfMatch = &expectedETag
		}
		output, err := s.sdk.Load().PutObject(context.WithValue(expiry.attachTo(ctx), payloadKey{}, body), input,
			s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
		switch {
		case getStatus(err) == http.StatusPreconditionFailed, getCode(err) == "NoSuchKey":
			if expectedETag == bucket.UnmatchedETag || expectedETag == "" && strings.HasPrefix(key, probePrefix) {
				// No other attempt can succeed, or a probe needs only the refusal. So runHedged must not wait for one.
				return "", nil
			}
			return "", bucket.ErrPreconditionFailed
		case getStatus(err) == http.StatusTooManyRequests && expectedETag == "" && s.hasLostCreation(ctx, key):
			return "", bucket.ErrPreconditionFailed
		case getStatus(err) == http.StatusTooManyRequests && s.pendingPuts.hasOtherWrites(key, expectedETag):
			return "", errKeyThrottled
		case err != nil && expiry.signedMs != 0:
			return "", s.classifyPresignedError(err, &expiry)
		case err != nil:
			return "", s.classifyError(err, 1)
		case aws.ToString(output.ETag) == "":
			return "", errors.New("the response has no ETag")
		}
		s.isVersioned.Store(cmp.Or(aws.ToString(output.VersionId), "null") != "null")
		s.counters.bytesOut.Add(uint64(len(data)))
		return quoteETag(output.ETag), nil
	}
	etag, err := run(ctx, s, call[string]{s.writeLane, 1, &s.counters.put, send})
	if etag == "" && err == nil {
		err = bucket.ErrPreconditionFailed
	} else if err == nil && expectedETag == bucket.UnmatchedETag {
		_ = s.recordAcceptedPut("an If-Match that no object meets") // The PUT itself has succeeded.
	}
	return etag, err
}

// List implements bucket.Store.
func (s *Store) List(ctx context.Context, prefix string) ([]bucket.ObjectInfo, error) {
	var objects []bucket.ObjectInfo
	var token *string
	send := func(ctx context.Context, _ *progress) (listPage, error) { return s.getListPage(ctx, prefix, token) }
	pageCall := call[listPage]{s.writeLane, 1, &s.counters.list, send}
	for {
		page, err := runStep(ctx, token == nil, func() (listPage, error) { return run(ctx, s, pageCall) })
		if err != nil {
			return nil, err
		}
		for _, object := range page.objects {
			object.Key = strings.TrimPrefix(object.Key, s.prefix)
			if len(objects) > 0 && object.Key <= objects[len(objects)-1].Key {
				return nil, s.recordViolation("lists key %q out of order", object.Key)
			}
			objects = append(objects, object)
		}
		// Only IsTruncated marks the end: a page may be short or empty. The SDK accepts an empty
		// response body as a page without it.
		switch nextToken := aws.ToString(page.NextContinuationToken); {
		case page.IsTruncated == nil:
			return nil, errors.New("the LIST response has no IsTruncated")
		case !*page.IsTruncated:
			return objects, nil
		case nextToken == "" || nextToken == aws.ToString(token):
			return nil, errors.New("the LIST response is truncated and has no new continuation token")
		}
		token = page.NextContinuationToken
	}
}

// runStep retries any step of a call but the first. The caller's retry begins there, so a long call might never end.
func runStep[T any](ctx context.Context, isFirst bool, step func() (T, error)) (T, error) {
	result, err := step()
	for count := 1; !isFirst && isRetriable(ctx, err) && count < bucket.JobAttemptCount; count++ {
		_ = task.Goroutines{}.Sleep(ctx, task.Goroutines{}.Jitter(pageRetryDelay))
		result, err = step()
	}
	return result, err
}

// Delete implements bucket.Store. It sends again the keys that fail within a batch, for as long as
// each batch deletes at least one.
func (s *Store) Delete(ctx context.Context, keys []string) error {
	pending := make([]types.ObjectIdentifier, len(keys))
	for index, key := range keys {
		pending[index].Key = new(s.prefix + key)
	}
	for len(pending) > 0 {
		// While the bucket throttles, a batch is at most one second of this node's share.
		batchSize := min(len(pending),
			int(max(1, min(maxDeleteBatchKeys, s.writeLane.getRate(bucket.GetPriority(ctx))))))
		failures, err := runStep(ctx, len(pending) == len(keys), func() ([]types.Error, error) {
			failures, err := s.deleteBatch(ctx, pending[:batchSize])
			switch {
			case len(failures) == 0:
				return nil, err
			case len(failures) < batchSize:
				return failures, nil
			}
			return nil, fmt.Errorf("delete %s: %s: %s",
				aws.ToString(failures[0].Key), aws.ToString(failures[0].Code), aws.ToString(failures[0].Message))
		})
		if err != nil {
			return err
		}
		pending = pending[batchSize:]
		for _, failure := range failures {
			pending = append(pending, types.ObjectIdentifier{Key: failure.Key})
		}
	}
	return nil
}

// deleteBatch returns the keys that failed within a 200 response, or else the request's error.
func (s *Store) deleteBatch(ctx context.Context, batch []types.ObjectIdentifier) ([]types.Error, error) {
	send := func(ctx context.Context, _ *progress) ([]types.Error, error) {
		output, err := s.sdk.Load().DeleteObjects(ctx, &s3.DeleteObjectsInput{
			Bucket: &s.bucketName, Delete: &types.Delete{Objects: batch},
		}, s3.WithAPIOptions(smithyhttp.AddContentChecksumMiddleware)) // Some stores accept only Content-MD5.
		if err != nil {
			return nil, s.classifyError(err, len(batch))
		}
		if err := checkDeleteResults(batch, output); err != nil {
			return nil, err
		}
		var failures []types.Error
		throttledCount := 0
		for _, failure := range output.Errors {
			switch aws.ToString(failure.Code) {
			case "NoSuchKey":
				continue
			case "SlowDown":
				throttledCount++
			}
			failures = append(failures, failure)
		}
		if throttledCount > 0 {
			return failures, &throttledError{requestCount: throttledCount, isPartial: throttledCount < len(batch)}
		}
		return failures, nil
	}
	return run(ctx, s, call[[]types.Error]{s.writeLane, len(batch), &s.counters.delete, send})
}

// checkDeleteResults requires a result for each key, which S3 also gives for an absent one. S3 begins its 200
// response before it deletes anything, and the SDK accepts a response that ends there.
func checkDeleteResults(batch []types.ObjectIdentifier, output *s3.DeleteObjectsOutput) error {
	hasResult := make(map[string]bool, len(batch))
	for _, deleted := range output.Deleted {
		hasResult[aws.ToString(deleted.Key)] = true
	}
	for _, failure := range output.Errors {
		hasResult[aws.ToString(failure.Key)] = true
	}
	for _, object := range batch {
		if key := aws.ToString(object.Key); !hasResult[key] {
			return fmt.Errorf("the response to a batch delete has no result for %s", key)
		}
	}
	return nil
}
