package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wuhollow/qshard/client"
)

const (
	userCount, claimantCount, consumerCount = 12, 4, 3
	// roundInterval leaves two cores enough time for the nodes.
	roundInterval = 10 * time.Millisecond
	// pauseDuration outlasts a lease, and the silence after which a node is replaced.
	pauseDuration = 2 * testLeaseDuration
)

// workload has a loop for each feature. Each checks its answers as it goes, and keeps what the final check expects.
type workload struct {
	*fixture
	users []string
	// follows is indexed by follower and subject.
	follows                    [userCount][userCount]bool
	postKey                    string
	likeCount                  int
	sentCounts, receivedCounts [userCount]int
	lastMessageKey             string
}

func TestAllFeaturesStayRightWhileNodesAndConsumersFail(t *testing.T) {
	w := &workload{fixture: startFixture(t, 4)}
	for index := range userCount {
		w.users = append(w.users, w.registerUser(fmt.Sprint("user", index)))
	}
	var err error
	w.postKey, err = w.AddPost(w.ctx, w.users[0], "text")
	w.requireSuccess(err)

	rounds := []func(int) error{w.raceForHandle, w.checkSession, w.receiveMessages, w.checkProfile}
	for index := range userCount {
		rounds = append(rounds, func(round int) error { return w.actAsUser(index, round) })
	}
	stop := w.startLoops(rounds)
	defer stop()
	consumers := w.injectFaults()
	stop()
	// A consumer that has waited longest resumes last, when no later change can repair its damage.
	w.requireSuccess(w.CatchUpChanges(w.ctx), consumers[0].Signal(syscall.SIGCONT))
	time.Sleep(testLeaseDuration)
	w.checkFinalState()
}

