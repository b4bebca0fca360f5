package s3store_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/task"
)

// isolateCredentials hides the machine's credentials, and returns the path of the credentials file.
func isolateCredentials(t *testing.T, environmentKey string) string {
	path := filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": path, "AWS_CONFIG_FILE": os.DevNull,
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1",
		"AWS_ACCESS_KEY_ID": environmentKey, "AWS_SECRET_ACCESS_KEY": environmentKey,
		"AWS_PROFILE": "", "AWS_WEB_IDENTITY_TOKEN_FILE": "",
		"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI": "", "AWS_CONTAINER_CREDENTIALS_FULL_URI": "",
		"AWS_CONTAINER_AUTHORIZATION_TOKEN": "", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "",
	} {
		t.Setenv(name, value)
	}
	return path
}

// openWithStandardCredentials follows isolateCredentials.
func openWithStandardCredentials(t *testing.T, minTailLatency time.Duration, handler http.HandlerFunc) bucket.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	store, err := s3store.Open(t.Context(),
		s3store.Config{URL: "s3://qshard", Endpoint: server.URL, MinTailLatency: minTailLatency})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return bucket.Client{Store: store, Runtime: task.Goroutines{}, MaxAttempts: 1}
}

func TestMalformedCredentialsAreReplacedOnceTheFileIsCorrected(t *testing.T) {
	const profile = "[default]\naws_secret_access_key = secret\naws_access_key_id = "
	for name, malformedKey := range map[string]string{
		"swapped key": "with/slash\n", "wrapped token": "next\naws_session_token = first\n  second\n",
	} {
		for _, isInitial := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", initial ", isInitial), func(t *testing.T) {
				path, initialKey := isolateCredentials(t, ""), "revoked\n"
				if isInitial {
					initialKey = malformedKey
				}
				writeFile(t, path, profile+initialKey)
				client := openWithStandardCredentials(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
					w.Header().Set("ETag", `"etag"`)
					if authorization := r.Header.Get("Authorization"); strings.Contains(authorization, "with/slash") {
						writeError(w, http.StatusBadRequest, "AuthorizationHeaderMalformed")
					} else if !strings.Contains(authorization, "Credential=next/") {
						writeError(w, http.StatusForbidden, "InvalidAccessKeyId")
					}
				})
				writeFile(t, path, profile+malformedKey)
				expectTransient(t, client.WithMaxAttempts(2).Create(t.Context(), "key", nil), "")
				writeFile(t, path, profile+"next\n")
				if err := client.WithMaxAttempts(12).Create(t.Context(), "key", nil); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// startRoleServer is the only source of credentials. It never answers its first hungCount requests.
func startRoleServer(t *testing.T, hungCount int64) (requestCount *atomic.Int64) {
	return startScriptedRoleServer(t, func(number int64) string {
		if number <= hungCount {
			<-t.Context().Done()
		}
		return "role"
	})
}

// startScriptedRoleServer answers its requests, numbered from 1, with the access key of getKey, or fails for "".
func startScriptedRoleServer(t *testing.T, getKey func(number int64) string) (requestCount *atomic.Int64) {
	// Without a profile, a loopback endpoint gets placeholder credentials.
	writeFile(t, isolateCredentials(t, ""), "[default]\n")
	t.Setenv("AWS_PROFILE", "default")
	requestCount = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		key := getKey(requestCount.Add(1))
		if key == "" {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		fmt.Fprintf(w, `{"AccessKeyId": %q, "SecretAccessKey": "secret", "Token": "token", "Expiration": %q}`,
			key, time.Now().Add(12*time.Hour).Format(time.RFC3339))
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", server.URL)
	return requestCount
}

func TestHungRefreshOfRoleCredentialsIsAbandoned(t *testing.T) {
	startRoleServer(t, 1)
	client := openWithStandardCredentials(t, 0,
		func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("ETag", `"etag"`) })
	if err := client.WithMaxAttempts(3).Create(t.Context(), "key", nil); err != nil {
		t.Error(err)
	}
}

func TestOutageKeepsTheCachedCredentialsOfARole(t *testing.T) {
	requestCount := startRoleServer(t, 0)
	client := openWithStandardCredentials(t, time.Minute, func(w http.ResponseWriter, _ *http.Request) {
		writeError(w, http.StatusInternalServerError, "InternalError")
	})
	expectTransient(t, client.WithMaxAttempts(3).Create(t.Context(), "key", nil), "InternalError")
	if requestCount.Load() != 1 {
		t.Errorf("the credentials were requested %d times, expected once", requestCount.Load())
	}
}

func TestRejectionKeepsTheCredentialsOfARoleUntilThereAreOthers(t *testing.T) {
	for name, nextKey := range map[string]string{"source is down": "", "role is revoked": "next"} {
		t.Run(name, func(t *testing.T) {
			startScriptedRoleServer(t, func(number int64) string {
				if number == 1 {
					return "first"
				}
				return nextKey
			})
			var requestCount atomic.Int64
			client := openWithStandardCredentials(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", `"etag"`)
				isRevoked := nextKey != "" && strings.Contains(r.Header.Get("Authorization"), "Credential=first/")
				if requestCount.Add(1) == 1 || isRevoked {
					writeError(w, http.StatusForbidden, "AccessDenied")
				}
			})
			if err := client.WithMaxAttempts(12).Create(t.Context(), "key", nil); err != nil {
				t.Error(err)
			}
		})
	}
}
