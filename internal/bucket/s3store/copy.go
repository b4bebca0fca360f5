package s3store

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/wuhollow/qshard/internal/bucket"
)

// NewCopyFunc returns the CopyObject from source to s. It uses only the endpoint and the credentials of s.
// A copy expires like a PUT.
func (s *Store) NewCopyFunc(source *Store) bucket.CopyFunc {
	return func(ctx context.Context, sourceKey, sourceETag, key string) (bucket.Copy, error) {
		input := s3.CopyObjectInput{
			Bucket: &s.bucketName, Key: new(s.prefix + key), IfNoneMatch: new("*"),
			CopySource:        new(httpbinding.EscapePath(source.bucketName+"/"+source.prefix+sourceKey, false)),
			CopySourceIfMatch: &sourceETag, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
		}
		send := func(ctx context.Context, _ *progress) (bucket.Copy, error) {
			expiry, err := s.newUploadExpiry(ctx)
			if err != nil {
				return bucket.Copy{}, err
			}
			// The stores verify a presigned request as one with an unsigned payload.
			var options []func(*s3.Options)
			if expiry.signedMs != 0 {
				options = append(options, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
			}
			output, err := s.sdk.Load().CopyObject(expiry.attachTo(ctx), new(input), options...)
			switch {
			// The SDK gives the status 500 to an error inside a 200 response.
			case getStatus(err) == http.StatusPreconditionFailed, getCode(err) == "PreconditionFailed":
				return bucket.Copy{}, bucket.ErrPreconditionFailed
			case getCode(err) == "NoSuchKey":
				return bucket.Copy{}, bucket.ErrNotFound
			case err != nil && expiry.signedMs != 0:
				return bucket.Copy{}, s.classifyPresignedError(err, &expiry)
			case err != nil:
				return bucket.Copy{}, s.classifyError(err, 1)
			}
			return decodeCopyResult(output.CopyObjectResult)
		}
		// A copy shows no progress, so a more urgent one would be hedged for its size alone.
		ctx = bucket.WithPriority(ctx, bucket.PriorityCheckpoint)
		return run(ctx, s, call[bucket.Copy]{s.writeLane, 1, &s.counters.put, send})
	}
}

// decodeCopyResult requires an ETag. S3 begins its 200 response before it copies, and the SDK accepts one that
// ends there.
func decodeCopyResult(result *types.CopyObjectResult) (bucket.Copy, error) {
	if result == nil || aws.ToString(result.ETag) == "" {
		return bucket.Copy{}, errors.New("the response to a copy has no ETag")
	}
	copied := bucket.Copy{ETag: quoteETag(result.ETag)}
	// The checksum of a multipart object, which ends in the number of parts, is not that of the content.
	checksum, err := base64.StdEncoding.DecodeString(aws.ToString(result.ChecksumCRC32))
	if err == nil && len(checksum) == 4 {
		copied.Checksum, copied.HasChecksum = binary.BigEndian.Uint32(checksum), true
	}
	return copied, nil
}
