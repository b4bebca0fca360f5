package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"testing"
	"time"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/cli/devcluster"
	"github.com/wuhollow/qshard/internal/cli/devcluster/clustertest"
)

// endpoint is the first node of `qshard dev`.
var endpoint = "http://127.0.0.1:7401"

func connect() *client.Client {
	c, err := client.New(client.Options{Endpoints: []string{endpoint}})
	if err != nil {
		log.Panic(err)
	}
	return c
}

func Example() {
	c, err := client.New(client.Options{Endpoints: []string{endpoint}})
	if err != nil {
		log.Panic(err)
	}
	defer c.Close()
	// The client retries until the context ends.
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	if _, err := c.Put(ctx, "alice", "posts", "1", []byte("Hello")); err != nil {
		log.Panic(err)
	}
	post, err := c.Get(ctx, "alice", "posts", "1")
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(string(post.Value))
}

func ExampleClient_Write() {
	c := connect()
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	write := client.Write{Account: "alice", ID: client.NewRequestID(), Operations: []client.Operation{
		{Collection: "posts", Key: "2", Value: []byte("Published"), IfAbsent: true},
		{Collection: "drafts", Key: "2", Delete: true},
	}}
	switch revision, err := c.Write(ctx, write); {
	case err == nil:
		fmt.Println("published at revision", revision)
	case errors.Is(err, client.ErrConditionFailed):
		fmt.Println("the post exists already, and the draft is kept")
	case errors.Is(err, client.ErrOutcomeUnknown):
		fmt.Println("repeat the write with ID", write.ID, "to learn its outcome")
	default:
		log.Panic("not applied: ", err)
	}
}

func ExampleClient_WriteAsync() {
	c := connect()
	defer c.Close()

	var pending sync.WaitGroup
	deadline := time.Now().Add(time.Minute)
	for index := range 1000 {
		pending.Add(1)
		like := client.Operation{Collection: "likes", Key: fmt.Sprint(index)}
		c.WriteAsync(client.Write{
			Account: "bob", Operations: []client.Operation{like},
		}, deadline, func(_ client.Revision, err error) {
			defer pending.Done()
			if err != nil {
				log.Panic(err)
			}
		})
	}
	pending.Wait()
}

func ExampleClient_Records() {
	c := connect()
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	for post, err := range c.Records(ctx, "alice", "posts", client.ListOptions{Reverse: true}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(post.Key, string(post.Value))
	}
}

// TestExamples runs the examples, which `go test` only compiles, and checks what they have stored.
func TestExamples(t *testing.T) {
	t.Parallel()
	endpoint = clustertest.Start(t, devcluster.Config{}).GetEndpoints()[0]
	Example()
	ExampleClient_Write()
	ExampleClient_WriteAsync()
	ExampleClient_Records()

	c, ctx := connect(), clustertest.NewContext(t)
	defer c.Close()
	counts := map[string]int{}
	for account, err := range c.Accounts(ctx) {
		expectError(t, err)
		for collection, err := range c.Collections(ctx, account.Name) {
			expectError(t, err)
			for _, err := range c.Records(ctx, account.Name, collection, client.ListOptions{}) {
				expectError(t, err)
				counts[account.Name+"/"+collection]++
			}
		}
	}
	if actual, expected := fmt.Sprint(counts), "map[alice/posts:2 bob/likes:1000]"; actual != expected {
		t.Errorf("the record counts are %s, expected %s", actual, expected)
	}
}
