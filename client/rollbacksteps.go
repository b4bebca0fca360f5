package client

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/rollback"
)

// advanceRollback makes one step from an encoded rollback.State, and returns the next, which is empty at the end.
func (r *Rollback) advanceRollback(
	ctx context.Context, account string, state []byte, isFirst bool,
) (_ RollbackResult, next []byte, _ error) {
	if r.isInProcess || r.client.hasEarlierNode() {
		parsed, err := rollback.ParseState(state)
		if err != nil {
			return RollbackResult{}, nil, err
		}
		return rollbackCluster{r.client, r.deadline}.advanceState(ctx, account, parsed)
	}
	// The first step only reads.
	if isFirst || r.options.DryRun {
		return r.sendStep(ctx, account, state, effectNone)
	}
	result, next, err := r.sendStep(ctx, account, state, effectStep)
	return result, next, markAmbiguous(err, "a write of the rollback may have been applied")
}

// sendStep prefers the account's owner. StepTimeout bounds only its retries, since a node applies that to each read.
func (r *Rollback) sendStep(
	ctx context.Context, account string, state []byte, effect callEffect,
) (_ RollbackResult, next []byte, _ error) {
	var reply struct {
		RollbackResult `json:",inline"`
		IsRecreated    bool `json:"recreated"`
	}
	call := embeddedCall{
		HTTPRequest: wire.HTTPRequest{
			Method: http.MethodPost, Target: "/v1/accounts/" + url.PathEscape(account) + "/rollback/step", Body: state,
		},
		attempts: attempts{effect: effect},
		node:     r.client.routes.Load().getOwner(record.HashAccount([]byte(account))),
		retryEnd: time.Now().Add(r.options.StepTimeout),
	}
	rest, err := r.client.callNode(ctx, &call, &reply)
	if errors.Is(err, ErrNotFound) && reply.IsRecreated {
		err = attachCause(record.ConvertError(err), ErrAccountRecreated)
	}
	return reply.RollbackResult, bytes.TrimSpace(rest), err
}
