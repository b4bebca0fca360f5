package main

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
)

func TestScenarioCanBeRepeated(t *testing.T) {
	f := startFixture(t, 3)
	const expected = `alice: 1 posts, follows 0, followed by 1
  message: "Hello, Alice"
bob: 0 posts, follows 1, followed by 0
  timeline: "Hello, world"
`
	for range 2 {
		var output strings.Builder
		if err := runScenario(f.Store, &output); err != nil || output.String() != expected {
			t.Fatalf("the output is %q with error %v, expected %q", output.String(), err, expected)
		}
	}
}

// pollPage leases a page for a consumer that then pauses.
func (f *fixture) pollPage() client.GroupPage {
	options := newGroupOptions(testLeaseDuration)
	options.Wait = time.Minute
	for {
		page, err := f.client.PollGroup(f.ctx, groupName, options)
		if f.requireSuccess(err); len(page.Changes) > 0 {
			return page
		}
	}
}

func TestStalePageChangesNothing(t *testing.T) {
	f := startFixture(t, 3)
	// One write makes the follower, so the first page has its follows.
	alice, bob := userPrefix+"alice", userPrefix+"bob"
	profile := client.Operation{Collection: profileCollection, Key: profileKey}
	_, err := f.client.Write(f.ctx, client.Write{
		Account: bob, Operations: append(newSetUpdate(followCollection, alice, false), profile),
	})
	f.requireSuccess(err)
	stalePage := f.pollPage()
	_, err = f.client.Put(f.ctx, alice, profileCollection, profileKey, nil)
	f.requireSuccess(err, f.UnfollowUser(f.ctx, bob, alice), f.CatchUpChanges(f.ctx), f.applyPage(f.ctx, stalePage))
	if profile := f.getProfile(alice); profile.FollowerCount != 0 || len(profile.Followers) != 0 {
		t.Errorf("after a stale page the profile is %+v, expected no follower", profile)
	}
}

func TestDeletionLeavesNoFollowerSessionOrAccount(t *testing.T) {
	f := startFixture(t, 3)
	alice, bob, carol := f.registerUser("alice"), f.registerUser("bob"), f.registerUser("carol")
	token, err := f.CreateSession(f.ctx, bob, time.Hour)
	f.requireSuccess(err, f.FollowUser(f.ctx, bob, alice), f.FollowUser(f.ctx, bob, carol),
		f.FollowUser(f.ctx, carol, alice), f.CatchUpChanges(f.ctx))
	// No consumer sees this change before the deletion.
	f.requireSuccess(f.UnfollowUser(f.ctx, bob, carol), f.DeleteUser(f.ctx, bob))
	if _, err := f.AuthenticateToken(f.ctx, token); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a deleted user's token gives %v, expected not_found", err)
	}
	f.requireSuccess(f.CatchUpChanges(f.ctx), f.FollowUser(f.ctx, alice, bob), f.CatchUpChanges(f.ctx))
	if err := f.SendMessage(f.ctx, alice, bob, "late"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a message to a deleted user gives %v, expected not_found", err)
	}
	for user, expected := range map[string][]string{alice: {carol}, carol: nil} {
		if profile := f.getProfile(user); !slices.Equal(profile.Followers, expected) ||
			profile.FollowerCount != len(expected) {
			t.Errorf("the profile is %+v, expected the followers %q", profile, expected)
		}
	}
	for _, account := range []string{bob, sessionsPrefix + bob} {
		if _, err := f.client.GetAccountRevision(f.ctx, account); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("account %q gives %v, expected not_found", account, err)
		}
	}
}

func TestRollbackOfAUserRestoresNoSession(t *testing.T) {
	f := startFixture(t, 3)
	alice := f.registerUser("alice")
	token, err := f.CreateSession(f.ctx, alice, time.Hour)
	at := time.Now()
	// After a round trip to the owner, a write has a later commit time.
	f.getProfile(alice)
	_, postErr := f.AddPost(f.ctx, alice, "spam")
	f.requireSuccess(err, postErr, f.RevokeSession(f.ctx, token))
	_, err = f.client.RollBackAccount(f.ctx, alice, client.RollbackOptions{At: at})
	f.requireSuccess(err)
	if _, err := f.AuthenticateToken(f.ctx, token); !errors.Is(err, client.ErrNotFound) ||
		f.getProfile(alice).PostCount != 0 {
		t.Errorf("the token gives %v and the profile is %+v, expected not_found and no post", err, f.getProfile(alice))
	}
}
