package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
)

const (
	// Derived data has accounts of its own, so that a late write cannot bring back a user who was deleted.
	// One has the timeline and the authors that a user follows, and is deleted with the user.
	derivedAccountPrefix = "derived:"
	timelineCollection   = "timeline"
	authorCollection     = "author"
	// The other has the user's followers. It outlasts the user, as their follows do.
	followersAccountPrefix = derivedAccountPrefix + "followers:"
	followerCollection     = "follower"

	cursorAccount, cursorCollection, cursorKey = "service:timeline", "cursor", "self"
)

// TimelinePost is a post by someone whom a user follows.
type TimelinePost struct{ Author, Text string }

// hashName stands for a user's name where that may be too long: in a key, or after a prefix.
func hashName(user string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(user))) }

func getDerivedAccount(user string) string { return derivedAccountPrefix + hashName(user) }

// UpdateTimelines applies the changes since its last run, or since firstTime in the first. A service
// would run it on FollowChanges instead, which never ends.
//
// The cursor is stored after each page, so a crash repeats at most that page. Every step is a plain put
// or delete, which is harmless to repeat.
func (s Store) UpdateTimelines(ctx context.Context, firstTime time.Time) error {
	stored, err := s.client.Get(ctx, cursorAccount, cursorCollection, cursorKey)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	for page, err := range s.client.CatchUpChanges(ctx,
		client.ChangeOptions{Cursor: string(stored.Value), Since: firstTime}, attemptTimeout) {
		for index := 0; err == nil && index < len(page.Changes); index++ {
			err = s.applyChange(ctx, &page.Changes[index])
		}
		if err == nil {
			err = s.write(ctx, cursorAccount, client.Operation{
				Collection: cursorCollection, Key: cursorKey, Value: []byte(page.Cursor),
			})
		}
		if err != nil {
			return fmt.Errorf("update the timelines: %w", err)
		}
	}
	return nil
}

// applyChange leaves a deleted user in other timelines, which only refer to posts. ReadTimeline skips absent ones.
func (s Store) applyChange(ctx context.Context, change *client.Change) (err error) {
	if change.Kind == client.ChangeLoss {
		log.Printf("shard %d may have lost writes after revision %s", change.Shard, change.Revision)
	}
	if change.Kind == client.ChangeAccountDeleted && !strings.HasPrefix(change.Account, derivedAccountPrefix) {
		err = s.deleteDerivedData(ctx, change.Account)
	}
	for _, operation := range change.Operations {
		switch operation.Collection {
		case postCollection:
			err = cmp.Or(err, s.fanOutPost(ctx, change.Account, operation.Key, operation.Delete))
		case followCollection:
			err = cmp.Or(err, s.addFollower(ctx, operation.Key, change.Account, operation.Delete))
		}
	}
	return err
}

func (s Store) deleteDerivedData(ctx context.Context, user string) error {
	removal := client.Operation{Collection: followerCollection, Key: hashName(user), Delete: true}
	for author, err := range s.client.Records(ctx, getDerivedAccount(user), authorCollection, client.ListOptions{}) {
		if err == nil {
			err = s.write(ctx, followersAccountPrefix+author.Key, removal)
		}
		if err != nil {
			return err
		}
	}
	_, err := s.client.DeleteAccount(ctx, getDerivedAccount(user))
	return err
}

func newTimelineEntry(author, postKey string, isDeleted bool) client.Operation {
	if isDeleted {
		return client.Operation{Collection: timelineCollection, Key: postKey, Delete: true}
	}
	return client.Operation{Collection: timelineCollection, Key: postKey, Value: []byte(author)}
}

func (s Store) fanOutPost(ctx context.Context, author, postKey string, isDeleted bool) error {
	for follower, err := range s.client.Records(ctx, followersAccountPrefix+hashName(author),
		followerCollection, client.ListOptions{KeysOnly: true}) {
		if err == nil {
			err = s.write(ctx, derivedAccountPrefix+follower.Key, newTimelineEntry(author, postKey, isDeleted))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addFollower also copies the author's newest posts. The stream orders only each account's own changes,
// so a post can arrive before an earlier follow by someone else.
func (s Store) addFollower(ctx context.Context, author, follower string, isDeleted bool) error {
	if err := s.write(ctx, getDerivedAccount(follower), client.Operation{
		Collection: authorCollection, Key: hashName(author), Delete: isDeleted,
	}); err != nil {
		return err
	}
	if err := s.write(ctx, followersAccountPrefix+hashName(author), client.Operation{
		Collection: followerCollection, Key: hashName(follower), Delete: isDeleted,
	}); err != nil || isDeleted {
		return err
	}
	posts, err := s.ListNewestPosts(ctx, author, 100)
	if len(posts) == 0 {
		return err
	}
	var entries []client.Operation
	for _, post := range posts {
		entries = append(entries, newTimelineEntry(author, post.Key, false))
	}
	return s.write(ctx, getDerivedAccount(follower), entries...)
}

// ReadTimeline returns up to limit posts, newest first, in two round trips.
func (s Store) ReadTimeline(ctx context.Context, user string, limit int) (posts []TimelinePost, _ error) {
	page, err := s.client.List(ctx, getDerivedAccount(user),
		timelineCollection, client.ListOptions{Limit: limit, Reverse: true})
	var reads []client.Read
	for _, entry := range page.Records {
		reads = append(reads, client.Read{Account: string(entry.Value), Collection: postCollection, Key: entry.Key})
	}
	for index, result := range s.client.ReadMany(ctx, reads) {
		if result.Err == nil {
			posts = append(posts, TimelinePost{Author: reads[index].Account, Text: string(result.Record.Value)})
		} else if !errors.Is(result.Err, client.ErrNotFound) {
			return nil, result.Err
		}
	}
	return posts, err
}
