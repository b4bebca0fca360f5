package s3store_test

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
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
