package s3store

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/wuhollow/qshard/internal/bucket"
)

// The SDK takes 14 µs and dozens of allocations for each listed object, and a takeover lists all of its shards'
// tables. So the entries of a page in the plain form that stores send are cut out before the SDK sees it. It parses
// the rest, and all of any other page. See journal/measurements/table-count.md.

// listPage is a response of ListObjectsV2. The keys of its objects still have the Store's prefix.
type listPage struct {
	*s3.ListObjectsV2Output
	objects []bucket.ObjectInfo
}

func (s *Store) getListPage(ctx context.Context, prefix string, token *string) (page listPage, err error) {
	extract := middleware.DeserializeMiddlewareFunc("ExtractListEntries", func(
		ctx context.Context, input middleware.DeserializeInput, next middleware.DeserializeHandler,
	) (middleware.DeserializeOutput, middleware.Metadata, error) {
		output, metadata, err := next.HandleDeserialize(ctx, input)
		if response, isHTTP := output.RawResponse.(*smithyhttp.Response); err == nil && isHTTP {
			page.objects, err = extractFromResponse(response.Response)
		}
		return output, metadata, err
	})
	page.ListObjectsV2Output, err = s.sdk.Load().ListObjectsV2(ctx,
		&s3.ListObjectsV2Input{Bucket: &s.bucketName, Prefix: new(s.prefix + prefix), ContinuationToken: token},
		s3.WithAPIOptions(func(stack *middleware.Stack) error {
			return stack.Deserialize.Add(extract, middleware.After)
		}))
	if err != nil {
		return page, s.classifyError(err, 1)
	}
	for _, listed := range page.Contents {
		page.objects = append(page.objects, bucket.ObjectInfo{
			Key: aws.ToString(listed.Key), SizeBytes: aws.ToInt64(listed.Size), ETag: quoteETag(listed.ETag),
		})
	}
	return page, nil
}

func extractFromResponse(response *http.Response) ([]bucket.ObjectInfo, error) {
	if response.StatusCode != http.StatusOK {
		return nil, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	objects, rest := extractEntries(body)
	response.Body = io.NopCloser(bytes.NewReader(rest))
	return objects, err
}

// extractEntries returns the Contents elements of a document and the rest of it, or none and all of it.
func extractEntries(document []byte) (objects []bucket.ObjectInfo, rest []byte) {
	// Only in a comment, a CDATA section or a processing instruction can "<" be anything but the start of a tag.
	if bytes.Contains(document, []byte("<!")) || bytes.LastIndex(document, []byte("<?")) > 0 {
		return nil, document
	}
	for unread := document; ; {
		before, entry, isFound := bytes.Cut(unread, []byte("<Contents>"))
		if rest = append(rest, before...); !isFound {
			break
		}
		entry, unread, isFound = bytes.Cut(entry, []byte("</Contents>"))
		object, isPlain := parseEntry(entry)
		if !isFound || !isPlain {
			return nil, document
		}
		objects = append(objects, object)
	}
	if bytes.Contains(rest, []byte("Contents")) {
		return nil, document
	}
	return objects, rest
}

// parseEntry accepts a sequence of elements without attributes, in which Key, Size and ETag have plain text.
func parseEntry(entry []byte) (object bucket.ObjectInfo, isPlain bool) {
	for entry = bytes.TrimSpace(entry); len(entry) > 0; entry = bytes.TrimSpace(entry) {
		tag, content, _ := bytes.Cut(entry, []byte(">"))
		name, isTag := bytes.CutPrefix(tag, []byte("<"))
		endTag := append(append(append(make([]byte, 0, 32), "</"...), name...), '>')
		content, entry, isPlain = bytes.Cut(content, endTag)
		if !isTag || !isPlain {
			return object, false
		}
		switch string(name) {
		case "Key":
			object.Key, isPlain = string(content), isPlainText(content)
		case "Size":
			var err error
			object.SizeBytes, err = strconv.ParseInt(string(content), 10, 64)
			isPlain = err == nil
		case "ETag":
			content = trimQuotes(content)
			object.ETag, isPlain = `"`+string(content)+`"`, isPlainText(content)
		}
		if !isPlain {
			return object, false
		}
	}
	return object, object.Key != ""
}

func trimQuotes(text []byte) []byte {
	for _, quote := range [...]string{"&quot;", "&#34;", `"`} {
		inner, hasPrefix := bytes.CutPrefix(text, []byte(quote))
		if inner, hasSuffix := bytes.CutSuffix(inner, []byte(quote)); hasPrefix && hasSuffix {
			return inner
		}
	}
	return text
}

// isPlainText reports whether text is not empty, and is printable ASCII that XML takes literally.
func isPlainText(text []byte) bool {
	for _, character := range text {
		if character < ' ' || character > '~' || character == '&' || character == '<' || character == '"' {
			return false
		}
	}
	return len(text) > 0
}
