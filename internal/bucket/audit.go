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

// Listing has the objects that a LIST returned, by key.
type Listing map[string]ObjectInfo

// NewListing indexes objects by key.
func NewListing(objects []ObjectInfo) Listing {
	listing := make(Listing, len(objects))
	for _, object := range objects {
		listing[object.Key] = object
	}
	return listing
}

// CheckObject returns an error unless expected is listed with its size, and with its ETag if both have one.
func (l Listing) CheckObject(expected ObjectInfo) error {
	switch actual, isListed := l[expected.Key]; {
	case !isListed:
		return ErrNotFound
	case actual.SizeBytes != expected.SizeBytes:
		return fmt.Errorf("it has %d bytes, expected %d", actual.SizeBytes, expected.SizeBytes)
	case actual.ETag != expected.ETag && actual.ETag != "" && expected.ETag != "":
		return fmt.Errorf("it has the ETag %s, expected %s", actual.ETag, expected.ETag)
	}
	return nil
}
