// Command social is a small social network on qshard, with unique handles, sessions, posts, follower lists and
// messages. Start `qshard dev`, and then run `go run ./examples/social`.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/wuhollow/qshard/client"
)

// requestTimeout outlasts a failover. Within it, the client repeats a write under one request ID, so it applies once.
const requestTimeout = 30 * time.Second

func main() {
	endpoint := flag.String("endpoint", "http://127.0.0.1:7401", "a node's HTTP URL")
	isConsumer := flag.Bool("consume", false, "only keep the follower lists up to date, beside any other consumers")
	flag.Parse()
	c, err := client.New(client.Options{Endpoints: []string{*endpoint}})
	if err != nil {
		log.Fatal(err)
	}
	if *isConsumer {
		err = Store{c}.ConsumeChanges(context.Background(), client.DefaultLeaseDuration)
	} else {
		err = runScenario(Store{c}, os.Stdout)
	}
	if err := errors.Join(err, c.Close()); err != nil {
		log.Fatal(err)
	}
}

// runScenario lets alice post, and bob follow her, like the post and write to her. It then deletes both.
func runScenario(store Store, output io.Writer) error {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	alice, aliceErr := store.RegisterUser(ctx, "alice")
	bob, bobErr := store.RegisterUser(ctx, "bob")
	if err := errors.Join(aliceErr, bobErr); err != nil {
		return err
	}
	postKey, err := store.AddPost(ctx, alice, "Hello, world")
	if err != nil {
		return err
	}
	return errors.Join(
		store.FollowUser(ctx, bob, alice),
		store.LikePost(ctx, bob, alice, postKey),
		store.SendMessage(ctx, bob, alice, "Hello, Alice"),
		store.CatchUpChanges(ctx),
		printUser(ctx, store, alice, output),
		printUser(ctx, store, bob, output),
		store.DeleteUser(ctx, alice),
		store.DeleteUser(ctx, bob),
		store.CatchUpChanges(ctx),
	)
}

func printUser(ctx context.Context, store Store, user string, output io.Writer) error {
	profile, profileErr := store.GetProfile(ctx, user)
	fmt.Fprintf(output, "%s: %d posts, follows %d, followed by %d\n",
		profile.Handle, profile.PostCount, profile.FollowCount, profile.FollowerCount)
	posts, timelineErr := store.ReadTimeline(ctx, user)
	for _, post := range posts {
		fmt.Fprintf(output, "  timeline: %q\n", post.Text)
	}
	messages, messageErr := store.ReadMessages(ctx, user, "", 0)
	for _, message := range messages {
		fmt.Fprintf(output, "  message: %q\n", message.Text)
	}
	return errors.Join(profileErr, timelineErr, messageErr)
}
