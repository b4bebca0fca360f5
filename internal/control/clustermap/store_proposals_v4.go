package clustermap

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wuhollow/qshard/internal/bucket"
	"github.com/wuhollow/qshard/internal/format/record"
)

// With cluster version 4, no process uses a map until a second object has it, so a rollback of the root alone undoes
// nothing. A copy must follow the swap, which may lose. A proposal is stored beside the swap, and so saves that
// wait. The first proposal of a version stays. If another update wins the swap, its copy overrides that proposal.
// See journal/bugs/map-rolled-back-to-copy.md.

// ProposalKeySuffix follows the key of a version's copy in the key of its proposed next version. A proposal therefore
// sorts before the copy that overrides it, and earlier releases ignore it.
const ProposalKeySuffix = ".next"

func getProposalKey(next *Map) string {
	return getNumberedKey(next.ClusterID, next.Version-1) + ProposalKeySuffix
}

// StoreProposal returns a *bucket.ConflictError if the version of next has another proposal. After any other
// result, a start or LoadMissed may apply next, as the bucket may apply a swap that has failed.
func StoreProposal(ctx context.Context, client bucket.Client, next *Map) error {
	proposal, err := encodeChecked(next)
	if err != nil {
		return err
	}
	return client.Create(bucket.WithPriority(ctx, bucket.PriorityMap), getProposalKey(next), proposal.Encoded)
}

// EnsureRedundancy stores a copy of stored, unless a proposal or a copy has it. It must succeed before
// a process adopts a map that it did not get from a peer. It ignores a map that cannot follow known, because
// no process adopts that, and its copy would make it pass checkListing.
func EnsureRedundancy(ctx context.Context, client bucket.Client, known *Map, stored Stored) error {
	if !known.HasNumberedNextVersion() && stored.Version > known.Version && CheckLineage(known, stored.Map) == nil {
		return maybeStoreCopy(ctx, client, stored)
	}
	return nil
}

func maybeStoreCopy(ctx context.Context, client bucket.Client, stored Stored) error {
	ctx = bucket.WithPriority(ctx, bucket.PriorityMap)
	proposal, err := client.Get(ctx, getProposalKey(stored.Map), bucket.Range{})
	if err == nil && bytes.Equal(proposal.Data, stored.Encoded) {
		return nil
	}
	if _, err := client.Get(ctx, GetNumberedKey(stored.Map), bucket.Range{}); err == nil {
		return nil
	}
	return StoreNumbered(ctx, client, stored.Map)
}

// maybeApplyProposal returns a map that a new process may adopt. copies must have been listed before stored was read,
// and have passed checkListing. A newer proposal was either never applied, or was applied and rolled back.
func maybeApplyProposal(
	ctx context.Context, client bucket.Client, stored Stored, copies []bucket.ObjectInfo,
) (_ Stored, err error) {
	if key := findNewerProposal(stored.Map, copies); key != "" {
		if stored, err = applyProposal(ctx, client, stored, key); err != nil {
			return Stored{}, err
		}
	}
	isCopy := func(object bucket.ObjectInfo) bool { return object.Key == GetNumberedKey(stored.Map) }
	// An empty listing means that the search has met a numbered object.
	if stored.Version == 1 || stored.HasNumberedNextVersion() && len(copies) == 0 ||
		slices.ContainsFunc(copies, isCopy) {
		return stored, nil
	}
	return stored, maybeStoreCopy(ctx, client, stored)
}

func applyProposal(ctx context.Context, client bucket.Client, stored Stored, key string) (Stored, error) {
	next, err := readProposal(ctx, client, stored.Map, key)
	if errors.Is(err, bucket.ErrNotFound) {
		// The controller deletes a proposal once a later map has a copy.
		return LoadChecked(ctx, client)
	} else if err != nil {
		return Stored{}, err
	}
	return Swap(ctx, client, next, stored.ETag)
}

// LoadMissed returns known, unless a proposal or a copy is newer. It then returns the map that a start would adopt.
func LoadMissed(ctx context.Context, client bucket.Client, known Stored) (Stored, error) {
	if known.HasNumberedNextVersion() {
		return LoadDescendant(ctx, client, known.Map)
	}
	ctx = bucket.WithPriority(ctx, bucket.PriorityMap)
	copies, err := client.List(ctx, NumberedKeyPrefix+known.ClusterID+"/")
	if err != nil || len(copies) == 0 || copies[len(copies)-1].Key <= GetNumberedKey(known.Map) {
		return known, err
	}
	stored, err := Load(ctx, client)
	if err == nil {
		err = cmp.Or(CheckLineage(known.Map, stored.Map), checkListing(stored.Map, copies))
	}
	if err != nil {
		return Stored{}, err
	}
	return maybeApplyProposal(ctx, client, stored, copies)
}

// LoadProposed returns the proposal with which a start would replace stored, or else stored. It writes nothing.
func LoadProposed(ctx context.Context, client bucket.Client, stored *Map) (*Map, error) {
	if stored.HasNumberedNextVersion() {
		return stored, nil
	}
	copies, err := client.List(ctx, NumberedKeyPrefix)
	if key := findNewerProposal(stored, copies); err == nil && key != "" {
		return readProposal(ctx, client, stored, key)
	}
	return stored, err
}

// findNewerProposal returns the key of the last proposal in copies if it is newer than stored, or else "".
func findNewerProposal(stored *Map, copies []bucket.ObjectInfo) string {
	for _, object := range slices.Backward(copies) {
		if strings.HasPrefix(object.Key, NumberedKeyPrefix+stored.ClusterID+"/") &&
			strings.HasSuffix(object.Key, ProposalKeySuffix) && object.Key > GetNumberedKey(stored) {
			return object.Key
		}
	}
	return ""
}

func readProposal(ctx context.Context, client bucket.Client, stored *Map, key string) (*Map, error) {
	object, err := client.Get(ctx, key, bucket.Range{})
	if err != nil {
		return nil, err
	}
	next, err := Decode(object.Data)
	if err == nil && getProposalKey(next) != key {
		err = fmt.Errorf("it holds version %d of cluster %s", next.Version, next.ClusterID)
	}
	if err != nil {
		return nil, record.NewCorruptionError(key, err)
	}
	if err := CheckLineage(stored, next); err != nil {
		return nil, record.NewCorruptionError(Key, fmt.Errorf("the proposal %s does not descend from it", key))
	}
	return next, nil
}
