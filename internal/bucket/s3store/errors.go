package s3store

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/wuhollow/qshard/internal/bucket"
)

// errMisconfigured marks the errors that need an operator.
var errMisconfigured = errors.New("the bucket is not usable")

// throttledError reports that the bucket refused requestCount requests because of their rate.
type throttledError struct {
	requestCount int
	// isPartial marks a batch delete that was executed, apart from some keys.
	isPartial bool
}

func (*throttledError) Error() string { return "the bucket is throttling requests" }

// isDefinite reports whether err is an answer about the object or the request, and so no fault of the bucket.
func isDefinite(err error) bool {
	return err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrPreconditionFailed) ||
		errors.Is(err, bucket.ErrArchived) || errors.Is(err, bucket.ErrExpired) || errors.Is(err, bucket.ErrObsolete)
}

// isRetriable reports whether a call has failed with a transient error other than a timeout.
func isRetriable(ctx context.Context, err error) bool {
	_, isFromSDK := errors.AsType[*smithy.OperationError](err)
	return isFromSDK && ctx.Err() == nil && !errors.Is(err, errMisconfigured)
}

// getStatus returns the HTTP status of an SDK error, or 0.
func getStatus(err error) int {
	if responseError, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return responseError.HTTPStatusCode()
	}
	return 0
}

// getCode returns the S3 error code of an SDK error, or "".
func getCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}

// classifyError translates the SDK errors that all operations share. Any that it does not know, such
// as 409, 500 and network errors, are transient. Only the code NoSuchKey ever means that an object
// is absent: a 404 may also be about the bucket, or come from a proxy.
func (s *Store) classifyError(err error, requestCount int) error {
	switch status, code := getStatus(err), getCode(err); {
	case status == http.StatusServiceUnavailable, status == http.StatusTooManyRequests, code == "SlowDown":
		return &throttledError{requestCount: requestCount}
	case code == "InvalidObjectState":
		// This 403 says nothing about the credentials, so the result does not wrap err.
		return fmt.Errorf("%s: %w", code, bucket.ErrArchived)
	case code == "NoSuchBucket":
		return fmt.Errorf("%w: %s does not exist: %w", errMisconfigured, s.url, err)
	case code == "RequestTimeTooSkewed":
		// This 403 is transient: the SDK signs the next request with the time in the response.
		return fmt.Errorf("this machine's clock differs from the bucket's: %w", err)
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return fmt.Errorf(
			"%w: access to %s is denied; a node needs valid credentials with s3:GetObject, s3:PutObject, "+
				"s3:DeleteObject and s3:ListBucket: %w", errMisconfigured, s.url, err)
	case status == http.StatusMovedPermanently, code == "AuthorizationHeaderMalformed":
		return fmt.Errorf("%w: %s is in another region than AWS_REGION: %w", errMisconfigured, s.url, err)
	case status == http.StatusNotImplemented:
		return fmt.Errorf("%w: %s lacks a required feature of S3: %w", errMisconfigured, s.url, err)
	}
	return err
}

// isSignatureRefusal reports whether err may be about an expired signature. S3 answers 403, and some stores 400.
func isSignatureRefusal(err error) bool {
	return getStatus(err) == http.StatusForbidden || getStatus(err) == http.StatusBadRequest
}
