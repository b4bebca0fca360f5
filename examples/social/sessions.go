package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/wuhollow/qshard/client"
)

const (
	// Sessions have accounts of their own, because a rollback of the user's account would restore a revoked one.
	sessionsPrefix    = "sessions:"
	sessionCollection = "session"
)

// parseToken hashes the token, so that exports and the change stream reveal none.
func parseToken(token string) (user, key string) {
	user, _, _ = strings.Cut(token, "/")
	return user, fmt.Sprintf("%x", sha256.Sum256([]byte(token)))
}

// CreateSession returns the token of a session that ends after lifetime, by the cluster's clock.
func (s Store) CreateSession(ctx context.Context, user string, lifetime time.Duration) (string, error) {
	token := user + "/" + rand.Text()
	return token, s.writeSession(ctx, token, client.Operation{ExpiresIn: lifetime})
}

// ExtendSession gives client.ErrConditionFailed for a session that has expired or is revoked.
func (s Store) ExtendSession(ctx context.Context, token string, lifetime time.Duration) error {
	return s.writeSession(ctx, token, client.Operation{ExpiresIn: lifetime, IfExists: true})
}

// RevokeSession ends a session at once.
func (s Store) RevokeSession(ctx context.Context, token string) error {
	return s.writeSession(ctx, token, client.Operation{Delete: true})
}

func (s Store) writeSession(ctx context.Context, token string, operation client.Operation) error {
	user, key := parseToken(token)
	operation.Collection, operation.Key = sessionCollection, key
	_, err := s.client.Write(ctx,
		client.Write{Account: sessionsPrefix + user, Operations: []client.Operation{operation}})
	return err
}

// AuthenticateToken returns the session's user, or client.ErrNotFound.
func (s Store) AuthenticateToken(ctx context.Context, token string) (string, error) {
	user, key := parseToken(token)
	results := s.client.ReadMany(ctx, []client.Read{
		{Account: sessionsPrefix + user, Collection: sessionCollection, Key: key},
		{Account: user, Collection: profileCollection, Key: profileKey},
	})
	if err := cmp.Or(results[0].Err, results[1].Err); err != nil {
		return "", err
	}
	return user, nil
}
