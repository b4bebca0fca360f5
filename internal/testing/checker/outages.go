package checker

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wuhollow/qshard/internal/testing/checker/sequential"
	"github.com/wuhollow/qshard/internal/testing/verdict"
)

// outageChecker bounds the outages that one kind of client has seen, and reports the longest after each fault.
type outageChecker struct {
	*auditor
	placements placementLog
	source     string
	longest    map[string]describedOutage
	// exemptCount counts the outages beyond the bound that the guarantees permit.
	exemptCount int
	// violationCounts is keyed like longest, and then by the shard's owner.
	violationCounts map[string]map[string]int
}

type describedOutage struct {
	duration    time.Duration
	description string
}

func (a *auditor) newOutageChecker(recording *Recording, source string) *outageChecker {
	return &outageChecker{
		auditor: a, placements: recording.Placements, source: source, longest: map[string]describedOutage{},
		violationCounts: map[string]map[string]int{},
	}
}

// checkOutage takes the account of a sequential client, whose requests tell an unwritable shard from a client
// that was reading or pausing, or nil.
func (j *outageChecker) checkOutage(outage shardInterval, account *sequential.Account) {
	name := j.source
	for _, f := range slices.Backward(j.faults) {
		if f.Start.Before(outage.Start.Add(outage.getDuration() / 2)) {
			name += " after " + f.Name
			break
		}
	}
	unexempt := j.outageExempt.measureLongestPart(outage.Shard, outage.Start, outage.End)
	if unexempt > j.longest[name].duration {
		description := outage.String()
		if account != nil {
			description += "; requests: " + strings.Join(account.ListRequests(outage.Start, outage.End), ", ")
		}
		j.longest[name] = describedOutage{unexempt, description}
	}
	if unexempt > j.maxOutage {
		placement := j.placements.findBefore(outage.Shard, outage.Start.Add(j.maxOutage))
		if j.violationCounts[name] == nil {
			j.violationCounts[name] = map[string]int{}
		}
		j.violationCounts[name][placement.Owner]++
		j.AddViolation(verdict.Timing,
			"failover: an outage of %s lasted %v outside any exemption, the limit is %v: %v: %+v",
			j.source, verdict.RoundDuration(unexempt), j.maxOutage, outage, placement)
	} else if outage.getDuration() > j.maxOutage {
		j.exemptCount++
	}
}

func (j *outageChecker) addMeasurements() {
	for _, name := range slices.Sorted(maps.Keys(j.longest)) {
		j.AddMeasurement("longest outage of "+name, "%v outside exemptions (%.400s)",
			verdict.RoundDuration(j.longest[name].duration), j.longest[name].description)
		if counts := j.violationCounts[name]; counts != nil {
			j.AddMeasurement("outages over the limit, by owner, of "+name, "%v", counts)
		}
	}
	if j.exemptCount > 0 {
		j.AddMeasurement("exempt outages of "+j.source, "%d", j.exemptCount)
	}
}

func (a *auditor) checkBackgroundOutages(recording *Recording) {
	checker := a.newOutageChecker(recording, "the background")
	for _, outage := range recording.Outages {
		checker.checkOutage(outage, nil)
	}
	checker.addMeasurements()
}

// checkSequential requires an audited recording.
func (a *auditor) checkSequential(recording *Recording) {
	checker := a.newOutageChecker(recording, "a sequential client")
	recording.Sequential.Check(a.Reporter, sequential.Policy{
		Routes: recording.Routes, HasChanges: recording.Changes != nil, ErasureDeadline: a.erasureDeadline,
		DescribeLoss: a.losses.describeLoss, IsDamaged: a.isDamaged,
		CheckOutage: func(account *sequential.Account, start, end time.Time) {
			checker.checkOutage(shardInterval{account.Shard, start, end}, account)
		},
	})
	checker.addMeasurements()
}
