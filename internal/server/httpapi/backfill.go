package httpapi

import (
	"strconv"

	"github.com/wuhollow/qshard/client"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/server/security"
)

// backfillBody is the body of POST /v1/accounts/{account}/backfill.
type backfillBody struct {
	Operations    operationList `json:"operations"`
	DeleteAccount bool          `json:"delete_account"`
}

// backfillReply is a client.BackfillResult.
type backfillReply struct {
	KeptIndexes   []int `json:"kept_indexes"`
	IsAccountKept bool  `json:"account_kept"`
}

// backfillAccount needs a scope with the whole account, because it reads all changed keys between those of the write.
func (s *server) backfillAccount(x *exchange) error {
	since, err := x.parseTime("since")
	if err != nil {
		return err
	}
	id, err := parseIdempotencyKey(x.request.Header)
	if err != nil {
		return err
	}
	x.mayNeedBucket = func([]byte) bool { return true }
	return s.consumeBody(x, min(s.bodyBudget.size, maxBatchBodyBytes), func(text []byte) error {
		var body backfillBody
		if err := decodeBody(text, &body); err != nil {
			return err
		}
		if body.DeleteAccount {
			if failure := s.authorize(x, backfillPermission|security.PermissionDeleteAccount); failure != nil {
				return failure
			}
			x.grant.LogAccountDeletion(s.Logger, x.account)
		}
		write := client.Write{Account: x.account, Operations: body.Operations, DeleteAccount: body.DeleteAccount}
		// Another request under the same key must not pass for a repeat.
		requestID := record.RequestID(id).Derive("backfill", strconv.FormatInt(since.UnixMicro(), 10), string(text))
		result, err := client.Gateway{Client: s.Client}.Backfill(x.startTimeout(), write, since, requestID)
		return x.replyWithJSON(backfillReply{result.KeptIndexes, result.IsAccountKept}, err)
	})
}

const backfillPermission = security.PermissionRead | security.PermissionWrite
