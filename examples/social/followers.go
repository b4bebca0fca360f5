package main

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/wuhollow/qshard/client"
)

const (
	// A follow is in the follower's account. Consumers copy it to the followers of the other user.
	followCollection, followerCollection = "follow", "follower"
	// appliedCollection has, for each other account, the revision of its last change that was applied to this one.
	appliedCollection = "applied"
	groupName         = "followers"
)

// FollowUser changes nothing if user follows subject already.
func (s Store) FollowUser(ctx context.Context, user, subject string) error {
	err := s.writeToUser(ctx, user, newSetUpdate(followCollection, subject, false)...)
	return ignoreError(err, client.ErrConditionFailed)
}

// UnfollowUser changes nothing unless user follows subject.
func (s Store) UnfollowUser(ctx context.Context, user, subject string) error {
	err := s.writeToUser(ctx, user, newSetUpdate(followCollection, subject, true)...)
	return ignoreError(err, client.ErrConditionFailed)
}

// newGroupOptions starts the group before all writes, so it misses none from before its first consumer.
func newGroupOptions(leaseDuration time.Duration) client.GroupOptions {
	return client.GroupOptions{
		Since: time.Unix(1, 0), AccountPrefix: userPrefix, Collections: []string{followCollection, profileCollection},
		Limit: 100, LeaseDuration: leaseDuration,
	}
}

// ConsumeChanges keeps the follower lists up to date. Any number of processes may run it, and may crash or pause.
func (s Store) ConsumeChanges(ctx context.Context, leaseDuration time.Duration) error {
	return s.client.ConsumeGroup(ctx, groupName, newGroupOptions(leaseDuration),
		func(page client.GroupPage) error { return s.applyPage(ctx, page) })
}

// CatchUpChanges is ConsumeChanges that returns once the lists have all earlier writes.
func (s Store) CatchUpChanges(ctx context.Context) error {
	return s.client.CatchUpGroup(ctx, groupName, newGroupOptions(client.DefaultLeaseDuration), requestTimeout,
		func(page client.GroupPage) error { return s.applyPage(ctx, page) })
}

func (s Store) applyPage(ctx context.Context, page client.GroupPage) error {
	for _, change := range page.Changes {
		if change.Kind == client.ChangeLoss {
			log.Printf("shard %d may have lost writes after revision %s", change.Shard, change.Revision)
		}
		for _, operation := range change.Operations {
			var err error
			if operation.Collection == followCollection {
				err = s.updateFollower(ctx, operation.Key, &change, operation.Delete)
			} else if operation.Delete {
				err = s.completeDeletion(ctx, &change)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// completeDeletion follows the deletion of a profile, after which the user's follows no longer change.
func (s Store) completeDeletion(ctx context.Context, change *client.Change) error {
	for follow, err := range s.client.Records(ctx, change.Account, followCollection, client.ListOptions{}) {
		if err == nil {
			err = s.updateFollower(ctx, follow.Key, change, true)
		}
		if err != nil {
			return err
		}
	}
	_, sessionsErr := s.client.DeleteAccount(ctx, sessionsPrefix+change.Account)
	_, userErr := s.client.DeleteAccount(ctx, change.Account)
	return errors.Join(sessionsErr, userErr)
}

// updateFollower has no effect if subject is deleted, or if its list is as it should be.
func (s Store) updateFollower(ctx context.Context, subject string, change *client.Change, isRemoval bool) error {
	err := s.applyOnce(ctx, subject, change, newSetUpdate(followerCollection, change.Account, isRemoval))
	return ignoreError(err, client.ErrConditionFailed)
}

// applyOnce writes operations to the account target, unless that has had this change of the source or a later one.
//
// A consumer that pauses loses its lease, and later goes on with a page that others have long passed. An idempotent
// write is not enough then: it would bring back a follower who has left. So the same write stores the change's
// revision, on the condition that the stored one is still what was read.
func (s Store) applyOnce(
	ctx context.Context, target string, change *client.Change, operations []client.Operation,
) error {
	for {
		applied, err := s.client.Get(ctx, target, appliedCollection, change.Account)
		err = ignoreError(err, client.ErrNotFound)
		if err != nil || client.Revision(applied.Value) >= change.Revision {
			return err
		}
		update := client.Operation{
			Collection: appliedCollection, Key: change.Account, Value: []byte(change.Revision),
			IfAbsent: applied.Revision == "", IfRevision: applied.Revision,
		}
		_, err = s.client.Write(ctx, client.Write{
			Account: target, IfAccountExists: true, Operations: append([]client.Operation{update}, operations...),
		})
		if !hasFailedAt(err, 0) {
			return err
		}
	}
}
