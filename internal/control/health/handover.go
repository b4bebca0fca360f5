package health

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/wuhollow/qshard/internal/control/nodereport"
	"github.com/wuhollow/qshard/internal/format/pull"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// maxSwitchoverLag bounds the time for which neither cluster accepts writes.
const maxSwitchoverLag = 10 * time.Second

// CheckStop describes the cluster as a source.
func (v View) CheckStop() status.StopCheck {
	shards, areRecovering := v.listUnavailableShards()
	check := status.StopCheck{
		ClusterID: v.Map.ClusterID, UnavailableShards: nameShards(shards), IsRecovering: areRecovering,
		IsBucketUnconfirmed: !v.IsBucketReachable || v.hasMapFault(),
	}
	if stop := v.describeStop(); stop != nil {
		check.StoppedFor = stop.StandbyClusterID
	}
	return check
}

func (v View) hasMapFault() bool {
	isMapFault := func(failure status.Failure) bool { return failure.Job == status.JobMap && failure.RefusesWrites }
	for _, report := range v.Reports {
		if slices.ContainsFunc(report.Failures, isMapFault) {
			return true
		}
	}
	return false
}

func nameShards(shards []int) string {
	if len(shards) == 0 {
		return ""
	}
	names := make([]string, len(shards))
	for index, shard := range shards {
		names[index] = strconv.Itoa(shard)
	}
	return english.PluralWord(len(shards), "shard", "") + " " + formatNames(names)
}

// listUnavailableShards also reports whether there are some, and all of them are in a recovery that can end by itself.
func (v View) listUnavailableShards() (shards []int, areRecovering bool) {
	hasFailure := false
	for index, report := range v.Reports.IndexShards(v.Map) {
		if condition, _ := v.classifyShard(&v.Map.Shards[index], report); condition != conditionServing {
			shards, hasFailure = append(shards, index), hasFailure || condition != conditionRecovering
		}
	}
	return shards, len(shards) > 0 && !hasFailure
}

// HandoverAttempt is an operator's request to a standby, with one answer of its source.
type HandoverAttempt struct {
	Handover record.Handover
	// IsForced says that a promotion may stop a source that serves.
	IsForced bool
	// Source is nil if the source has failed with SourceFailure.
	Source        *status.StopCheck
	SourceFailure *record.Error
}

// describeStartingNode returns "" unless the source has a node that would start without a stop.
func (a *HandoverAttempt) describeStartingNode() string {
	switch {
	case a.SourceFailure != nil && a.SourceFailure.Code == record.CodeConditionFailed:
		return a.SourceFailure.Message
	case a.Source != nil && a.Source.StoppedFor == "":
		// The nodes that run may not have noticed yet that they cannot store the stop in the bucket.
		return a.Source.StartingNode
	}
	return ""
}

// CheckHandover says why a standby should not begin a handover, whose stop cannot be undone. It returns "" if it may.
func (v View) CheckHandover(attempt HandoverAttempt) string {
	handover, source := attempt.Handover, attempt.Source
	if shards, _ := v.listUnavailableShards(); len(shards) > 0 {
		return "the standby does not serve " + nameShards(shards)
	}
	// An owner whose shards all serve has reported since it took the last of them, so its count is of those shards.
	if count := v.countUndescribedShards(); count > 0 {
		return "the standby has no report yet on the copy of " + english.Plural(count, "shard", "")
	}
	if v.hasStandbyReport(func(standby *nodereport.Standby) bool { return standby.IncompleteCount > 0 }) {
		return "the standby has not finished its initial copy"
	}
	if handover == record.HandoverPromotion {
		return cmp.Or(v.CheckOtherPrimary(attempt), v.checkSourceHasEnded(attempt))
	}
	// A failure of the source comes first, since it also makes the standby lag.
	if refusal := v.checkSourceCanStop(source, attempt.SourceFailure); refusal != "" {
		return refusal
	}
	if refusal := v.checkStandbyKeepsUp(source); refusal != "" {
		return refusal
	}
	if source.IsBucketUnconfirmed && handover == record.HandoverSwitchover {
		return "the source's bucket does not answer or has lost the map, which must record the stop; see --force"
	}
	if handover == record.HandoverSwitchover && source.StoppedFor == "" {
		return v.checkGroupsCanRestart()
	}
	return ""
}

// checkGroupsCanRestart joins the reports, since a group is stored in one shard, and needs the history of all.
func (v View) checkGroupsCanRestart() string {
	var delay time.Duration
	for _, report := range v.Reports {
		if report.Standby != nil {
			delay = max(delay, report.Standby.RestartDelay)
		}
	}
	if delay == 0 || !v.hasStandbyReport(func(standby *nodereport.Standby) bool { return standby.HasEarlierGroup }) {
		return ""
	}
	return fmt.Sprintf("the source's consumer groups could not be restarted, since the standby has no history from "+
		"before its initial copy; keep their consumers running and repeat the command in %v, or use --force",
		delay.Truncate(time.Second)+time.Second)
}

// IsAwaitingEvidence reports whether a shard may only be between two owners or two reports, as after a change of
// either controller. A refusal of attempt then may not hold a moment later.
func (v View) IsAwaitingEvidence(attempt HandoverAttempt) bool {
	if shards, _ := v.listUnavailableShards(); len(shards) > 0 || v.countUndescribedShards() > 0 {
		return true
	}
	if attempt.Handover == record.HandoverPromotion {
		return false
	}
	return attempt.Source != nil && attempt.Source.UnavailableShards != "" ||
		v.hasStandbyReport(func(standby *nodereport.Standby) bool { return standby.UnsyncedCount > 0 })
}

