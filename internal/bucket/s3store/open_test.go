package s3store

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/wuhollow/qshard/internal/bucket"
)

// getAuthorization returns the header with which a store on loopback signs a request.
func getAuthorization(t *testing.T, profile string) string {
	var authorization atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		authorization.Store(request.Header.Get("Authorization"))
	}))
	defer server.Close()
	store, err := Open(t.Context(), Config{URL: "s3://name", Endpoint: server.URL, Profile: profile})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	_, _ = store.Get(t.Context(), "key", bucket.Range{})
	header, _ := authorization.Load().(string)
	return header
}

func TestLoopbackEndpointUsesCredentialsFileOnlyIfItHasProfile(t *testing.T) {
	const packagedPath = "../../../packaging/debian/bucket-credentials"
	filledPath := filepath.Join(t.TempDir(), "credentials")
	err := os.WriteFile(filledPath,
		[]byte("[default]\naws_access_key_id = file\naws_secret_access_key = secret\n"), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv(accessKeyVariable, "")
	t.Setenv(profileVariable, "")
	for path, expectedKey := range map[string]string{packagedPath: placeholderCredential, filledPath: "file"} {
		t.Setenv(credentialsFileVariable, path)
		actual := getAuthorization(t, "")
		if !strings.Contains(actual, "="+expectedKey+"/") {
			t.Errorf("with %s the request was signed with %q, expected the key %q", path, actual, expectedKey)
		}
	}
}

func TestProfileOverridesTheKeyAndRegionOfTheEnvironment(t *testing.T) {
	const keys = "aws_access_key_id = profile\naws_secret_access_key = secret\n"
	path := filepath.Join(t.TempDir(), "config")
	err := os.WriteFile(path, []byte("[profile a]\nregion = eu-west-2\n"+keys+"[profile b]\n"+keys), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{
		"AWS_CONFIG_FILE": path, credentialsFileVariable: os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_REGION": "us-west-1", accessKeyVariable: "environment", "AWS_SECRET_ACCESS_KEY": "secret",
	} {
		t.Setenv(name, value)
	}
	for profile, expected := range map[string][2]string{
		"": {"=environment/", "/us-west-1/"}, "a": {"=profile/", "/eu-west-2/"}, "b": {"=profile/", "/us-west-1/"},
	} {
		actual := getAuthorization(t, profile)
		if !strings.Contains(actual, expected[0]) || !strings.Contains(actual, expected[1]) {
			t.Errorf("profile %q signed with %q, expected %q", profile, actual, expected)
		}
	}
}

func TestOnlyAWSHostsMayUseInstanceRole(t *testing.T) {
	for host, expected := range map[string]bool{
		"s3.us-east-1.amazonaws.com": true, "s3.cn-north-1.amazonaws.com.cn": true,
		"s3.amazonaws.com.example": false, "notamazonaws.com": false, "127.0.0.1": false,
	} {
		if actual := isAWSHost(host); actual != expected {
			t.Errorf("isAWSHost(%q) = %t, expected %t", host, actual, expected)
		}
	}
}
