package s3store_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
)

const firstKeyDeleted = "<DeleteResult><Deleted><Key>first</Key></Deleted></DeleteResult>"

func TestDeleteNeedsAResultForEachKey(t *testing.T) {
	for _, body := range []string{"", xml.Header + "   ", "<DeleteResult></DeleteResult>", firstKeyDeleted} {
		store := openMock(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, body) })
		expectTransient(t, store.Delete(t.Context(), []string{"first", "second"}), "no result for")
	}
}

func TestDeleteCarriesContentMD5(t *testing.T) {
	store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if digest := md5.Sum(body); r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(digest[:]) {
			writeError(w, http.StatusBadRequest, "MissingContentMD5")
			return
		}
		fmt.Fprint(w, firstKeyDeleted)
	})
	if err := store.Delete(t.Context(), []string{"first"}); err != nil {
		t.Error(err)
	}
}

func TestDeleteResumesAtTheBatchThatFailed(t *testing.T) {
	var requestCount, deletedCount atomic.Int64
	store := openMock(t, func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Keys []string `xml:"Object>Key"`
		}
		if xml.NewDecoder(r.Body).Decode(&request) != nil || requestCount.Add(1)%2 == 0 {
			writeError(w, http.StatusInternalServerError, "InternalError")
			return
		}
		deletedCount.Add(int64(len(request.Keys)))
		fmt.Fprint(w, "<DeleteResult>")
		for _, key := range request.Keys {
			fmt.Fprintf(w, "<Deleted><Key>%s</Key></Deleted>", key)
		}
		fmt.Fprint(w, "</DeleteResult>")
	})
	keys := make([]string, 1000)
	for index := range keys {
		keys[index] = fmt.Sprint("key", index)
	}
	if err := store.Delete(t.Context(), keys); err != nil || deletedCount.Load() != int64(len(keys)) {
		t.Errorf("Delete = %v after %d keys, expected %d", err, deletedCount.Load(), len(keys))
	}
}
