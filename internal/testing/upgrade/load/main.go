// Command load writes and checks records until its standard input ends, and then audits them all. Any
// failed call or wrong answer ends it with status 1. The upgrade test builds it against the client of each
// release, so it may use only what both have.
//
//	load ACCOUNT_PREFIX ENDPOINT...
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuhollow/qshard/client"
)

const (
	accountCount  = 64
	roundInterval = 50 * time.Millisecond
	// callTimeout is the promised bound on a failover.
	callTimeout = 15 * time.Second
)

func main() {
	cluster, err := client.New(client.Options{Endpoints: os.Args[2:]})
	exitOnError("connect", err)
	accounts := map[string]*account{}
	for index := range accountCount {
		name := fmt.Sprint(os.Args[1], "-", index)
		accounts[name] = &account{cluster: cluster, name: name, scratchOffset: index * scratchPeriod / accountCount}
	}
	start, err := cluster.ReadChanges(context.Background(), client.ChangeOptions{})
	exitOnError("open the change stream", err)
	go func() { exitOnError("follow changes", followChanges(cluster, start.Cursor, accounts)) }()

	var isEnding atomic.Bool
	var writers sync.WaitGroup
	for _, a := range accounts {
		writers.Go(func() {
			for ticks := time.Tick(roundInterval); !isEnding.Load(); <-ticks {
				exitOnError(a.name, a.runRound())
			}
			exitOnError(a.name, a.auditRecords())
		})
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	exitOnError("read standard input", err)
	isEnding.Store(true)
	writers.Wait()

	writeCount, longestRound := 0, time.Duration(0)
	for _, a := range accounts {
		writeCount, longestRound = writeCount+len(a.revisions), max(longestRound, a.longestRound)
	}
	fmt.Printf("%d writes, each read back, exported and streamed; no call failed; the longest round of calls took %v\n",
		writeCount, longestRound.Round(time.Millisecond))
}

func exitOnError(operation string, err error) {
	if err != nil {
		log.Fatalf("%s: %v", operation, err)
	}
}

// followChanges requires each write of accounts once, and in order.
func followChanges(cluster *client.Client, cursor string, accounts map[string]*account) error {
	for page, err := range cluster.FollowChanges(context.Background(), client.ChangeOptions{Cursor: cursor}) {
		if err != nil {
			return err
		}
		for _, change := range page.Changes {
			if change.Kind == client.ChangeLoss {
				return fmt.Errorf("shard %d reports a loss", change.Shard)
			}
			a := accounts[change.Account]
			if a == nil {
				continue
			}
			index := int(a.streamedCount.Add(1) - 1)
			if string(change.Operations[0].Value) != a.formatValue(index) {
				return fmt.Errorf("change %d of %s has key %s", index, a.name, change.Operations[0].Key)
			}
		}
	}
	return io.ErrUnexpectedEOF
}
