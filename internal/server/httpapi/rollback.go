package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/rollback"
	"github.com/wuhollow/qshard/internal/server/security"
)

// rollbackStartHeader has the start parameter that resumes a rollback.
const rollbackStartHeader = "Qshard-Rollback-Start"

// partialRollback is an error with what was written before it.
type partialRollback struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	client.RollbackResult
}

// authorizeRollback lets any reader make a dry run.
func (s *server) authorizeRollback(x *exchange, isDryRun bool) error {
	required := security.PermissionRollBack
	if isDryRun {
		required = security.PermissionRead
	}
	if failure := s.authorize(x, required); failure != nil {
		return failure
	}
	return nil
}

// parseRollbackOptions also authorizes the request.
func (s *server) parseRollbackOptions(x *exchange) (options client.RollbackOptions, err error) {
	if options.DryRun, err = x.parseBoolean("dry_run"); err == nil {
		err = s.authorizeRollback(x, options.DryRun)
	}
	if err != nil {
		return options, err
	}
	if options.Start = x.query.Get("start"); options.Start == "" && x.query.Has("start") {
		return options, newInvalidArgumentError("start is empty; leave it out to begin a new rollback")
	}
	options.At, err = x.parseTime("at")
	return options, err
}

// rollBackAccount answers a conflict with 409, so that a caller who checks only the status notices it.
func (s *server) rollBackAccount(x *exchange) error {
	options, err := s.parseRollbackOptions(x)
	if err != nil {
		return err
	}
	options.SaveStart = func(start string) error {
		x.writer.Header().Set(rollbackStartHeader, start)
		return nil
	}
	if !options.DryRun {
		x.grant.LogRollback(s.Logger, x.account)
	}
	ctx, gateway := x.startTimeout(), client.Gateway{Client: s.Client}
	begun, err := gateway.BeginAccountRollback(ctx, x.account, options, time.Now())
	if err != nil {
		return err
	}
	deadline, _ := ctx.Deadline()
	result, err := gateway.ApplyRollback(x.getContext(), begun, x.account, deadline, x.timeout)
	if err != nil && !options.DryRun && result.Restored.Count+result.Deleted.Count > 0 {
		failure := s.classifyError(err)
		partial := partialRollback{Code: failure.Code.String(), Message: failure.Message, RollbackResult: result}
		return x.replyWithStatusAndJSON(errorStatuses[failure.Code], partial)
	}
	if err != nil || result.Conflicts.Count == 0 {
		return x.replyWithJSON(result, err)
	}
	return x.replyWithStatusAndJSON(http.StatusConflict, result)
}

// startRollback replies with the start and the first state of a rollback whose steps the client asks for.
func (s *server) startRollback(x *exchange) error {
	options, err := s.parseRollbackOptions(x)
	if err != nil {
		return err
	}
	var elapsed time.Duration
	for name, duration := range map[string]*time.Duration{"elapsed": &elapsed, "step_timeout": &options.StepTimeout} {
		if x.query.Has(name) {
			if *duration, err = record.ParseDuration(name, x.query.Get(name)); err != nil {
				return err
			}
		}
	}
	var reply struct {
		Start string `json:"start"`
	}
	options.SaveStart = func(start string) error {
		reply.Start = start
		return nil
	}
	gateway := client.Gateway{Client: s.Client}
	begun, err := gateway.BeginAccountRollback(x.startTimeout(), x.account, options, x.startTime.Add(-elapsed))
	if err != nil {
		return err
	}
	state, err := gateway.EncodeFirstState(begun, x.account)
	if err != nil {
		return err
	}
	body, err := encodeRollbackStep(reply, state)
	if err == nil {
		x.reply(http.StatusOK, jsonLinesType, body)
	}
	return err
}

func encodeRollbackStep(result any, state []byte) ([]byte, error) {
	line, err := json.Marshal(result)
	return append(append(line, '\n'), state...), err
}

func (s *server) advanceRollback(x *exchange) error {
	if err := s.authorizeRollback(x, true); err != nil {
		return err
	}
	// A step may be repeated, so it ends with its caller.
	x.isRead = true
	return s.consumeBody(x, wire.MaxPayloadBytes, func(encoded []byte) error {
		state, err := rollback.ParseState(encoded)
		if err == nil {
			err = s.authorizeRollback(x, state.DryRun)
		}
		if err != nil {
			return err
		}
		if state.Plan != nil {
			x.grant.LogRollback(s.Logger, x.account)
		}
		// The state has the timeout of each read and write. x.timeout bounds only the wait for memory.
		advance := func(context.Context) ([]byte, int, error) {
			ctx, cancel := s.endAtShutdown(x.getContext())
			defer cancel()
			result, next, err := client.Gateway{Client: s.Client}.AdvanceRollback(ctx, x.account, new(*state))
			if err != nil {
				return nil, 0, err
			}
			body, err := encodeRollbackStep(result, next)
			return body, min(len(body), record.MaxPageBytes), err
		}
		body, reservedBytes, err := readWithinBudget(x.startTimeout(), s, x, reserveAfter(advance))
		defer s.releaseResult(reservedBytes)
		if errors.Is(err, rollback.ErrAccountRecreated) {
			failure := s.classifyError(err)
			return x.replyWithStatusAndJSON(http.StatusNotFound,
				map[string]any{"code": failure.Code.String(), "message": failure.Message, "recreated": true})
		}
		if err == nil {
			x.reply(http.StatusOK, jsonLinesType, body)
		}
		return err
	})
}
