package replica

import (
	"github.com/wuhollow/qshard/internal/format/status"
)

// stageSamplePeriod keeps the histograms of the stages from costing each request four cache misses. It is prime, so
// that it follows no pattern of the requests.
const stageSamplePeriod = 17

// sampleStages takes each request that has been run, at its reply.
func (r *responder) sampleStages(call *Call) {
	if r.unsampledCount++; r.unsampledCount < stageSamplePeriod {
		return
	}
	r.unsampledCount = 0
	stages := &r.Stats.Stages.Reads
	if call.IsWrite {
		stages = &r.Stats.Stages.Writes
	}
	stages[status.StageAdmission].Observe(call.timing.Queued - call.batchTime)
	stages[status.StageLookup].Observe(call.batchTime)
	stages[status.StageTables].Observe(call.timing.Bucket)
	stages[status.StageReplication].Observe(call.timing.Replicating)
}
