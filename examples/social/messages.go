package main

import (
	"context"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
)

const inboxCollection = "inbox"

// Message is an element of an inbox.
type Message struct{ Key, Sender, Text string }

// SendMessage appends, so keys sort in commit order. With keys from the senders' clocks, a slow write could land
// before the last key that a reader has seen.
func (s Store) SendMessage(ctx context.Context, sender, recipient, text string) error {
	return s.writeToUser(ctx, recipient,
		client.Operation{Collection: inboxCollection, Append: true, Value: []byte(sender + " " + text)})
}

// ReadMessages returns the next messages after the key lastKey. If there are none, it waits up to maxWait for one.
func (s Store) ReadMessages(
	ctx context.Context, user, lastKey string, maxWait time.Duration,
) (messages []Message, _ error) {
	read := client.Read{Account: user, Collection: inboxCollection, ListOptions: client.ListOptions{Cursor: lastKey}}
	for waitEnd := time.Now().Add(maxWait); ; {
		// An atomic read names the revision that it has seen, so the wait misses no message that comes between.
		result := s.client.ReadAtomic(ctx, []client.Read{read})[0]
		for _, stored := range result.Page.Records {
			sender, text, _ := strings.Cut(string(stored.Value), " ")
			messages = append(messages, Message{stored.Key, sender, text})
		}
		remaining := time.Until(waitEnd)
		if result.Err != nil || len(messages) > 0 || remaining <= 0 {
			return messages, result.Err
		}
		if _, err := s.client.WaitForAccount(ctx, user, result.AccountRevision, remaining); err != nil {
			return nil, err
		}
	}
}
