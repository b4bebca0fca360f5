package client

import (
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
)

// WaitForAccount is GetAccountRevision, and first waits for up to maxWait until the account has a later revision than
// after. If it has none by then, the result is its present revision. An empty after waits for the account to exist, and
// with any other, an absent account gives ErrNotFound at once. The wait goes on through failovers.
func (c *Client) WaitForAccount(
	ctx context.Context, account string, after Revision, maxWait time.Duration,
) (Revision, error) {
	known, err := parseCondition(after)
	if err != nil {
		return "", err
	}
	waitEnd := time.Now().Add(maxWait)
	waitContext, cancel := context.WithDeadline(ctx, waitEnd)
	defer cancel()
	for time.Now().Before(waitEnd) {
		switch page, err := c.sendWait(waitContext, account, known); {
		case err == nil:
			if page.Revision.IsAfter(known.Position) || page.Timelines.IsForeign(known.Position.Epoch, known.Timeline) {
				return formatRevision(page.Timelines, page.Revision), nil
			}
		case errors.Is(err, ErrNotFound) && known.Position.IsZero():
		case !errors.Is(err, context.DeadlineExceeded) || time.Now().Before(waitEnd):
			return "", err
		}
	}
	return c.GetAccountRevision(ctx, account)
}

// sendWait may return before the account has changed, since an owner holds a call for only a minute.
func (c *Client) sendWait(ctx context.Context, account string, after record.Revision) (record.Page, error) {
	k, err := newQueryCall(&record.Query{
		Kind: record.QueryWait, Account: []byte(account), IfNotRevision: after.Position,
		Snapshot: uint64(after.Timeline),
	}, noDeadline)
	if err != nil {
		return record.Page{}, err
	}
	k.IsLongPoll, k.isStep = true, true
	reply, err := c.fetchReply(ctx, k, nil)
	return decodeRows(nil, reply, err)
}
