package s3store_test

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
)

func TestListResumesAtThePageThatFailed(t *testing.T) {
	const pageCount = 5
	var requestCount atomic.Int64
	store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
		if requestCount.Add(1)%2 == 0 {
			writeError(w, http.StatusInternalServerError, "InternalError")
			return
		}
		index, _ := strconv.Atoi(r.URL.Query().Get("continuation-token"))
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><Contents><Key>%d</Key></Contents>"+
			"<NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", index+1 < pageCount, index, index+1)
	})
	if objects, err := store.List(t.Context(), ""); err != nil || len(objects) != pageCount {
		t.Errorf("List = %v, %v; expected %d objects", objects, err, pageCount)
	}
}
