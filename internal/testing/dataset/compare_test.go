package dataset

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/bucket/s3store"
	"github.com/wuhollow/qshard/internal/cli/bucketserver"
	"github.com/wuhollow/qshard/internal/cli/bucketserver/servertest"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestComparisonFindsMissingAndSurplusRecords(t *testing.T) {
	standIn := servertest.Start(t, bucketserver.Config{InMemory: true})
	var configs []s3store.Config
	for _, accountCount := range []int{20, 21} {
		config := s3store.Config{
			URL: fmt.Sprint("s3://qshard/", accountCount), Endpoint: standIn.URL, AccessKeyID: servertest.Credential,
			SecretAccessKey: servertest.Credential,
		}
		shape := Accounts{AccountsPerNode: accountCount, Records: 50}.GetShape(1, 2)
		requireSuccess(t, Build(t.Context(), config, shape, Whole, NewestFormat, t.Output()))
		configs = append(configs, config)
	}
	command := CompareCommand{Shape: Shape{Shards: 2}, BackupStart: time.Now()}
	requireSuccess(t, command.compareBuckets(t.Context(), configs[0], configs[0]))
	for sourceIndex, expected := range []string{"that the source lacks", "lacks the record"} {
		if err := command.compareBuckets(t.Context(), configs[sourceIndex], configs[1-sourceIndex]); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
