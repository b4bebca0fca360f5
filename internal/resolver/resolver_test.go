package resolver

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/wuhollow/qshard/internal/testing/mockdns"
)

const address = "node.test.:7"

func connectToAny(_ context.Context, addresses []string, _ bool) ([]string, error) {
	return addresses, nil
}

func connectToCurrent(_ context.Context, addresses []string, isCurrent bool) ([]string, error) {
	if !isCurrent {
		return nil, errors.New("another process answered")
	}
	return addresses, nil
}

func TestEarlierAnswerServesOnlyWithoutCurrentOne(t *testing.T) {
	earlier, current := []string{"127.0.0.1:7"}, []string{"127.0.0.1:7", "127.0.0.2:7"}
	for name, test := range map[string]struct {
		nameServers *net.Resolver
		connect     func(context.Context, []string, bool) ([]string, error)
		expected    []string
	}{
		"failed name servers":           {mockdns.NewFailingResolver(), connectToAny, earlier},
		"slow name servers":             {mockdns.NewResolver(time.Hour, 2), connectToAny, earlier},
		"moved name":                    {mockdns.NewResolver(2*FallbackDelay, 2), connectToCurrent, current},
		"moved name and failed servers": {mockdns.NewFailingResolver(), connectToCurrent, nil},
	} {
		r := &Resolver{NameServers: mockdns.NewResolver(0, 1)}
		if _, err := r.Resolve(t.Context(), address); err != nil {
			t.Fatal(err)
		}
		r.NameServers = test.nameServers
		actual, err := Dial(t.Context(), r, address, "", test.connect)
		if !slices.Equal(actual, test.expected) || (test.expected == nil) != errors.As(err, new(*net.DNSError)) {
			t.Errorf("%s: dialed %v with the error %v, expected %v", name, actual, err, test.expected)
		}
	}
}

func TestRemovedNameIsForgotten(t *testing.T) {
	r := &Resolver{}
	for _, nameServers := range []*net.Resolver{mockdns.NewResolver(0, 1), mockdns.NewResolver(0, 0)} {
		r.NameServers = nameServers
		_, _ = r.Resolve(t.Context(), address)
	}
	r.NameServers = mockdns.NewFailingResolver()
	if actual, err := Dial(t.Context(), r, address, "", connectToAny); err == nil {
		t.Errorf("dialed %v, expected an error", actual)
	}
}
