// Command social is a small social network on qshard. It shows atomic batches, conditions, safe retries,
// and timelines that are built from the change stream. Start `qshard dev`, and then run `go run ./examples/social`.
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

func main() {
	endpoint := flag.String("endpoint", "http://127.0.0.1:7401", "a node's HTTP URL")
	flag.Parse()
	if err := runScenario(*endpoint, os.Stdout); err != nil {
		log.Fatal(err)
	}
}

// runScenario lets alice post, and bob follow her and like the post.
func runScenario(endpoint string, output io.Writer) error {
	c, err := client.New(client.Options{Endpoints: []string{endpoint}})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	// The margin allows for a difference between this clock and the cluster's.
	store, startTime := Store{c}, time.Now().Add(-time.Minute)

	postKey, err := store.Post(ctx, "alice", "Hello, world")
	if err != nil {
		return err
	}
	return errors.Join(
		store.SetDisplayName(ctx, "alice", "Alice"),
		store.Follow(ctx, "bob", "alice"),
		store.Like(ctx, "bob", "alice", postKey),
		store.UpdateTimelines(ctx, startTime),
		printUser(ctx, store, "alice", output),
		printUser(ctx, store, "bob", output),
	)
}

func printUser(ctx context.Context, store Store, user string, output io.Writer) error {
	profile, _, err := store.GetProfile(ctx, user)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "%s: %+v\n", user, profile)
	posts, err := store.ListNewestPosts(ctx, user, 5)
	for _, post := range posts {
		fmt.Fprintf(output, "  %q\n", post.Value)
	}
	timeline, timelineErr := store.ReadTimeline(ctx, user, 5)
	for _, post := range timeline {
		fmt.Fprintf(output, "  timeline: %s wrote %q\n", post.Author, post.Text)
	}
	return errors.Join(err, timelineErr)
}
