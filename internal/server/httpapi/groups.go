package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/groups"
	"github.com/wuhollow/qshard/internal/server/security"
)

// A lease is as long as a dead consumer delays its partition.
const minLeaseDuration, maxLeaseDuration = time.Second, time.Hour

// pollBody is the body of POST /v1/groups/{group}/poll.
type pollBody struct {
	streamBody    `json:",inline"`
	LeaseDuration *string `json:"lease_duration"`
}

// buildGroupRoutes leaves the scope to the handlers, which check it against the group's filter.
func (s *server) buildGroupRoutes() []route {
	prober := groups.NewProber(s.lifetime)
	newRoute := func(method string, handle func(*exchange, *groups.Group) error, suffix ...string) route {
		return route{
			method: method, segments: append([]string{"v1", "groups", "{group}"}, suffix...),
			permission: security.PermissionChanges, isScopeInBody: true, headers: idempotencyKeyHeader,
			handle: func(x *exchange) error {
				id, err := parseIdempotencyKey(x.request.Header)
				if err != nil {
					return err
				}
				group, err := groups.New(client.Gateway{Client: s.Client}, prober, x.group, x.grant.CheckStream)
				if err != nil {
					return err
				}
				group.RequestID, group.ClusterVersion = record.RequestID(id), s.GetClusterVersion()
				return handle(x, group)
			},
		}
	}
	return []route{
		newRoute(http.MethodPost, s.pollGroup, "poll"), newRoute(http.MethodPost, s.commitGroup, "commit"),
		newRoute(http.MethodGet, describeGroup), newRoute(http.MethodDelete, s.deleteGroup),
		newRoute(http.MethodPost, s.restartGroup, "restart"),
	}
}

func parsePoll(text []byte) (options client.ChangeOptions, leaseDuration time.Duration, err error) {
	var body pollBody
	if err = decodeOptionalBody(text, &body); err == nil {
		options, err = body.convert()
	}
	if err != nil || body.LeaseDuration == nil {
		return options, client.DefaultLeaseDuration, err
	}
	leaseDuration, err = time.ParseDuration(*body.LeaseDuration)
	if err != nil || leaseDuration < minLeaseDuration || leaseDuration > maxLeaseDuration {
		err = newInvalidArgumentError("lease_duration is %.64q, expected a duration from 1s to 1h", *body.LeaseDuration)
	}
	return options, leaseDuration, err
}

func (s *server) pollGroup(x *exchange, group *groups.Group) error {
	var options client.ChangeOptions
	var leaseDuration time.Duration
	x.isRead = true
	err := s.consumeBody(x, maxChangesBodyBytes, func(text []byte) (err error) {
		options, leaseDuration, err = parsePoll(text)
		return err
	})
	if err != nil {
		return err
	}
	x.timeout += options.Wait
	ctx, waitEnd := x.startTimeout(), time.Now().Add(options.Wait)
	if x.embedded == nil || x.embedded.isRepeat {
		if err := group.FenceCreation(ctx, options); err != nil {
			return err
		}
	}
	findOffer := func(ctx context.Context, readPage groups.Reader) (groups.Offer, int, error) {
		offer, err := group.FindOffer(ctx, options, waitEnd, readPage)
		return offer, measureChanges(offer.Page.Changes), err
	}
	takeLease := func(offer *groups.Offer) (string, error) { return group.Lease(ctx, offer, leaseDuration) }
	for {
		if isAnswered, err := s.replyWithOffer(ctx, x, findOffer, takeLease); isAnswered || err != nil {
			return err
		}
		// Other polls can come first any number of times, which must not end this one with a timeout.
		if !time.Now().Before(waitEnd) {
			x.replyWithChanges(&client.ChangePage{HasMore: true}, "")
			return nil
		}
	}
}

// replyWithOffer takes the lease only once the page has its memory. It sends nothing if another poll gets that lease.
func (s *server) replyWithOffer(
	ctx context.Context, x *exchange, findOffer func(context.Context, groups.Reader) (groups.Offer, int, error),
	takeLease func(*groups.Offer) (string, error),
) (isAnswered bool, _ error) {
	offer, reservedBytes, err := pollWithinBudget(ctx, s, x, findOffer)
	defer s.releaseResult(reservedBytes)
	if err != nil {
		return false, err
	}
	if len(offer.Page.Changes) == 0 {
		x.replyWithChanges(&offer.Page, "")
		return true, nil
	}
	lease, err := takeLease(&offer)
	if lease != "" {
		x.replyWithChanges(&offer.Page, fmt.Sprintf(`"lease":"%s",`, lease))
	}
	return lease != "", err
}

func (s *server) commitGroup(x *exchange, group *groups.Group) error {
	var body struct {
		Lease string `json:"lease"`
	}
	err := s.consumeBody(x, smallBodyBytes, func(text []byte) error { return decodeBody(text, &body) })
	if err == nil && body.Lease == "" {
		err = record.Errorf(record.CodeInvalidArgument, "lease is absent; a poll without changes needs no commit")
	}
	if err != nil {
		return err
	}
	return x.replyWithJSON(struct{}{}, group.Commit(x.startTimeout(), body.Lease))
}

// describeGroup sends a client.Group, and holds only a chunk of it at a time.
func describeGroup(x *exchange, group *groups.Group) error {
	reply, separator := chunkedReply{exchange: x, contentType: jsonType}, `{"partitions":[`
	filter, err := group.Describe(x.startTimeout, func(partition client.GroupPartition) {
		reply.buffer = reply.drain(fmt.Appendf(reply.buffer, `%s{"cursor":"%s","leased":%t}`,
			separator, partition.Cursor, partition.IsLeased))
		separator = ","
	})
	var members []byte
	if err == nil {
		members, err = json.Marshal(struct {
			AccountPrefix string   `json:"account_prefix,omitzero"`
			Collections   []string `json:"collections,omitempty"`
		}(filter))
	}
	if err != nil {
		if reply.hasChunks {
			abortOnError(err)
		}
		return err
	}
	if reply.buffer = append(reply.buffer, ']'); !filter.IsZero() {
		reply.buffer = append(reply.buffer, ',')
	}
	reply.buffer = append(append(reply.buffer, members[1:]...), '\n')
	reply.finish()
	return nil
}

func (s *server) deleteGroup(x *exchange, group *groups.Group) error {
	return s.withoutBody(func(x *exchange) error {
		return x.replyWithJSON(struct{}{}, group.Delete(x.startTimeout()))
	})(x)
}

func (s *server) restartGroup(x *exchange, group *groups.Group) error {
	return s.withoutBody(func(x *exchange) error {
		return x.replyWithJSON(struct{}{}, group.Restart(x.startTimeout()))
	})(x)
}
