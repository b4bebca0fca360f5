package bucketserver

import (
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
)

// s3Error is an error response.
type s3Error struct {
	XMLName xml.Name `xml:"Error" json:"-"`
	Code    string   `json:"code"`
	Message string   `json:"message"`
	status  int
}

func (e *s3Error) Error() string { return e.Code + ": " + e.Message }

func newError(status int, code, format string, arguments ...any) *s3Error {
	return &s3Error{status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newInvalidArgument(format string, arguments ...any) *s3Error {
	return newError(http.StatusBadRequest, "InvalidArgument", format, arguments...)
}

func newNotImplemented(feature string) *s3Error {
	return newError(http.StatusNotImplemented, "NotImplemented", "%s is not implemented", feature)
}

// toS3Error returns the response for err, by default 500.
func toS3Error(err error) *s3Error {
	if failure, ok := errors.AsType[*s3Error](err); ok {
		return failure
	}
	return newError(http.StatusInternalServerError, "InternalError", "%v", err)
}

var (
	errNoSuchBucket       = newError(http.StatusNotFound, "NoSuchBucket", "the bucket does not exist")
	errNoSuchKey          = newError(http.StatusNotFound, "NoSuchKey", "the key does not exist")
	errNoSuchUpload       = newError(http.StatusNotFound, "NoSuchUpload", "the multipart upload does not exist")
	errPreconditionFailed = newError(http.StatusPreconditionFailed,
		"PreconditionFailed", "a condition of the request does not hold")
	errSlowDown = newError(http.StatusServiceUnavailable, "SlowDown", "the request rate is over the limit")
	errInjected = newError(http.StatusInternalServerError, "InternalError", "injected fault")
	errConflict = newError(http.StatusConflict,
		"ConditionalRequestConflict", "injected conflict with a concurrent request")
	errTooLarge = newError(http.StatusBadRequest, "EntityTooLarge", "the object is larger than %d bytes",
		maxObjectBytes)
)
