package keepalive

import (
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
)

// byteSet is indexed by byte.
type byteSet [256]bool

func newByteSet(contains func(byte) bool) *byteSet {
	var set byteSet
	for index := range set {
		set[index] = contains(byte(index))
	}
	return &set
}

func newAlphanumericSet(others string) *byteSet {
	return newByteSet(func(b byte) bool {
		return '0' <= b && b <= '9' || 'a' <= b && b <= 'z' || 'A' <= b && b <= 'Z' || strings.IndexByte(others, b) >= 0
	})
}

func (s *byteSet) containsAll(text string) bool {
	for _, b := range []byte(text) {
		if !s[b] {
			return false
		}
	}
	return true
}

// Each set is narrower than that of net/http.
var (
	nameBytes   = newAlphanumericSet("-")
	hostBytes   = newAlphanumericSet("-._:[]")
	targetBytes = newByteSet(func(b byte) bool { return ' ' < b && b <= '~' })
	valueBytes  = newByteSet(func(b byte) bool { return ' ' <= b && b <= '~' })
)

// isOrdinary reports whether a loop can frame r and its reply, and keep the connection.
func isOrdinary(r *http.Request) bool {
	hasMethod := r.Method == http.MethodPut || r.Method == http.MethodPost || r.Method == http.MethodDelete ||
		r.Method == http.MethodGet && r.ContentLength == 0
	return hasMethod && r.Proto == "HTTP/1.1" && !r.Close && r.TransferEncoding == nil && r.Header["Expect"] == nil
}

// parser reuses the header of the previous request.
type parser struct {
	header http.Header
	values []string
}

// parseHead fills in r, except for its body and what belongs to the connection, exactly as net/http would. It returns
// the length of the head, or 0 unless input starts with a whole one in the subset.
func (p *parser) parseHead(input []byte, r *http.Request) (headBytes int) {
	const lineEnd = "\r\n"
	end := bytes.Index(input, []byte(lineEnd+lineEnd))
	if end < 0 {
		return 0
	}
	line, fields, _ := strings.Cut(string(input[:end]), lineEnd)
	if !parseRequestLine(line, r) {
		return 0
	}
	if p.header == nil {
		p.header = http.Header{}
	}
	clear(p.header)
	r.Header, r.Host, r.ContentLength, p.values = p.header, "", 0, p.values[:0]
	for field := range strings.SplitSeq(fields, lineEnd) {
		if !p.parseField(field, r) {
			return 0
		}
	}
	if r.Host == "" || !isOrdinary(r) {
		return 0
	}
	return end + 2*len(lineEnd)
}

func parseRequestLine(line string, r *http.Request) (isValid bool) {
	r.Method, line, _ = strings.Cut(line, " ")
	r.RequestURI, r.Proto, _ = strings.Cut(line, " ")
	if !strings.HasPrefix(r.RequestURI, "/") || !targetBytes.containsAll(r.RequestURI) {
		return false
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	r.ProtoMajor, r.ProtoMinor = 1, 1
	return err == nil
}

func (p *parser) parseField(field string, r *http.Request) (isValid bool) {
	name, value, hasColon := strings.Cut(field, ":")
	if !hasColon || name == "" || !nameBytes.containsAll(name) || !valueBytes.containsAll(value) {
		return false
	}
	name, value = textproto.CanonicalMIMEHeaderKey(name), textproto.TrimString(value)
	switch name {
	case "Host":
		isValid, r.Host = r.Host == "" && value != "" && hostBytes.containsAll(value), value
		return isValid
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		if r.ContentLength = int64(length); err != nil {
			return false
		}
	case "Connection":
		if !strings.EqualFold(value, "keep-alive") {
			return false
		}
	case "Transfer-Encoding", "Trailer", "Pragma":
		return false
	}
	// A repeated name leaves the count as it was.
	p.values = append(p.values, value)
	count := len(p.values)
	p.header[name] = p.values[count-1 : count : count]
	return len(p.header) == count
}
