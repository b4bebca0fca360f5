package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/time/rate"
)

const (
	accessKeyVariable       = "AWS_ACCESS_KEY_ID"
	profileVariable         = "AWS_PROFILE"
	credentialsFileVariable = "AWS_SHARED_CREDENTIALS_FILE"

	minReloadInterval = time.Second
)

var errNoCredentials = errors.New("no credentials for the bucket were found")

// sdkClient is the SDK's client for the current credentials. New credentials need a new client, because
// its signer caches a key by access key ID, and so would miss a new secret under the same ID.
type sdkClient struct {
	atomic.Pointer[s3.Client]
	config Config
	// reloads also guards ignoresEnvironment.
	reloads            rate.Sometimes
	ignoresEnvironment bool
}

// reloadCredentials reads the SDK's standard sources again, at most once a second. Without it,
// only a restart could replace a rejected key, and that would lose the unflushed writes.
func (s *Store) reloadCredentials(ctx context.Context) {
	s.sdk.reloads.Do(func() {
		// Keys in the environment hide the file and can never change, so the two take turns.
		s.sdk.ignoresEnvironment = !s.sdk.ignoresEnvironment &&
			os.Getenv(accessKeyVariable) != "" && os.Getenv(credentialsFileVariable) != ""
		config := s.sdk.config
		if s.sdk.ignoresEnvironment {
			config.Profile = cmp.Or(config.Profile, os.Getenv(profileVariable), awsconfig.DefaultSharedConfigProfile)
		}
		sdkConfig, err := loadSDKConfig(ctx, config)
		if err != nil {
			s.logger.Warn("reloading the bucket's credentials failed", "error", err)
			return
		}
		s.sdk.Store(s.newSDKClient(sdkConfig))
	})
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

// isCredentialFailure reports whether other credentials may make a failed request succeed.
func isCredentialFailure(err error) bool {
	status := getStatus(err)
	return status == http.StatusUnauthorized ||
		status == http.StatusForbidden && getCode(err) != "RequestTimeTooSkewed" ||
		slices.Contains([]string{"ExpiredToken", "InvalidToken", "TokenRefreshRequired"}, getCode(err)) ||
		errors.Is(err, errNoCredentials)
}

// markedProvider makes its errors recognizable, such as that for a file which was read while it was empty.
type markedProvider struct{ aws.CredentialsProvider }

func (p markedProvider) Retrieve(ctx context.Context) (aws.Credentials, error) {
	credentials, err := p.CredentialsProvider.Retrieve(ctx)
	if err != nil {
		err = fmt.Errorf("%w: %w", errNoCredentials, err)
	}
	return credentials, err
}
