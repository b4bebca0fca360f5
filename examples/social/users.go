package main

import (
	"context"
	"errors"
	"strconv"

	"github.com/google/uuid"

	"github.com/wuhollow/qshard/client"
)

const (
	// A user's ID is the name of their account, and is never reused.
	userPrefix                    = "user:"
	profileCollection, profileKey = "profile", "self"
	// countCollection has a counter for each collection that is counted. One write changes both.
	countCollection = "count"

	// Each handle has an account, so that its claims conflict in one shard.
	handlePrefix                = "handle:"
	holderCollection, holderKey = "holder", "self"
)

// ErrHandleTaken reports a handle that another user holds.
var ErrHandleTaken = errors.New("the handle is taken")

// Store keeps a social network's data.
type Store struct{ client *client.Client }

// Profile is a user at one revision. Followers has the first page of them.
type Profile struct {
	Handle                                string
	PostCount, FollowCount, FollowerCount int
	Followers                             []string
}

// RegisterUser returns the ID of a new user with the handle.
//
// No write spans two accounts, so the user is stored first, and the claim of the handle decides. A crash between them
// leaves a profile that nothing refers to.
func (s Store) RegisterUser(ctx context.Context, handle string) (string, error) {
	user := userPrefix + uuid.NewString()
	if _, err := s.client.Put(ctx, user, profileCollection, profileKey, []byte(handle)); err != nil {
		return "", err
	}
	err := s.claimHandle(ctx, handle, user)
	if errors.Is(err, ErrHandleTaken) {
		err = errors.Join(err, s.DeleteUser(ctx, user))
	}
	if err != nil {
		return "", err
	}
	return user, nil
}

// claimHandle takes a handle that is unclaimed, or whose holder is deleted. So a deletion need not release it.
func (s Store) claimHandle(ctx context.Context, handle, user string) error {
	claim, err := s.findClaim(ctx, handle)
	if err == nil {
		return ErrHandleTaken
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	_, err = s.client.Write(ctx, client.Write{Account: handlePrefix + handle, Operations: []client.Operation{{
		Collection: holderCollection, Key: holderKey, Value: []byte(user),
		IfAbsent: claim.Revision == "", IfRevision: claim.Revision,
	}}})
	if errors.Is(err, client.ErrConditionFailed) {
		return ErrHandleTaken
	}
	return err
}

// ResolveHandle returns the user who holds a handle, or client.ErrNotFound.
func (s Store) ResolveHandle(ctx context.Context, handle string) (string, error) {
	claim, err := s.findClaim(ctx, handle)
	if err != nil {
		return "", err
	}
	return string(claim.Value), nil
}

// findClaim returns the claim of a deleted user together with client.ErrNotFound.
func (s Store) findClaim(ctx context.Context, handle string) (client.Record, error) {
	claim, err := s.client.Get(ctx, handlePrefix+handle, holderCollection, holderKey)
	if err == nil {
		_, err = s.client.Get(ctx, string(claim.Value), profileCollection, profileKey)
	}
	return claim, err
}

// DeleteUser ends the user's sessions and writes, and frees the handle. A consumer then deletes the account, because
// the change stream keeps nothing of a deleted one, and so could not tell whom it followed.
func (s Store) DeleteUser(ctx context.Context, user string) error {
	_, err := s.client.Delete(ctx, user, profileCollection, profileKey)
	return err
}

// GetProfile reads at one revision, so the count of followers always matches their list.
func (s Store) GetProfile(ctx context.Context, user string) (Profile, error) {
	results := s.client.ReadAtomic(ctx, []client.Read{
		{Account: user, Collection: profileCollection, Key: profileKey},
		{Account: user, Collection: countCollection},
		{Account: user, Collection: followerCollection},
	})
	// The reads of an account fail together, except that a list is never absent.
	if err := results[0].Err; err != nil {
		return Profile{}, err
	}
	counts := map[string]int{}
	for _, counter := range results[1].Page.Records {
		count, err := strconv.Atoi(string(counter.Value))
		if err != nil {
			return Profile{}, err
		}
		counts[counter.Key] = count
	}
	profile := Profile{
		Handle:    string(results[0].Record.Value),
		PostCount: counts[postCollection], FollowCount: counts[followCollection],
		FollowerCount: counts[followerCollection],
	}
	for _, follower := range results[2].Page.Records {
		profile.Followers = append(profile.Followers, follower.Key)
	}
	return profile, nil
}

// writeToUser applies all operations or none. It gives client.ErrNotFound for a deleted user, whose account a late
// write would otherwise create again.
func (s Store) writeToUser(ctx context.Context, user string, operations ...client.Operation) error {
	check := client.Operation{Collection: profileCollection, Key: profileKey, Check: true, IfExists: true}
	_, err := s.client.Write(ctx,
		client.Write{Account: user, Operations: append([]client.Operation{check}, operations...)})
	if hasFailedAt(err, 0) {
		return client.ErrNotFound
	}
	return err
}

func hasFailedAt(err error, operationIndex int) bool {
	failure, _ := errors.AsType[*client.Error](err)
	return errors.Is(err, client.ErrConditionFailed) && failure.OperationIndex == operationIndex
}

// newSetUpdate adds a key to a collection or removes it, and counts that. It fails if it would change nothing.
func newSetUpdate(collection, key string, isRemoval bool) []client.Operation {
	delta := int64(1)
	if isRemoval {
		delta = -1
	}
	return []client.Operation{
		{Collection: collection, Key: key, Delete: isRemoval, IfAbsent: !isRemoval, IfExists: isRemoval},
		{Collection: countCollection, Key: collection, Add: &client.Addition{Delta: delta}},
	}
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
