package bucketserver

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/task"
)

// maxHangDuration ends a hung request whose client has no timeout.
const maxHangDuration = 2 * time.Minute

// operation is one S3 API call.
type operation struct {
	method string
	// scope is the last part of the path that the request has.
	scope scope
	// subresource is a query parameter that the request must have.
	subresource string
	kind        requestKind
	// handle calls request.waitForDelay between reading the body and accessing any object.
	handle func(*server, *request) (response, error)
}

type scope uint8

const (
	scopeService scope = iota
	scopeBucket
	scopeObject
)

// operations is searched in order.
var operations = []operation{
	{http.MethodGet, scopeObject, "", kindGet, (*server).getObject},
	{http.MethodHead, scopeObject, "", kindHead, (*server).getObject},
	{http.MethodPut, scopeObject, "uploadId", kindPut, (*server).uploadPart},
	{http.MethodPut, scopeObject, "", kindPut, (*server).putObject},
	{http.MethodPost, scopeObject, "uploads", kindPut, (*server).createUpload},
	{http.MethodPost, scopeObject, "uploadId", kindPut, (*server).completeUpload},
	{http.MethodDelete, scopeObject, "uploadId", kindDelete, (*server).abortUpload},
	{http.MethodDelete, scopeObject, "", kindDelete, (*server).deleteObject},
	{http.MethodGet, scopeBucket, "location", kindGet, (*server).getBucketLocation},
	{http.MethodGet, scopeBucket, "versioning", kindGet, (*server).getBucketVersioning},
	{http.MethodGet, scopeBucket, "", kindList, (*server).listObjects},
	{http.MethodHead, scopeBucket, "", kindHead, (*server).headBucket},
	{http.MethodPut, scopeBucket, "", kindPut, (*server).putBucket},
	{http.MethodPost, scopeBucket, "delete", kindDelete, (*server).deleteObjects},
	{http.MethodDelete, scopeBucket, "", kindDelete, (*server).deleteBucket},
	{http.MethodGet, scopeService, "", kindList, (*server).listBuckets},
}

// plainParameters are the query parameters that select no operation. Any other one must be an
// operation's subresource, or else PUT ?tagging would overwrite the object.
var plainParameters = []string{
	"continuation-token", "delimiter", "encoding-type", "fetch-owner", "list-type", "marker", "max-buckets",
	"max-keys", "prefix", "start-after", "x-id", "AWSAccessKeyId", "Expires", "Signature", planParameter,
}

func findOperation(r *request) (operation, error) {
	requestScope := scopeObject
	if r.bucket == "" {
		requestScope = scopeService
	} else if r.key == "" {
		requestScope = scopeBucket
	}
	index := slices.IndexFunc(operations, func(o operation) bool {
		return o.method == r.Method && o.scope == requestScope && (o.subresource == "" || r.query.Has(o.subresource))
	})
	isCopy := r.Header.Get(copySourceHeader) != ""
	if index < 0 || isCopy && (r.Method != http.MethodPut || requestScope != scopeObject) {
		return operation{}, newNotImplemented("this form of " + r.Method)
	}
	found := operations[index]
	if isCopy {
		found = copyOperation
	}
	for parameter := range r.query {
		isSupported := parameter == found.subresource || slices.Contains(plainParameters, parameter) ||
			strings.HasPrefix(parameter, "X-Amz-") || parameter == "partNumber" && found.subresource == "uploadId"
		if !isSupported {
			return operation{}, newNotImplemented("query parameter " + parameter)
		}
	}
	return found, validateKey(r.key)
}

// serveS3 admits, executes and answers one request.
func (s *server) serveS3(w http.ResponseWriter, r *request) {
	if r.ContentLength == 0 && r.isExpectingContinue() {
		// net/http omits this for an empty body. The AWS CLI then hangs in its next request.
		w.WriteHeader(http.StatusContinue)
	}
	if r.ContentLength != 0 {
		r.Body = idleLimitedBody{r.Body, http.NewResponseController(w)}
	}
	found, err := findOperation(r)
	if err == nil {
		err = s.admit(found, r)
	}
	var result response
	switch {
	case err != nil:
		if !r.isExpectingContinue() {
			r.discardBody()
		}
	case s.router != nil && found.scope == scopeObject:
		s.router.forward(w, r)
		return
	default:
		r.paceBody()
		result, err = found.handle(s, r)
	}
	if err != nil {
		result = newErrorResponse(err)
	}
	r.waitForDelay()
	s.respond(w, r, result)
}

// admit counts r and sets its plan. It returns an error if r must not be executed.
func (s *server) admit(found operation, r *request) (err error) {
	if r.query.Has(planParameter) {
		r.plan, err = decodePlan(r.query.Get(planParameter)) // A router has admitted the request.
		return err
	}
	s.counters.requests[found.kind].Add(1)
	r.plan = s.policy.Load().drawPlan(found.kind, r.Header)
	isBucketRequired := found.scope == scopeObject || found.scope == scopeBucket && found.kind != kindPut
	switch {
	case r.isExpired():
		return newError(http.StatusForbidden, "AccessDenied", "Request has expired")
	case r.plan.fault == faultThrottle:
		s.counters.throttled.Add(1)
		return errSlowDown
	case r.plan.fault == faultError:
		return errInjected
	case r.plan.fault == faultConflict:
		return errConflict
	case r.plan.fault == faultHang:
		r.discardBody() // net/http notices a disconnection only after the body.
		_ = task.Goroutines{}.Sleep(r.Context(), maxHangDuration)
		panic(http.ErrAbortHandler)
	case isBucketRequired && s.store.find(bucketNamePrefix+r.bucket) == nil:
		return errNoSuchBucket
	}
	return nil
}

// respond sends result. Panicking with http.ErrAbortHandler closes the connection.
func (s *server) respond(w http.ResponseWriter, r *request, result response) {
	if result.content != nil {
		defer result.content.Close()
	}
	if result.status == http.StatusPreconditionFailed {
		s.counters.preconditionFailed.Add(1)
	}
	if r.plan.fault == faultLostResponse {
		panic(http.ErrAbortHandler)
	}
	if r.plan.fault == faultTruncatedBody {
		result.length /= 2 // net/http closes the connection after a body shorter than Content-Length.
	}
	if result.content != nil && r.plan.bytesPerSecond > 0 {
		result.content = pacedBlobReader{result.content, r.newPacer()}
	}
	s.counters.bytesOut.Add(result.length)
	if result.write(w) != nil {
		panic(http.ErrAbortHandler)
	}
}
