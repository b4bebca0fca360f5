package keepalive

import (
	"bufio"
	"bytes"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

const ordinaryHead = "PUT /a%2Fb?c=d HTTP/1.1\r\nhost: node:80\r\nContent-Length:  2 \r\nif-match: \"1\"\r\n" +
	"Connection: Keep-Alive\r\nEmpty:\r\n\r\n"

// unusualHeads are left to net/http. Each differs from ordinaryHead by one replacement.
var unusualHeads = [][2]string{
	{"PUT", "HEAD"}, {"PUT", "GET"}, {"PUT", "put"}, {"PUT ", "PUT  "}, {"PUT", "\r\nPUT"}, {"1.1", "1.0"},
	{"1.1", "1.1 "}, {"/a", "http://other/a"}, {"/a", "/é"}, {"%2F", "%2G"}, {"1.1\r\n", "1.1\n"},
	{"host: node:80\r\n", ""}, {"node:80", ""}, {"node:80", "a b"}, {"Empty:", "Host: other"}, {"host:", "host :"},
	{" 2 ", "+2"}, {" 2 ", "2,2"}, {" 2 ", ""}, {" 2 ", "9223372036854775808"}, {"Empty:", "content-length: 2"},
	{"Empty:", "Transfer-Encoding: chunked"}, {"Empty:", "Expect: 100-continue"}, {"Empty:", "Pragma: no-cache"},
	{"Empty:", " folded"}, {"Empty:", ": a"}, {"Empty:", "Empty"}, {"Empty:", "A: b\nC: d"}, {"Empty:", "A: b\rc"},
	{"Empty:", "A: \x00"}, {"Empty:", "If-Match: *"}, {"Keep-Alive", "close"}, {"\r\n\r\n", "\r\n"},
}

func TestUnusualHeadsAreLeftToLibrary(t *testing.T) {
	var p parser
	if headBytes := p.parseHead([]byte(ordinaryHead+"ab"), new(http.Request)); headBytes != len(ordinaryHead) {
		t.Errorf("the ordinary head has %d bytes, expected %d", headBytes, len(ordinaryHead))
	}
	for _, change := range unusualHeads {
		head := strings.Replace(ordinaryHead, change[0], change[1], 1)
		if p.parseHead([]byte(head), new(http.Request)) > 0 {
			t.Errorf("%q was accepted", head)
		}
	}
}

// A difference could let a proxy and the node disagree on where a request ends.
func FuzzAcceptedHeadMatchesLibrary(f *testing.F) {
	f.Add([]byte(ordinaryHead + "ab"))
	f.Add([]byte("GET //? HTTP/1.1\r\nHost: [::1]\r\n\r\nGET"))
	for _, change := range unusualHeads {
		f.Add([]byte(strings.Replace(ordinaryHead, change[0], change[1], 1)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		// Nothing of the previous request may remain.
		p, actual := new(parser), new(http.Request)
		p.parseHead([]byte(ordinaryHead), actual)
		headBytes := p.parseHead(input, actual)
		if headBytes == 0 {
			return
		}
		source := bytes.NewReader(input)
		reader := bufio.NewReader(source)
		expected, err := http.ReadRequest(reader)
		if err != nil {
			t.Fatalf("%q was accepted, but is malformed: %v", input, err)
		}
		expectedBytes := len(input) - source.Len() - reader.Buffered()
		if expected.Body = nil; headBytes != expectedBytes || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q gave %+v in %d bytes, expected %+v in %d", input, actual, headBytes, expected, expectedBytes)
		}
	})
}
