package s3store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	accessKeyVariable       = "AWS_ACCESS_KEY_ID"
	profileVariable         = "AWS_PROFILE"
	credentialsFileVariable = "AWS_SHARED_CREDENTIALS_FILE"

	minReloadInterval = time.Second
	// refreshTimeout ends a request for a role's credentials, which the SDK detaches from its caller's context.
	refreshTimeout = 30 * time.Second
)

var errNoCredentials = errors.New("no credentials for the bucket were found")

// sdkClient is the SDK's client for the current credentials. New credentials need a new client, because
// its signer caches a key by access key ID, and so would miss a new secret under the same ID.
type sdkClient struct {
	atomic.Pointer[s3.Client]
	config Config
	// accepted is the last client that has had an answer, or else the first one.
	accepted atomic.Pointer[s3.Client]
	// filePath is that of the credentials file, or empty for static credentials.
	filePath string
	// roleCredentials are the last that were retrieved, or nil if those never expire.
	roleCredentials atomic.Pointer[aws.Credentials]
	// isReplacing says that a new client is retrieving its first credentials.
	isReplacing atomic.Bool

	mutex sync.Mutex
	// fileDigest is that of the file before the last load.
	fileDigest                [sha256.Size]byte
	reloadTime, fileCheckTime time.Time
	ignoresEnvironment        bool
}

// findCredentialsFile precedes the first load, so that it misses no change.
func (c *sdkClient) findCredentialsFile() {
	if c.config.AccessKeyID == "" {
		c.filePath = cmp.Or(os.Getenv(credentialsFileVariable), awsconfig.DefaultSharedCredentialsFilename())
	}
	c.fileDigest = c.readFileDigest()
}

// readFileDigest returns zeros for a file that cannot be read.
func (c *sdkClient) readFileDigest() (digest [sha256.Size]byte) {
	if content, err := os.ReadFile(c.filePath); err == nil {
		digest = sha256.Sum256(content)
	}
	return digest
}

// needsReload reports whether other credentials may end the failure err. Malformed ones fail in arbitrary ways.
// But a reload also asks a role's source again, so an outage alone causes none.
func (c *sdkClient) needsReload(err error) bool {
	switch {
	case time.Since(c.reloadTime) < minReloadInterval:
		return false
	case getCode(err) == "RequestTimeTooSkewed": // The client has just learned the offset of its clock.
		return false
	case isCredentialFailure(err) || c.accepted.Load() != c.Load():
		return true
	case time.Since(c.fileCheckTime) < minReloadInterval:
		return false
	}
	c.fileCheckTime = time.Now()
	return c.readFileDigest() != c.fileDigest
}

// updateCredentials takes the outcome of an attempt of client, and may read the SDK's standard sources again.
// Without it, only a restart could replace a rejected key, and that would lose the unflushed writes.
func (s *Store) updateCredentials(ctx context.Context, client *s3.Client, outcome error) {
	c := &s.sdk
	if client != c.Load() {
		return
	}
	if isDefinite(outcome) {
		c.accepted.Store(client)
		return
	}
	// A file system that hangs then blocks only one attempt.
	if !c.mutex.TryLock() {
		return
	}
	defer c.mutex.Unlock()
	if !c.needsReload(outcome) {
		return
	}
	c.reloadTime, c.fileDigest = time.Now(), c.readFileDigest()
	// Keys in the environment hide the file and can never change, so the two take turns.
	c.ignoresEnvironment = !c.ignoresEnvironment &&
		os.Getenv(accessKeyVariable) != "" && os.Getenv(credentialsFileVariable) != ""
	config := c.config
	if c.ignoresEnvironment {
		config.Profile = cmp.Or(config.Profile, os.Getenv(profileVariable), awsconfig.DefaultSharedConfigProfile)
	}
	sdkConfig, err := loadSDKConfig(context.WithoutCancel(ctx), config)
	if err != nil {
		s.logger.Warn("reloading the bucket's credentials failed", "error", err)
		return
	}
	next := s.newSDKClient(sdkConfig)
	if cached := c.roleCredentials.Load(); cached == nil || cached.Expired() {
		c.Store(next)
		return
	}
	// The failure may be the bucket's own, and the role's source may be down. So the cached credentials stay in use
	// until there are others.
	if c.isReplacing.CompareAndSwap(false, true) {
		go func() {
			defer c.isReplacing.Store(false)
			if _, err := next.Options().Credentials.Retrieve(context.WithoutCancel(ctx)); err != nil {
				s.logger.Warn("reloading the bucket's credentials failed", "error", err)
			} else {
				c.CompareAndSwap(client, next)
			}
		}()
	}
}

// hasCredentialsFileProfile reports whether AWS_SHARED_CREDENTIALS_FILE names a file with a default
// profile, valid or not. The file of the Debian package starts with comments only.
func hasCredentialsFileProfile(ctx context.Context) bool {
	path := os.Getenv(credentialsFileVariable)
	if path == "" {
		return false
	}
	selectFile := func(options *awsconfig.LoadSharedConfigOptions) {
		options.CredentialsFiles, options.ConfigFiles = []string{path}, []string{}
	}
	_, err := awsconfig.LoadSharedConfigProfile(ctx, awsconfig.DefaultSharedConfigProfile, selectFile)
	_, isAbsent := errors.AsType[awsconfig.SharedConfigProfileNotExistError](err)
	return !isAbsent
}

// isCredentialFailure reports whether err says that the credentials are missing or rejected.
func isCredentialFailure(err error) bool {
	status := getStatus(err)
	return status == http.StatusUnauthorized || status == http.StatusForbidden ||
		slices.Contains([]string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired"}, getCode(err)) ||
		errors.Is(err, errNoCredentials)
}

// markedProvider makes its errors recognizable, such as that for a file which was read while it was empty.
// It also maintains sdkClient.roleCredentials.
type markedProvider struct {
	aws.CredentialsProvider
	roleCredentials *atomic.Pointer[aws.Credentials]
}

func (p markedProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	credentials, err := p.CredentialsProvider.Retrieve(ctx)
	if err != nil {
		return credentials, fmt.Errorf("%w: %w", errNoCredentials, err)
	}
	if known := p.roleCredentials.Load(); credentials.CanExpire && (known == nil || *known != credentials) {
		p.roleCredentials.Store(new(credentials))
	} else if !credentials.CanExpire && known != nil {
		p.roleCredentials.Store(nil)
	}
	return credentials, nil
}
