package httpapi

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/security"
)

// exchange is one request and its reply.
type exchange struct {
	writer  http.ResponseWriter
	request *http.Request
	// grant is nil until the request is authorized.
	grant *security.Grant
	// connection is nil unless a server has accepted the request.
	connection net.Conn
	// embedded is nil unless the request came in a frame of the binary port.
	embedded *embeddedInput
	// upload replaces request.Body.
	upload upload
	// resultShare is nil unless the reply holds part of the result budget.
	resultShare *resultShare
	// These are the decoded variables of the path. The client validates them.
	account, collection, key, node, group string
	query                                 url.Values
	timeout                               time.Duration
	// errorStatus, unless zero, replaces the status that an error's code implies.
	errorStatus int
	cancel      context.CancelFunc
	call        callContext
	onRefusal   func(isWrite bool)
	// isRead marks a request that has a body, and still ends with its caller.
	isRead bool
	// startTime is zero unless this is a data request, whose calls report to timing.
	startTime time.Time
	timing    client.TimingRecorder
	// mayNeedBucket, unless nil, tells consumeBody from a prefix of the body whether the request reads records.
	mayNeedBucket func(prefix []byte) bool
}

func (s *server) newExchange(w http.ResponseWriter, r *http.Request) *exchange {
	return &exchange{
		writer: w, request: r, connection: getConnection(r), upload: newUpload(w, r, s.httpServer.ReadTimeout),
		onRefusal: s.OnRefusal,
	}
}

func (x *exchange) getContext() context.Context {
	ctx := x.request.Context()
	if x.request.ContentLength != 0 && !x.isRead {
		// The client holds a body until its deadline, so a disconnect must not release its budget.
		ctx = context.WithoutCancel(ctx)
	}
	if x.startTime.IsZero() {
		return ctx
	}
	return client.WithTimingRecorder(ctx, &x.timing)
}

// startTimeout returns the context for one wait, and ends that of the previous one. The timeout
// starts here, so that a slow upload does not use it up.
func (x *exchange) startTimeout() (ctx context.Context) {
	x.stopTimeout()
	ctx, x.cancel = context.WithTimeout(x.getContext(), x.timeout)
	return ctx
}

// callContext has a deadline, but no timer that would end it then. That suffices for one call of the client, which
// enforces the deadline itself.
type callContext struct {
	context.Context
	deadline time.Time
}

func (c *callContext) Deadline() (time.Time, bool) { return c.deadline, true }

// startCall is startTimeout for a single call of the client, at a fraction of the cost.
func (x *exchange) startCall() context.Context {
	x.call = callContext{x.getContext(), time.Now().Add(x.timeout)}
	return &x.call
}

func (x *exchange) stopTimeout() {
	if x.cancel != nil {
		x.cancel()
	}
}

func newInvalidArgumentError(format string, arguments ...any) error {
	return record.Errorf(record.CodeInvalidArgument, format, arguments...)
}

// parseQuery refuses unknown parameters if isStrict, so that a misspelled one is not ignored.
func (x *exchange) parseQuery(known []string, isStrict bool) (err error) {
	x.timeout = defaultRequestTimeout
	if x.request.URL.RawQuery == "" {
		return nil
	}
	x.query, err = url.ParseQuery(x.request.URL.RawQuery)
	if err != nil {
		return newInvalidArgumentError("the query string is malformed: %v", err)
	}
	for name, values := range x.query {
		if isStrict && name != "timeout" && !slices.Contains(known, name) {
			return newInvalidArgumentError("parameter %.64q is unknown, expected %s",
				name, strings.Join(append([]string{"timeout"}, known...), ", "))
		}
		if isStrict && len(values) > 1 {
			return newInvalidArgumentError("parameter %s is given %d times", name, len(values))
		}
	}
	if text := x.query.Get("timeout"); text != "" {
		timeout, err := time.ParseDuration(text)
		if err != nil || timeout <= 0 {
			return newInvalidArgumentError("timeout is %.64q, expected a positive duration such as 500ms or 10s", text)
		}
		x.timeout = min(timeout, maxRequestTimeout)
	}
	return nil
}

func (x *exchange) parseLimit() (int, error) {
	text := x.query.Get("limit")
	if text == "" {
		return record.DefaultPageLimit, nil
	}
	limit, err := strconv.Atoi(text)
	if err != nil || limit < 1 || limit > record.MaxPageLimit {
		return 0, newInvalidArgumentError("limit is %.64q, expected 1 to %d", text, record.MaxPageLimit)
	}
	return limit, nil
}

// parseBoolean refuses a parameter with no value, whose sender more likely means true than false.
func (x *exchange) parseBoolean(name string) (bool, error) {
	if !x.query.Has(name) {
		return false, nil
	}
	value, err := strconv.ParseBool(x.query.Get(name))
	if err != nil {
		return false, newInvalidArgumentError("%s is %.64q, expected true or false", name, x.query.Get(name))
	}
	return value, nil
}

// parseTime returns the zero time for an absent parameter. It refuses an empty one, which would
// silently mean now.
func (x *exchange) parseTime(name string) (time.Time, error) {
	if !x.query.Has(name) {
		return time.Time{}, nil
	}
	// The plus sign of an offset arrives as a space unless it was percent-encoded.
	return record.ParseTime(name, strings.ReplaceAll(x.query.Get(name), " ", "+"))
}
