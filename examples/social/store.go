package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/wuhollow/qshard/client"
)

const (
	postCollection    = "post"
	likeCollection    = "like"
	followCollection  = "follow"
	profileCollection = "profile"
	profileKey        = "self"

	// attemptTimeout and maxAttemptCount keep all attempts of a write within its ID's 60 s.
	attemptTimeout  = 10 * time.Second
	maxAttemptCount = 3
)

// Profile is an account's public summary. Its counts change in the same batch as the records that
// they count, so they are always exact.
type Profile struct {
	DisplayName string `json:"display_name"`
	PostCount   int    `json:"post_count"`
	FollowCount int    `json:"follow_count"`
}

// Store keeps a social network's data, one qshard account for each user.
type Store struct{ client *client.Client }

// GetProfile returns a user's profile and its revision. Both are zero if the user has none.
func (s Store) GetProfile(ctx context.Context, user string) (profile Profile, revision client.Revision, err error) {
	stored, err := s.client.Get(ctx, user, profileCollection, profileKey)
	if errors.Is(err, client.ErrNotFound) {
		return profile, "", nil
	}
	if err == nil {
		err = json.Unmarshal(stored.Value, &profile)
	}
	return profile, stored.Revision, err
}

// SetDisplayName changes one field of a profile, without losing a concurrent change of another.
func (s Store) SetDisplayName(ctx context.Context, user, displayName string) error {
	return s.updateProfile(ctx, user, func(profile *Profile) { profile.DisplayName = displayName })
}

// Post saves a post and returns its key. Keys are UUIDv7, which sort by time.
func (s Store) Post(ctx context.Context, user, text string) (string, error) {
	key := uuid.Must(uuid.NewV7()).String()
	post := client.Operation{Collection: postCollection, Key: key, Value: []byte(text)}
	return key, s.updateProfile(ctx, user, func(profile *Profile) { profile.PostCount++ }, post)
}

// Follow makes user follow subject. Following again changes nothing.
func (s Store) Follow(ctx context.Context, user, subject string) error {
	follow := client.Operation{Collection: followCollection, Key: subject, IfAbsent: true}
	err := s.updateProfile(ctx, user, func(profile *Profile) { profile.FollowCount++ }, follow)
	if errors.Is(err, client.ErrConditionFailed) {
		return nil
	}
	return err
}

// Like records that user likes a post. The key names the post, so a second like replaces the first.
func (s Store) Like(ctx context.Context, user, author, postKey string) error {
	if _, err := s.client.Get(ctx, author, postCollection, postKey); err != nil {
		return fmt.Errorf("find post %q of %q: %w", postKey, author, err)
	}
	return s.write(ctx, user, client.Operation{Collection: likeCollection, Key: author + "/" + postKey})
}

// ListNewestPosts returns up to limit posts, newest first.
func (s Store) ListNewestPosts(ctx context.Context, user string, limit int) ([]client.Record, error) {
	page, err := s.client.List(ctx, user, postCollection, client.ListOptions{Limit: limit, Reverse: true})
	return page.Records, err
}

// updateProfile applies change and others in one batch. The batch requires the profile that was
// read, and starts again if another writer has changed it.
func (s Store) updateProfile(
	ctx context.Context, user string, change func(*Profile), others ...client.Operation,
) error {
	for {
		profile, revision, err := s.GetProfile(ctx, user)
		if err != nil {
			return err
		}
		change(&profile)
		value, err := json.Marshal(profile)
		if err != nil {
			return err
		}
		put := client.Operation{
			Collection: profileCollection, Key: profileKey, Value: value, IfRevision: revision,
			IfAbsent: revision == "",
		}
		err = s.write(ctx, user, append([]client.Operation{put}, others...)...)
		failure, _ := errors.AsType[*client.Error](err)
		if !errors.Is(err, client.ErrConditionFailed) || failure.OperationIndex != 0 {
			return err
		}
	}
}

// write resolves an unknown outcome by repeating the same write under the same ID. Building the write
// again from a fresh read could count a post twice.
func (s Store) write(ctx context.Context, user string, operations ...client.Operation) error {
	write := client.Write{Account: user, Operations: operations, ID: client.NewRequestID()}
	var unknownOutcome error
	for range maxAttemptCount {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		_, err := s.client.Write(attemptContext, write)
		cancel()
		switch {
		case errors.Is(err, client.ErrOutcomeUnknown):
			unknownOutcome = err
		case err == nil || errors.Is(err, client.ErrConditionFailed) || unknownOutcome == nil:
			// Only success and a failed condition say anything about earlier attempts.
			return err
		}
	}
	return unknownOutcome
}
