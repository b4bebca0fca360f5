package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
)

const (
	// placeholderCredential signs the requests to a local stand-in, which checks no signatures.
	placeholderCredential = "qshard"
	defaultEndpointRegion = "us-east-1"
	// userAgentKey tells the stand-in that this client follows redirects.
	userAgentKey = "qshard"
	// continueThresholdBytes is the size from which a PUT waits for "100 Continue", so that a
	// throttled or redirected one sends no body.
	continueThresholdBytes = 128 << 10
)

// Config describes a bucket and how to reach it.
type Config struct {
	// URL is s3://name or s3://name/prefix.
	URL string
	// Endpoint is the URL of an S3-compatible server, which is addressed in path style. Empty selects AWS.
	Endpoint string
	// IsAWS ignores an endpoint in the environment or the SDK's shared files.
	IsAWS bool
	// ClientName is the application ID in User-Agent, and so in access logs. A node passes its ID.
	ClientName string
	// AccessKeyID and SecretAccessKey replace the SDK's standard credentials, if set.
	AccessKeyID, SecretAccessKey string
	// Profile, unless empty, names the profile in the SDK's shared files. Its keys and region override
	// those in the environment.
	Profile string
	// MaxInFlightCount, unless 0, lowers the limit on concurrent reads, and on concurrent writes. Map
	// and flush requests have their own limit.
	MaxInFlightCount int
	// MinTailLatency is a lower bound on the measured tail latency, from which hedge delays and timeouts
	// follow. Tests set it, so that a stall of their process causes no additional request.
	MinTailLatency time.Duration
	// Logger defaults to none.
	Logger *slog.Logger
}

// Open returns a Store without making a request.
func Open(ctx context.Context, config Config) (*Store, error) {
	bucketName, prefix, err := parseBucketURL(config.URL)
	if err != nil {
		return nil, err
	}
	inFlightLimit := min(cmp.Or(config.MaxInFlightCount, maxDeferrableInFlight), maxDeferrableInFlight)
	s := &Store{
		sdk: sdkClient{config: config}, url: config.URL, bucketName: bucketName, prefix: prefix,
		logger:   cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		readLane: newLane(readFairnessGain, inFlightLimit), writeLane: newWriteLane(inFlightLimit),
	}
	s.readLane.latency.minTail, s.writeLane.latency.minTail = config.MinTailLatency, config.MinTailLatency
	s.sdk.findCredentialsFile()
	sdkConfig, err := loadSDKConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	s.httpClient = newHTTPClient(sdkConfig.HTTPClient.(*awshttp.BuildableClient).GetTransport(), inFlightLimit)
	s.sdk.Store(s.newSDKClient(sdkConfig))
	s.sdk.accepted.Store(s.sdk.Load())
	return s, nil
}

func (s *Store) newSDKClient(sdkConfig aws.Config) *s3.Client {
	config := &s.sdk.config
	return s3.NewFromConfig(sdkConfig, func(options *s3.Options) {
		if config.Endpoint != "" {
			options.BaseEndpoint, options.UsePathStyle = &config.Endpoint, true
		}
		if config.IsAWS {
			options.BaseEndpoint = nil
		}
		if config.Profile != "" {
			options.Region = cmp.Or(getProfileRegion(sdkConfig), options.Region)
		}
		options.HTTPClient = s.httpClient
		options.Credentials = markedProvider{sdkConfig.Credentials, &s.sdk.roleCredentials}
		options.HTTPSignerV4 = expiringSigner{v4.NewSigner(), s}
		options.Retryer = aws.NopRetryer{}
		options.AppID = config.ClientName
		options.APIOptions = append(options.APIOptions, awsmiddleware.AddUserAgentKey(userAgentKey))
		options.ContinueHeaderThresholdBytes = continueThresholdBytes
		// Put computes its checksum once for all attempts, and readers verify their own.
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
		options.Logger = logging.Nop{}
	})
}

// getProfileRegion returns the region of the loaded profile, over which the SDK prefers AWS_REGION.
func getProfileRegion(sdkConfig aws.Config) string {
	for _, source := range sdkConfig.ConfigSources {
		if profile, isProfile := source.(awsconfig.SharedConfig); isProfile {
			return profile.Region
		}
	}
	return ""
}

// parseBucketURL returns a prefix that is empty or ends with a slash.
func parseBucketURL(text string) (bucketName, prefix string, err error) {
	path, hasScheme := strings.CutPrefix(text, "s3://")
	bucketName, prefix, _ = strings.Cut(path, "/")
	if !hasScheme || bucketName == "" || strings.ContainsAny(bucketName, ":@?# ") {
		return "", "", errors.New("the bucket URL must have the form s3://name or s3://name/prefix")
	}
	prefix = strings.Trim(prefix, "/")
	if prefix != "" {
		prefix += "/"
	}
	return bucketName, prefix, nil
}

func loadSDKConfig(ctx context.Context, config Config) (aws.Config, error) {
	refreshClient := awshttp.NewBuildableClient().WithTimeout(refreshTimeout)
	options := []func(*awsconfig.LoadOptions) error{
		awsconfig.WithHTTPClient(refreshClient), awsconfig.WithSharedConfigProfile(config.Profile),
		// The provider of a container's credentials ignores WithHTTPClient.
		awsconfig.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = refreshClient }),
	}
	if config.Endpoint != "" {
		endpoint, err := url.Parse(config.Endpoint)
		if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" ||
			endpoint.Host == "" || endpoint.User != nil {
			return aws.Config{}, errors.New(
				"the bucket endpoint must have the form http://host:port or https://host:port")
		}
		options = append(options, awsconfig.WithDefaultRegion(defaultEndpointRegion))
		if !isAWSHost(endpoint.Hostname()) {
			// An instance role is valid only at AWS.
			options = append(options, awsconfig.WithEC2IMDSClientEnableState(imds.ClientDisabled))
		}
		hasCredentials := cmp.Or(config.AccessKeyID, config.Profile,
			os.Getenv(accessKeyVariable), os.Getenv(profileVariable)) != ""
		if isLoopback(endpoint.Hostname()) && !hasCredentials && !hasCredentialsFileProfile(ctx) {
			config.AccessKeyID, config.SecretAccessKey = placeholderCredential, placeholderCredential
		}
	}
	if config.AccessKeyID != "" {
		options = append(options, awsconfig.WithCredentialsProvider(
			credentials.NewStaticCredentialsProvider(config.AccessKeyID, config.SecretAccessKey, "")))
	}
	sdkConfig, err := awsconfig.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return aws.Config{}, fmt.Errorf("load the AWS configuration: %w", err)
	}
	if sdkConfig.Region == "" {
		return aws.Config{}, fmt.Errorf(
			"the region of %s is unknown: set AWS_REGION, or --bucket-endpoint for another store than AWS", config.URL)
	}
	return sdkConfig, nil
}

func isAWSHost(host string) bool {
	return strings.HasSuffix(strings.TrimSuffix(host, ".cn"), ".amazonaws.com")
}

func isLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}
