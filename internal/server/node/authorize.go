package node

import (
	"cmp"
	"encoding/json"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/format/change"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/server/security"
)

// authorizeFrame decides whether the connection's grant permits a request, and logs the destructive ones. A kind of
// request that it does not list is refused to a token with a scope.
func (h *clientHandler) authorizeFrame(frameType wire.FrameType, body []byte) *record.Error {
	grant := h.grant
	if account := viewAccount(frameType, body); record.IsReservedAccount(account) && !h.isGateway {
		return record.ConvertError(record.ValidateAccount(account))
	}
	if grant.Permission == security.PermissionAll {
		return nil
	}
	switch frameType {
	case wire.FrameWrite:
		return h.authorizeWrite(body)
	case wire.FrameQuery:
		return h.authorizeQuery(body)
	case wire.FrameChanges:
		return authorizeChanges(grant, body)
	case wire.FrameHTTP:
		return nil // The route decides.
	case wire.FramePull:
		required := security.PermissionRead | security.PermissionChanges
		if pull.IsStopRequest(body) {
			required |= security.PermissionStop
		}
		return cmp.Or(grant.Permission.Require(required), grant.CheckAllData())
	case wire.FrameAdmin:
		return authorizeAction(grant, body)
	case wire.FrameRoutes, wire.FrameSubscribe, wire.FrameCancel, wire.FramePing:
		return nil
	default:
		return grant.Permission.Require(security.PermissionPeer)
	}
}

// viewAccount returns the account that a write or a query names, and otherwise nil.
func viewAccount(frameType wire.FrameType, body []byte) []byte {
	switch frameType {
	case wire.FrameWrite:
		return record.ViewWrite(body).Account
	case wire.FrameQuery:
		return record.ViewQueryAccount(body)
	}
	return nil
}

func (h *clientHandler) authorizeWrite(body []byte) *record.Error {
	grant, write := h.grant, record.ViewWrite(body)
	if !write.DeleteAccount {
		if failure := grant.Permission.Require(security.PermissionWrite); failure != nil || !grant.IsRestricted() {
			return failure
		}
	} else if failure := grant.Permission.Require(security.PermissionDeleteAccount); failure != nil {
		return failure
	}
	if _, err := record.ParseWrite(body); err != nil {
		return record.ConvertError(err)
	}
	account := string(write.Account)
	if write.DeleteAccount {
		failure := grant.CheckAllCollections(account)
		if failure == nil {
			grant.LogAccountDeletion(h.node.config.Logger, account)
		}
		return failure
	}
	for _, operation := range write.Operations() {
		if failure := grant.CheckCollection(account, string(operation.Collection)); failure != nil {
			return failure
		}
	}
	return grant.CheckAccount(account)
}

func (h *clientHandler) authorizeQuery(body []byte) *record.Error {
	grant := h.grant
	if !grant.IsRestricted() && grant.Permission.Has(security.PermissionRead) {
		return nil
	}
	query, err := record.ParseQuery(body)
	if err != nil {
		return record.ConvertError(err)
	}
	account, required := string(query.Account), security.PermissionRead
	var failure *record.Error
	switch query.Kind {
	case record.QueryRecord, record.QueryRecords:
		failure = grant.CheckCollection(account, string(query.Collection))
	case record.QueryAccount, record.QueryWait:
		failure = grant.CheckAccount(account)
	case record.QueryAtomic:
		reads, _ := query.ListAtomicReads() // ParseQuery has accepted them.
		failure = grant.CheckAccount(account)
		for index := range reads {
			failure = cmp.Or(failure, grant.CheckCollection(account, string(reads[index].Collection)))
		}
	case record.QueryCollections, record.QueryExport, record.QueryRelease, record.QueryChangedKeys,
		record.QueryDifference:
		failure = grant.CheckAllCollections(account)
	case record.QueryErasure:
		required, failure = grant.Permission.SelectForErasure(), grant.CheckAllCollections(account)
	case record.QueryHistoryRange:
		required = security.PermissionMonitor
	default:
		failure = grant.CheckAllData()
	}
	return cmp.Or(grant.Permission.Require(required), failure)
}

// authorizeChanges takes an opening, which returns only positions, for a request for losses.
func authorizeChanges(grant *security.Grant, body []byte) *record.Error {
	if grant.CheckStream(&change.Filter{}) == nil {
		return nil
	}
	request, err := change.ParseRequest(body, clustermap.MaxShardCount)
	switch {
	case err != nil:
		return cmp.Or(grant.Permission.Require(security.PermissionChanges), record.ConvertError(err))
	case request.IsOpening() && request.Filter.IsZero():
		return grant.CheckStream(&change.LossFilter)
	default:
		return grant.CheckStream(&request.Filter)
	}
}

func authorizeAction(grant *security.Grant, body []byte) *record.Error {
	var request status.Request
	required := security.PermissionMonitor
	switch {
	case len(body) > status.MaxRequestBytes || json.Unmarshal(body, &request) != nil:
		required = security.PermissionAdmin
	case request.Action == status.ActionCountFailures &&
		max(request.Failed.RefusedCount, request.Failed.UnknownOutcomeCount) > 0:
		required = security.PermissionWrite
	case request.Action == status.ActionCountFailures:
		required = security.PermissionRead
	case request.Action == status.ActionTop:
		return cmp.Or(grant.Permission.Require(security.PermissionRead), grant.CheckAllData())
	case request.Action == status.ActionCheckStop:
		required = security.PermissionStop
	case request.Action == status.ActionExtendHistoryGap:
		// A rebuild has no admin's token. One that can delete every account can already end their history.
		return cmp.Or(grant.Permission.Require(security.PermissionDeleteAccount), grant.CheckAllData())
	case !request.Action.IsReadOnly():
		required = security.PermissionAdmin
	}
	return grant.Permission.Require(required)
}
