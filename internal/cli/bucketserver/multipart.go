package bucketserver

import (
	"crypto/rand"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
)

const (
	maxUploadCount = 10_000
	maxPartNumber  = 10_000
	minPartBytes   = 5 << 20
)

// upload is an unfinished multipart upload. It does not survive the process.
type upload struct {
	id, name string
	headers  map[string]string

	mutex sync.Mutex
	// parts is nil once the upload has ended.
	parts map[int]*object
}

type uploadTable struct {
	mutex   sync.Mutex
	uploads map[string]*upload
}

// lockUpload returns the request's upload with its mutex held.
func (s *server) lockUpload(r *request) (*upload, error) {
	s.uploadTable.mutex.Lock()
	found := s.uploadTable.uploads[r.query.Get("uploadId")]
	s.uploadTable.mutex.Unlock()
	if found == nil || found.name != r.getName(r.key) {
		return nil, errNoSuchUpload
	}
	found.mutex.Lock()
	if found.parts == nil {
		found.mutex.Unlock()
		return nil, errNoSuchUpload
	}
	return found, nil
}

// endUpload requires the mutex of ended.
func (s *server) endUpload(ended *upload) (err error) {
	s.uploadTable.mutex.Lock()
	delete(s.uploadTable.uploads, ended.id)
	s.uploadTable.mutex.Unlock()
	for _, part := range ended.parts {
		err = errors.Join(err, part.blob.remove())
	}
	ended.parts = nil
	return err
}

func (s *server) createUpload(r *request) (response, error) {
	created := &upload{
		id: rand.Text(), name: r.getName(r.key), headers: selectStoredHeaders(r.Header), parts: map[int]*object{},
	}
	s.uploadTable.mutex.Lock()
	defer s.uploadTable.mutex.Unlock()
	if len(s.uploadTable.uploads) >= maxUploadCount {
		return response{}, newError(http.StatusBadRequest, "InvalidRequest", "%d multipart uploads are unfinished",
			maxUploadCount)
	}
	s.uploadTable.uploads[created.id] = created
	return response{document: struct {
		XMLName     xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ InitiateMultipartUploadResult"`
		Bucket, Key string
		UploadID    string `xml:"UploadId"`
	}{Bucket: r.bucket, Key: r.key, UploadID: created.id}}, nil
}

func (s *server) uploadPart(r *request) (response, error) {
	partNumber, err := strconv.Atoi(r.query.Get("partNumber"))
	if err != nil || partNumber < 1 || partNumber > maxPartNumber {
		return response{}, newInvalidArgument("partNumber is %q, expected 1 to %d",
			r.query.Get("partNumber"), maxPartNumber)
	}
	part, err := s.receiveObject(r)
	if err != nil {
		return response{}, err
	}
	current, err := s.lockUpload(r)
	if err != nil {
		return response{}, errors.Join(err, part.blob.remove())
	}
	defer current.mutex.Unlock()
	if replaced := current.parts[partNumber]; replaced != nil {
		err = replaced.blob.remove()
	}
	current.parts[partNumber] = part
	return response{headers: map[string]string{"ETag": part.ETag}}, err
}

func (s *server) abortUpload(r *request) (response, error) {
	r.waitForDelay()
	current, err := s.lockUpload(r)
	if err != nil {
		return response{}, err
	}
	defer current.mutex.Unlock()
	return response{status: http.StatusNoContent}, s.endUpload(current)
}

type completedPart struct {
	PartNumber int
	ETag       string
}

func (s *server) completeUpload(r *request) (response, error) {
	var input struct{ Part []completedPart }
	required, err := r.parseCondition()
	err = errors.Join(err, r.decodeXML(&input))
	if err != nil {
		return response{}, err
	}
	r.waitForDelay()
	current, err := s.lockUpload(r)
	if err != nil {
		return response{}, err
	}
	defer current.mutex.Unlock()
	parts, err := current.selectParts(input.Part)
	if err != nil {
		return response{}, err
	}
	completed, err := s.concatenateParts(r, parts)
	if err != nil {
		return response{}, err
	}
	completed.Headers = current.headers
	return response{document: struct {
		XMLName           xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUploadResult"`
		Bucket, Key, ETag string
	}{
		Bucket: r.bucket, Key: r.key, ETag: completed.ETag,
	}}, errors.Join(s.commitObject(r, completed, required), s.endUpload(current))
}

func (u *upload) selectParts(selection []completedPart) ([]*object, error) {
	if len(selection) == 0 {
		return nil, newError(http.StatusBadRequest, "MalformedXML", "the request names no part")
	}
	parts := make([]*object, len(selection))
	for index, selected := range selection {
		parts[index] = u.parts[selected.PartNumber]
		switch {
		case index > 0 && selected.PartNumber <= selection[index-1].PartNumber:
			return nil, newError(http.StatusBadRequest, "InvalidPartOrder", "part %d is out of order",
				selected.PartNumber)
		case parts[index] == nil || !matchETag(selected.ETag, parts[index].ETag):
			return nil, newError(http.StatusBadRequest, "InvalidPart", "no part %d has ETag %s",
				selected.PartNumber, selected.ETag)
		case index < len(selection)-1 && parts[index].SizeBytes < minPartBytes:
			return nil, newError(http.StatusBadRequest, "EntityTooSmall", "part %d has under %d bytes",
				selected.PartNumber, minPartBytes)
		}
	}
	return parts, nil
}

func (s *server) concatenateParts(r *request, parts []*object) (*object, error) {
	reader, writer := io.Pipe()
	var copier sync.WaitGroup
	defer copier.Wait()
	defer reader.Close()
	copier.Go(func() {
		var err error
		for index := 0; index < len(parts) && err == nil; index++ {
			err = copyObject(writer, parts[index])
		}
		writer.CloseWithError(err)
	})
	return s.writeObject(r, newBodyReader(reader, -1, nil))
}
