package bucketserver

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"net/url"
	"strconv"
	"strings"
)

const maxPageEntries = 1000

// listResult has the elements of both versions of ListObjects.
type listResult struct {
	XMLName      xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix string
	Delimiter    string `xml:",omitempty"`
	EncodingType string `xml:",omitempty"`
	MaxKeys      int
	IsTruncated  bool

	Marker, NextMarker string `xml:",omitempty"`

	KeyCount                                             *int
	StartAfter, ContinuationToken, NextContinuationToken string `xml:",omitempty"`

	Contents       []listedObject
	CommonPrefixes []struct{ Prefix string }
}

type listedObject struct {
	Key string
	// LastModified is the time of the commit, in milliseconds.
	LastModified, ETag, StorageClass string
	Size                             int64
}

// listParameters are the query parameters of ListObjects, with keys relative to the bucket.
type listParameters struct {
	listQuery
	isVersion2, isURLEncoded bool
}

func parseListParameters(query url.Values) (listParameters, error) {
	parameters := listParameters{
		listQuery: listQuery{
			Prefix: query.Get("prefix"), Delimiter: query.Get("delimiter"), After: query.Get("marker"),
		},
		isVersion2:   query.Get("list-type") == "2",
		isURLEncoded: query.Get("encoding-type") == "url",
	}
	maxKeys, err := strconv.ParseUint(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxPageEntries)), 10, 31)
	if err != nil {
		return parameters, newInvalidArgument("max-keys %q is not a non-negative integer", query.Get("max-keys"))
	}
	parameters.Limit = min(int(maxKeys), maxPageEntries)
	if parameters.isVersion2 {
		token, err := base64.RawURLEncoding.DecodeString(query.Get("continuation-token"))
		if err != nil {
			return parameters, newInvalidArgument("continuation-token %q is malformed", query.Get("continuation-token"))
		}
		parameters.After = cmp.Or(string(token), query.Get("start-after"))
	}
	return parameters, errors.Join(validateKey(parameters.Prefix),
		validateKey(parameters.Delimiter), validateKey(parameters.After))
}

func (p listParameters) encodeKey(key string) string {
	if !p.isURLEncoded {
		return key
	}
	return strings.ReplaceAll(url.QueryEscape(key), "%2F", "/")
}

func (s *server) listObjects(r *request) (response, error) {
	parameters, err := parseListParameters(r.query)
	if err != nil {
		return response{}, err
	}
	pageLimit := min(parameters.Limit, cmp.Or(s.policy.Load().ListPageLimit, maxPageEntries))
	r.waitForDelay()
	entries, err := s.catalog.listNames(r.Context(), listQuery{
		Prefix: r.getName(parameters.Prefix), After: r.getName(parameters.After), Delimiter: parameters.Delimiter,
		Limit: pageLimit + 1, // The extra entry shows that the page is truncated.
	})
	if err != nil {
		return response{}, err
	}
	result := listResult{
		Name: r.bucket, Prefix: parameters.encodeKey(parameters.Prefix),
		Delimiter: parameters.encodeKey(parameters.Delimiter),
		MaxKeys:   parameters.Limit, IsTruncated: len(entries) > pageLimit && pageLimit > 0,
	}
	if parameters.isURLEncoded {
		result.EncodingType = "url"
	}
	entries = entries[:min(len(entries), pageLimit)]
	var nextAfter string
	for _, entry := range entries {
		key := strings.TrimPrefix(entry.Name, r.getName(""))
		if entry.ETag == "" {
			result.CommonPrefixes = append(result.CommonPrefixes, struct{ Prefix string }{parameters.encodeKey(key)})
		} else {
			result.Contents = append(result.Contents, listedObject{
				Key: parameters.encodeKey(key), LastModified: entry.CommitTime.Format(timestampLayout),
				ETag: entry.ETag, StorageClass: "STANDARD", Size: entry.SizeBytes,
			})
		}
		if result.IsTruncated {
			nextAfter = key
		}
	}
	if parameters.isVersion2 {
		result.KeyCount = new(len(entries))
		result.StartAfter = parameters.encodeKey(r.query.Get("start-after"))
		result.ContinuationToken = r.query.Get("continuation-token")
		result.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(nextAfter))
	} else {
		result.Marker, result.NextMarker = parameters.encodeKey(parameters.After), parameters.encodeKey(nextAfter)
	}
	return response{document: result}, nil
}
