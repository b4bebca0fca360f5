package core

import (
	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/erasure"
	"github.com/wuhollow/qshard/internal/core/replica"
	"github.com/wuhollow/qshard/internal/format/wire"
)

func (c *Core) sendFrame(to clustermap.Incarnation, frameType wire.FrameType, appendPayload func([]byte) []byte) {
	c.peers.Get(to).Send(frameType, appendPayload)
}

func (c *Core) newPermits() *erasure.Permits {
	return erasure.NewPermits(erasure.PermitsConfig{
		UploadIdleTimeout: c.config.UploadIdleTimeout, GetBucketTimeMs: c.config.GetBucketTimeMs, Send: c.sendFrame,
		HasMapFault: func() bool { return c.guard.GetMapFault() != nil }, GetNow: c.config.Executor.Now,
	})
}

func (c *Core) newErasureChecker() *erasure.Checker {
	return erasure.NewChecker(erasure.Config{
		Self: c.self, Executor: c.config.Executor, Bucket: c.bucket, UnmonitoredStore: c.config.Store,
		Permits: c.permits, Stream: c.stream, Engine: c.engine, Host: c.host, Send: c.sendFrame,
	})
}

// handleErasureQuery lets only the primary answer, since the revision of a deletion names an entry of its log.
func (c *Core) handleErasureQuery(call replica.Call, body []byte) {
	if refusal := c.host.CheckChanges(); refusal != nil {
		call.Client.Commit(wire.AppendErrorReply(call.Client.Buffer(), call.ID, refusal))
		return
	}
	c.erasures.HandleQuery(call.Client, call.ID, body)
}

// updateErasure ends the adoption of a map.
func (c *Core) updateErasure() {
	c.permits.SetMap(c.current.Map, erasure.SelectPutLifetime(c.settings.MaxErasureDelay))
	c.erasures.SetMap(c.current.Map)
	c.engine.SettlingTime = c.permits.GetSettlingTime()
}
