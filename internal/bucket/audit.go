package bucket

import (
	"fmt"
	"time"
)

const (
	// AuditInterval is how often a writer checks that the objects which its new writes depend on
	// still exist. It leaves 5 s of the 30 s within which a lost object must be reported.
	AuditInterval = 25 * time.Second
	// RepairCheckInterval is how often an object that was missing or damaged is checked again.
	RepairCheckInterval = 4 * time.Second
)

// Listing has the size of each object that a LIST returned.
type Listing map[string]int64

// NewListing indexes objects by key.
func NewListing(objects []ObjectInfo) Listing {
	listing := make(Listing, len(objects))
	for _, object := range objects {
		listing[object.Key] = object.SizeBytes
	}
	return listing
}

// CheckObject returns an error unless key is listed with expectedBytes.
func (l Listing) CheckObject(key string, expectedBytes int64) error {
	switch sizeBytes, isListed := l[key]; {
	case !isListed:
		return ErrNotFound
	case sizeBytes != expectedBytes:
		return fmt.Errorf("it has %d bytes, expected %d", sizeBytes, expectedBytes)
	}
	return nil
}
