package s3store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go"

	"github.com/wuhollow/qshard/internal/bucket"
)

// maxDateLag is the skew that S3 allows a signature in a header.
const maxDateLag = 15 * time.Minute

// signedExpiryKey has the expiry of one attempt, in Unix milliseconds.
type signedExpiryKey struct{}

// expiringSigner presigns the PUTs and copies that expire, because a signature in a header is valid for 15 minutes.
type expiringSigner struct {
	*v4.Signer
	store *Store
}

// SignHTTP implements s3.HTTPSignerV4.
func (s expiringSigner) SignHTTP(
	ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string,
	signingTime time.Time, options ...func(*v4.SignerOptions),
) error {
	expiryMs, _ := ctx.Value(signedExpiryKey{}).(int64)
	if expiryMs == 0 {
		return s.Signer.SignHTTP(ctx, credentials, request, payloadHash, service, region, signingTime, options...)
	}
	// Only the sum of the date and the duration matters, so this machine's clock has no part in it.
	expirySeconds := expiryMs / 1000
	dateSeconds := min(s.store.httpClient.clock.last.Load().getTimeMs()/1000, expirySeconds-1)
	query := request.URL.Query()
	query.Set("X-Amz-Expires", strconv.FormatInt(expirySeconds-dateSeconds, 10))
	request.URL.RawQuery = query.Encode()
	// Some stores ignore a checksum in the query.
	keepHeaders := func(o *v4.SignerOptions) { o.DisableHeaderHoisting = true }
	signed, _, err := s.PresignHTTP(ctx, credentials, request, payloadHash, service, region,
		time.Unix(dateSeconds, 0), append(options, keepHeaders)...)
	if err == nil {
		_, request.URL.RawQuery, _ = strings.Cut(signed, "?")
	}
	return err
}

// uploadExpiry ends an upload that outlasts its expiry, which the bucket checks only at the start of a request.
type uploadExpiry struct {
	// signedMs is the expiry in the signature, or 0. checkedMs is the last result of getExpiry.
	signedMs, checkedMs int64
	getExpiry           func() (int64, error)
	getTimeMs           func() int64
}

func (s *Store) newUploadExpiry(ctx context.Context) (uploadExpiry, error) {
	expiryMs, err := bucket.GetExpiry(ctx)
	return uploadExpiry{
		signedMs: expiryMs, checkedMs: expiryMs, getTimeMs: s.GetTimeMs,
		getExpiry: func() (int64, error) { return bucket.GetExpiry(ctx) },
	}, err
}

// attachTo returns the context in which a request is signed with the expiry.
func (e *uploadExpiry) attachTo(ctx context.Context) context.Context {
	return context.WithValue(ctx, signedExpiryKey{}, e.signedMs)
}

// hasPassed reports whether the bucket's clock may be beyond expiryMs. Signatures and dates have whole seconds.
func (e *uploadExpiry) hasPassed(expiryMs int64) bool {
	return expiryMs != 0 && e.getTimeMs()/1000 >= expiryMs/1000
}

// checkUpload precedes each part of the body.
func (e *uploadExpiry) checkUpload() error {
	if !e.hasPassed(e.checkedMs) {
		return nil
	}
	expiryMs, err := e.getExpiry()
	if err == nil && e.hasPassed(expiryMs) {
		err = bucket.ErrExpired
	}
	if err == nil {
		e.checkedMs = expiryMs
	}
	return err
}

// classifyPresignedError is classifyError for a PUT with expiry.
func (s *Store) classifyPresignedError(err error, expiry *uploadExpiry) error {
	refusal, _ := errors.AsType[smithy.APIError](err)
	switch {
	case isSignatureRefusal(err) && expiry.hasPassed(expiry.signedMs):
		return bucket.ErrExpired
	case getCode(err) != "AccessDenied":
		return s.classifyError(err, 1)
	case strings.HasPrefix(refusal.ErrorMessage(), "Request has expired"):
		s.logger.Warn("the bucket's clock is ahead of the Date in its responses; check the clock of any proxy",
			"min_lag_ms", expiry.signedMs-s.httpClient.clock.last.Load().getTimeMs())
		s.httpClient.clock.recordRefusal(expiry.signedMs)
		return bucket.ErrExpired
	}
	return fmt.Errorf("%w; its policy must also allow presigned PUTs", s.classifyError(err, 1))
}

// CheckPresignedPuts returns an error if the bucket denies a presigned PUT. A node would otherwise acknowledge writes
// that it cannot flush. It must follow another request, which gives the date, and it stores nothing.
func (s *Store) CheckPresignedPuts(ctx context.Context) error {
	if s.GetTimeMs() == 0 {
		return nil // Without dates, no PUT is presigned.
	}
	ctx, cancel := context.WithTimeout(bucket.WithPriority(ctx, bucket.PriorityMap), probeTimeout)
	defer cancel()
	ctx = bucket.WithExpiry(ctx, func(context.Context) (int64, error) {
		return s.GetTimeMs() + maxDateLag.Milliseconds(), nil
	})
	err := s.expectRefused(ctx, probePrefix+rand.Text()+"-absent", bucket.UnmatchedETag, "If-Match and a presigned URL")
	if errors.Is(err, bucket.ErrExpired) {
		err = fmt.Errorf("its clock is over %v ahead of the Date in its responses; check that of any proxy", maxDateLag)
	}
	if err != nil {
		return fmt.Errorf("check the presigned PUTs of %s: %w", s.url, err)
	}
	return nil
}

// removeQuery keeps a signature and a session token out of logs and status.
func removeQuery(err error) error {
	if failure, ok := errors.AsType[*url.Error](err); ok {
		failure.URL, _, _ = strings.Cut(failure.URL, "?")
	}
	return err
}