func (w *workload) startLoops(rounds []func(round int) error) (stop func()) {
	stopped := make(chan struct{})
	var loops sync.WaitGroup
	for _, runRound := range rounds {
		loops.Go(func() {
			for round := 0; ; round++ {
				if err := runRound(round); err != nil {
					w.t.Error(err)
					return
				}
				select {
				case <-stopped:
					return
				case <-time.After(roundInterval):
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		close(stopped)
		loops.Wait()
	})
}

// injectFaults leaves the first consumer paused.
func (w *workload) injectFaults() (consumers []*os.Process) {
	for range consumerCount {
		consumers = append(consumers, w.startConsumer())
	}
	time.Sleep(pauseDuration)
	w.requireSuccess(consumers[0].Signal(syscall.SIGSTOP), consumers[1].Kill(), w.cluster.Signal(0, syscall.SIGKILL))
	consumers[1] = w.startConsumer()
	time.Sleep(pauseDuration)
	w.requireSuccess(w.cluster.Restart(0), w.cluster.WaitUntilReady(w.ctx))
	w.requireSuccess(consumers[2].Signal(syscall.SIGSTOP), w.cluster.Signal(1, syscall.SIGSTOP))
	time.Sleep(pauseDuration)
	w.requireSuccess(consumers[2].Signal(syscall.SIGCONT), w.cluster.Signal(1, syscall.SIGCONT))
	time.Sleep(testLeaseDuration)
	return consumers
}

// actAsUser changes a follow, and writes to the first user.
func (w *workload) actAsUser(index, round int) error {
	user, subject := w.users[index], rand.New(rand.NewPCG(uint64(index), uint64(round))).IntN(userCount)
	update := w.FollowUser
	if w.follows[index][subject] {
		update = w.UnfollowUser
	}
	w.follows[index][subject] = !w.follows[index][subject]
	w.sentCounts[index]++
	return errors.Join(update(w.ctx, user, w.users[subject]),
		w.SendMessage(w.ctx, user, w.users[0], strconv.Itoa(round)))
}

// receiveMessages requires each sender's messages in order, with no gap and no repeat.
func (w *workload) receiveMessages(int) error {
	messages, err := w.ReadMessages(w.ctx, w.users[0], w.lastMessageKey, testLeaseDuration)
	for _, message := range messages {
		count := &w.receivedCounts[slices.Index(w.users, message.Sender)]
		if message.Text != strconv.Itoa(*count) {
			return fmt.Errorf("the next message is %+v, expected the text %d", message, *count)
		}
		*count++
		w.lastMessageKey = message.Key
	}
	return err
}

func (w *workload) checkProfile(round int) error {
	profile, err := w.GetProfile(w.ctx, w.users[round%userCount])
	if err == nil && profile.FollowerCount != len(profile.Followers) {
		return fmt.Errorf("the count of followers differs from their list in %+v", profile)
	}
	return err
}

// raceForHandle has one winner, who likes a post twice, follows its author and is deleted, which frees the handle.
func (w *workload) raceForHandle(int) error {
	users := make([]string, claimantCount)
	var claims errgroup.Group
	for index := range users {
		claims.Go(func() (err error) {
			users[index], err = w.RegisterUser(w.ctx, "contested")
			return ignoreError(err, ErrHandleTaken)
		})
	}
	claimErr := claims.Wait()
	winners := slices.DeleteFunc(users, func(user string) bool { return user == "" })
	holder, err := w.ResolveHandle(w.ctx, "contested")
	if err = cmp.Or(claimErr, err); err != nil || !slices.Equal(winners, []string{holder}) {
		return errors.Join(fmt.Errorf("the winners are %q, expected the holder %q", winners, holder), err)
	}
	w.likeCount++
	author := w.users[0]
	return errors.Join(w.LikePost(w.ctx, holder, author, w.postKey), w.LikePost(w.ctx, holder, author, w.postKey),
		w.FollowUser(w.ctx, holder, author), w.DeleteUser(w.ctx, holder))
}

// checkSession ends sessions in turn by revocation and by expiry.
func (w *workload) checkSession(round int) error {
	user := w.users[round%userCount]
	token, err := w.CreateSession(w.ctx, user, time.Hour)
	if err == nil {
		_, err = w.AuthenticateToken(w.ctx, token)
	}
	if err == nil && round%2 == 0 {
		err = w.RevokeSession(w.ctx, token)
	} else if err == nil {
		err = w.ExtendSession(w.ctx, token, roundInterval)
		for err == nil {
			time.Sleep(roundInterval)
			_, err = w.AuthenticateToken(w.ctx, token)
		}
		err = ignoreError(err, client.ErrNotFound)
	}
	if err != nil {
		return err
	}
	extensionErr := w.ExtendSession(w.ctx, token, time.Hour)
	_, err = w.AuthenticateToken(w.ctx, token)
	if !errors.Is(extensionErr, client.ErrConditionFailed) || !errors.Is(err, client.ErrNotFound) {
		return errors.Join(errors.New("an ended session was extended or accepted"), extensionErr, err)
	}
	return nil
}

func (w *workload) checkFinalState() {
	for subject, user := range w.users {
		var followers []string
		followCount := 0
		for other := range userCount {
			if w.follows[other][subject] {
				followers = append(followers, w.users[other])
			}
			if w.follows[subject][other] {
				followCount++
			}
		}
		slices.Sort(followers)
		if profile := w.getProfile(user); !slices.Equal(profile.Followers, followers) ||
			profile.FollowerCount != len(followers) || profile.FollowCount != followCount {
			w.t.Errorf("the profile is %+v, expected %d follows and the followers %q", profile, followCount, followers)
		}
	}
	for previousKey := ""; previousKey != w.lastMessageKey; {
		previousKey = w.lastMessageKey
		w.requireSuccess(w.receiveMessages(0))
	}
	if w.receivedCounts != w.sentCounts {
		w.t.Errorf("received %v messages, expected %v", w.receivedCounts, w.sentCounts)
	}
	likes, err := w.client.Get(w.ctx, w.users[0], likeCountCollection, w.postKey)
	if err != nil || string(likes.Value) != strconv.Itoa(w.likeCount) {
		w.t.Errorf("the post has %q likes with error %v, expected %d", likes.Value, err, w.likeCount)
	}
	w.t.Logf("%d races for a handle, and %v follows and messages of each user", w.likeCount, w.sentCounts)
}