func (v View) hasStandbyReport(matches func(*nodereport.Standby) bool) bool {
	return slices.ContainsFunc(v.Reports, func(report nodereport.Received) bool {
		return report.Standby != nil && matches(report.Standby)
	})
}

func (v View) checkStandbyKeepsUp(source *status.StopCheck) string {
	for _, report := range v.Reports {
		standby := cmp.Or(report.Standby, new(nodereport.Standby))
		lag := standby.Lag
		if source.IsBucketUnconfirmed {
			// The lag then includes the age of unflushed writes, which a forced handover gets at once.
			lag = standby.BacklogAge
		}
		switch {
		case standby.StoppedCount > 0:
			return fmt.Sprintf("shard %d of the standby cannot follow: %s", standby.FailedShard, standby.Failure)
		case standby.UnsyncedCount > 0:
			return "the standby does not know yet the lag of " + english.Plural(standby.UnsyncedCount, "shard", "")
		case lag > maxSwitchoverLag:
			return fmt.Sprintf("the standby is %v behind, and the limit is %v",
				lag.Round(time.Second), maxSwitchoverLag)
		case standby.HorizonLead > maxSwitchoverLag:
			return fmt.Sprintf("the standby would refuse new writes for %v, since it has read the source's tables "+
				"and a client's clock is ahead; repeat the command then", standby.HorizonLead.Round(time.Second))
		}
	}
	return ""
}

// CheckOtherPrimary says why a promotion would leave two clusters that accept writes, or returns "".
func (v View) CheckOtherPrimary(attempt HandoverAttempt) string {
	switch source, failure := attempt.Source, attempt.SourceFailure; {
	case pull.IsCredentialRefusal(failure):
		return fmt.Sprintf("the source runs, and would go on accepting writes: %v; "+
			"correct the standby's credentials, or end the source's nodes", failure)
	case failure != nil && failure.Code == record.CodeInvalidArgument:
		// No stop could be sent, so even force would not end a source that runs.
		return fmt.Sprintf("the source may be serving, but the standby cannot ask it: %v; correct the standby's flags",
			failure)
	case attempt.describeStartingNode() != "":
		return fmt.Sprintf("the source could accept writes later: %s, and cannot take the stop; "+
			"wait until it has started, or end it and its supervisor", attempt.describeStartingNode())
	case attempt.IsForced:
	case failure != nil && failure.Code != record.CodeUnavailable && failure.Code != record.CodeCursorExpired:
		// Only silence, or another cluster at its endpoints, suggests that the source has ended.
		return fmt.Sprintf("the source may be serving, but the standby cannot ask it: %v; "+
			"end the source's nodes, or use --force if they cannot serve again", failure)
	case source == nil || source.ClusterID != v.Map.Source.ClusterID:
	case source.StoppedFor != "" && source.StoppedFor != v.Map.ClusterID:
		return "the source has stopped for another standby, cluster " + source.StoppedFor +
			"; use --force only if that will never accept writes"
	}
	return ""
}

func (v View) checkSourceHasEnded(attempt HandoverAttempt) string {
	source := attempt.Source
	if !attempt.IsForced && source != nil && source.ClusterID == v.Map.Source.ClusterID && source.StoppedFor == "" &&
		(source.UnavailableShards == "" || source.IsRecovering) && !source.IsBucketUnconfirmed {
		return "the source is serving, and a promotion would stop it permanently; use 'qshard switchover', or --force"
	}
	return ""
}

func (v View) checkSourceCanStop(source *status.StopCheck, sourceErr *record.Error) string {
	switch {
	case pull.IsCredentialRefusal(sourceErr):
		return fmt.Sprintf("the source refuses to stop: %v; correct the standby's credentials", sourceErr)
	case source == nil:
		return fmt.Sprintf("the source cannot be asked to stop: %v; if it has ended, use 'qshard promote'", sourceErr)
	case source.ClusterID != v.Map.Source.ClusterID:
		return fmt.Sprintf("the source's endpoints lead to cluster %s, expected %s",
			source.ClusterID, v.Map.Source.ClusterID)
	case source.StoppedFor != "" && source.StoppedFor != v.Map.ClusterID:
		return "the source has stopped for another standby, cluster " + source.StoppedFor
	case source.UnavailableShards != "":
		return "the source does not serve " + source.UnavailableShards + ", and so cannot hand over"
	}
	return ""
}

// DescribeHandover names the shards that the promotion waits for, with the most common causes first.
func (v View) DescribeHandover() string {
	const maxCauseCount = 3
	var causes []string
	shardsByCause := map[string][]int{}
	for index, handover := range v.Reports.IndexHandovers(v.Map) {
		cause := "its owner has not reported"
		if handover.IsReady() {
			continue
		} else if handover != nil {
			cause = handover.Blocker
		}
		if shardsByCause[cause] == nil {
			causes = append(causes, cause)
		}
		shardsByCause[cause] = append(shardsByCause[cause], index)
	}
	slices.SortStableFunc(causes, func(a, b string) int { return len(shardsByCause[b]) - len(shardsByCause[a]) })
	causes = causes[:min(len(causes), maxCauseCount)]
	for index, cause := range causes {
		causes[index] = fmt.Sprintf("%s (%s)", nameShards(shardsByCause[cause]), cause)
	}
	return cmp.Or(strings.Join(causes, "; "), "an update of the cluster map")
}
