package main

import (
	"context"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/wuhollow/qshard/client"
)

const (
	postCollection = "post"
	// Likes are in the account of the post's author, so that one write stores a like and counts it.
	likeCollection, likeCountCollection = "like", "like-count"
	timelineLength                      = 20
)

// Post is an element of a timeline.
type Post struct{ Author, Key, Text string }

// AddPost returns the post's key. That is a UUIDv7, because a timeline sorts the posts of many accounts by time.
func (s Store) AddPost(ctx context.Context, user, text string) (string, error) {
	key := uuid.Must(uuid.NewV7()).String()
	return key, s.writeToUser(ctx, user,
		client.Operation{Collection: postCollection, Key: key, Value: []byte(text)},
		client.Operation{Collection: countCollection, Key: postCollection, Add: &client.Addition{Delta: 1}})
}

// LikePost counts each user once, in one round trip. An absent post gives client.ErrConditionFailed.
func (s Store) LikePost(ctx context.Context, user, author, postKey string) error {
	err := s.writeToUser(ctx, author,
		client.Operation{Collection: likeCollection, Key: postKey + "/" + user, IfAbsent: true},
		client.Operation{Collection: postCollection, Key: postKey, Check: true, IfExists: true},
		client.Operation{Collection: likeCountCollection, Key: postKey, Add: &client.Addition{Delta: 1}})
	if hasFailedAt(err, 1) {
		return nil
	}
	return err
}

// ReadTimeline returns the newest posts of everyone whom a user follows, in two round trips.
func (s Store) ReadTimeline(ctx context.Context, user string) (posts []Post, _ error) {
	var reads []client.Read
	for follow, err := range s.client.Records(ctx, user, followCollection, client.ListOptions{Limit: 1000}) {
		if err != nil {
			return nil, err
		}
		reads = append(reads, client.Read{
			Account: follow.Key, Collection: postCollection,
			ListOptions: client.ListOptions{Limit: timelineLength, Reverse: true},
		})
	}
	for index, result := range s.client.ReadMany(ctx, reads) {
		read, page, err := reads[index], result.Page, result.Err
		records := page.Records
		// A page can end early, for example while very many records expire.
		for page.Cursor != "" && len(records) < timelineLength {
			read.Cursor = page.Cursor
			page, err = s.client.List(ctx, read.Account, read.Collection, read.ListOptions)
			records = append(records, page.Records...)
		}
		if err != nil {
			return nil, err
		}
		for _, post := range records {
			posts = append(posts, Post{read.Account, post.Key, string(post.Value)})
		}
	}
	slices.SortFunc(posts, func(a, b Post) int { return strings.Compare(b.Key, a.Key) })
	return posts[:min(len(posts), timelineLength)], nil
}
