package client

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// DefaultLeaseDuration is the default of GroupOptions.LeaseDuration.
const DefaultLeaseDuration = 30 * time.Second

// GroupOptions configures a poll of a consumer group. The first poll creates the group.
type GroupOptions struct {
	// Since is the commit time at which a new group starts. Zero is now. An existing group ignores it.
	Since time.Time
	// PartitionCount is the most consumers that work at once: by default 16, and at most 256 or the number of shards.
	// Collections and AccountPrefix are as in ChangeOptions. The group keeps all three, and each must later be absent
	// or the same.
	PartitionCount int
	Collections    []string
	AccountPrefix  string
	// Limit and Wait are as in ChangeOptions.
	Limit int
	Wait  time.Duration
	// LeaseDuration is how long the caller has to commit before another poll may get the page: from 1 s to 1 h.
	LeaseDuration time.Duration
}

// GroupPage is the next changes of one partition. No other poll gets changes of its accounts during its lease.
type GroupPage struct {
	Changes []Change
	// Lease is for CommitGroup. It is empty if Changes is.
	Lease string
	// HasMore and StalledShardCount are as in ChangePage, for the page's partition. Without Changes they cover all
	// partitions that are not leased.
	HasMore           bool
	StalledShardCount int
}

// Group describes a consumer group.
type Group struct {
	AccountPrefix string           `json:"account_prefix,omitzero"`
	Collections   []string         `json:"collections,omitempty"`
	Partitions    []GroupPartition `json:"partitions"`
}

// GroupPartition is the state of one partition of a Group.
type GroupPartition struct {
	// Cursor follows the committed changes, and works with ReadChanges.
	Cursor   string `json:"cursor"`
	IsLeased bool   `json:"leased"`
}

// pollRequest is GroupOptions as the body of a poll.
type pollRequest struct {
	Since          time.Time `json:"since,omitzero"`
	PartitionCount int       `json:"partition_count,omitzero"`
	Collections    []string  `json:"collections,omitempty"`
	AccountPrefix  string    `json:"account_prefix,omitzero"`
	Limit          int       `json:"limit,omitzero"`
	Wait           string    `json:"wait"`
	LeaseDuration  string    `json:"lease_duration,omitzero"`
}

// PollGroup leases the next changes that no consumer of the group has committed. Consumers may come and go: each change
// goes to one of them at least once, in its account's order. After a lease has ended uncommitted, its changes come
// again.
func (c *Client) PollGroup(ctx context.Context, group string, options GroupOptions) (GroupPage, error) {
	request := pollRequest{
		Since: options.Since, PartitionCount: options.PartitionCount, Collections: options.Collections,
		AccountPrefix: options.AccountPrefix, Limit: options.Limit, Wait: options.Wait.String(),
	}
	if options.LeaseDuration != 0 {
		request.LeaseDuration = options.LeaseDuration.String()
	}
	var reply struct {
		Changes           []jsonChange `json:"changes"`
		Lease             string       `json:"lease"`
		HasMore           bool         `json:"has_more"`
		StalledShardCount int          `json:"stalled_shard_count"`
	}
	if err := c.callGroup(ctx, effectPoll, http.MethodPost, group, "/poll", request, &reply); err != nil {
		return GroupPage{}, err
	}
	page := GroupPage{make([]Change, len(reply.Changes)), reply.Lease, reply.HasMore, reply.StalledShardCount}
	for index := range reply.Changes {
		page.Changes[index] = reply.Changes[index].convert(c.routes.Load())
	}
	return page, nil
}

// CommitGroup counts the page of lease as consumed. It gives ErrConditionFailed if the lease has ended and another poll
// has taken the page. After ErrOutcomeUnknown it may be repeated, and a repeat of an applied commit succeeds until the
// partition's next commit. It does nothing for an empty lease.
func (c *Client) CommitGroup(ctx context.Context, group, lease string) error {
	if lease == "" {
		return nil
	}
	body := map[string]string{"lease": lease}
	err := c.callGroup(ctx, effectChange, http.MethodPost, group, "/commit", body, new(struct{}))
	return markAmbiguous(err, "the commit may have been applied")
}

// GetGroup gives ErrNotFound before a group's first poll.
func (c *Client) GetGroup(ctx context.Context, group string) (described Group, err error) {
	err = c.callGroup(ctx, effectNone, http.MethodGet, group, "", struct{}{}, &described)
	return described, err
}

// DeleteGroup forgets a group's position, so that its next poll creates it anew. It succeeds if the group is absent.
func (c *Client) DeleteGroup(ctx context.Context, group string) error {
	err := c.callGroup(ctx, effectChange, http.MethodDelete, group, "", struct{}{}, new(struct{}))
	return markAmbiguous(err, "the deletion may have been applied")
}

// RestartGroup continues a group that gives ErrCursorExpired after a switchover or a restore, with its filters and
// without skipping a change. It does nothing to any other group, so every consumer may call it. It gives
// ErrCursorExpired if the cluster's history is too short, and ErrNotFound if the group is absent or the node is of a
// release without this call.
func (c *Client) RestartGroup(ctx context.Context, group string) error {
	err := c.callGroup(ctx, effectChange, http.MethodPost, group, "/restart", struct{}{}, new(struct{}))
	return markAmbiguous(err, "the restart may have been applied")
}

func (c *Client) callGroup(
	ctx context.Context, effect callEffect, method, group, suffix string, body, result any,
) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return record.Errorf(record.CodeInvalidArgument, "the options are invalid: %v", err)
	}
	request := wire.HTTPRequest{Method: method, Target: "/v1/groups/" + url.PathEscape(group) + suffix, Body: encoded}
	_, err = c.callNode(ctx, &embeddedCall{HTTPRequest: request, attempts: attempts{effect: effect}}, result)
	return err
}

// jsonChange is a Change in a reply of the HTTP API.
type jsonChange struct {
	Kind       ChangeKind `json:"kind"`
	Shard      int        `json:"shard"`
	Account    string     `json:"account"`
	Revision   Revision   `json:"revision"`
	Time       time.Time  `json:"time"`
	Operations []struct {
		Op          string    `json:"op"`
		Collection  string    `json:"collection"`
		Key         string    `json:"key"`
		Value       string    `json:"value"`
		ValueBase64 []byte    `json:"value_base64"`
		ExpiresAt   time.Time `json:"expires_at"`
	} `json:"operations"`
}

func (j *jsonChange) convert(table *routeTable) Change {
	converted := Change{Kind: j.Kind, Shard: j.Shard, Account: j.Account, Revision: j.Revision, Time: j.Time}
	if j.Kind != ChangeLoss && len(table.owners) > 0 {
		converted.Shard = int(table.selectShard(record.HashAccount([]byte(j.Account))))
	}
	for _, encoded := range j.Operations {
		operation := Operation{
			Collection: encoded.Collection, Key: encoded.Key, Value: encoded.ValueBase64,
			Delete:    encoded.Op == "delete",
			ExpiresAt: encoded.ExpiresAt,
		}
		if operation.Value == nil && !operation.Delete {
			operation.Value = []byte(encoded.Value)
		}
		converted.Operations = append(converted.Operations, operation)
	}
	return converted
}
