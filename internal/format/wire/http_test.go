package wire

import (
	"fmt"
	"testing"
)

func FuzzHTTPFrames(f *testing.F) {
	f.Add(AppendHTTPRequest(nil, &HTTPRequest{Method: "POST", Target: "/v1/changes", Body: []byte("{}")}))
	f.Add(AppendHTTPRequest(nil, &HTTPRequest{Continuation: 300}))
	f.Add(AppendHTTPPart(nil, &HTTPPart{Status: 200, Body: []byte("{}")}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request, err := ParseHTTPRequest(encoded); err == nil {
			repeated, err := ParseHTTPRequest(AppendHTTPRequest(nil, &request))
			if err != nil || fmt.Sprint(repeated) != fmt.Sprint(request) {
				t.Errorf("%+v became %+v, with the error %v", request, repeated, err)
			}
		}
		if part, err := ParseHTTPPart(encoded); err == nil {
			repeated, err := ParseHTTPPart(AppendHTTPPart(nil, &part))
			if err != nil || fmt.Sprint(repeated) != fmt.Sprint(part) {
				t.Errorf("%+v became %+v, with the error %v", part, repeated, err)
			}
		}
	})
}
