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
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/status"
)

// maxSwitchoverLag bounds the time for which neither cluster accepts writes.
const maxSwitchoverLag = 10 * time.Second

// CheckStop describes the cluster as a source.
func (v View) CheckStop() status.StopCheck {
	check := status.StopCheck{
		ClusterID:         v.Map.ClusterID,
		UnavailableShards: v.nameUnavailableShards(), IsBucketUnconfirmed: !v.IsBucketReachable || v.hasMapFault(),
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

func (v View) nameUnavailableShards() string {
	var shards []int
	for index, report := range v.Reports.IndexShards(v.Map) {
		if condition, _ := v.classifyShard(&v.Map.Shards[index], report); condition != conditionServing {
			shards = append(shards, index)
		}
	}
	return nameShards(shards)
}

// CheckHandover says why a standby should not begin a handover, whose stop cannot be undone. It returns "" if it may.
// source is nil if the source was not asked, or has failed with sourceErr.
func (v View) CheckHandover(handover record.Handover, source *status.StopCheck, sourceErr error) string {
	if shards := v.nameUnavailableShards(); shards != "" {
		return "the standby does not serve " + shards
	}
	// An owner whose shards all serve has reported since it took the last of them, so its count is of those shards.
	if count := v.countUndescribedShards(); count > 0 {
		return "the standby has no report yet on the copy of " + english.Plural(count, "shard", "")
	}
	for _, report := range v.Reports {
		standby := cmp.Or(report.Standby, new(nodereport.Standby))
		lag := standby.Lag
		if source == nil || source.IsBucketUnconfirmed {
			// The lag then includes the age of unflushed writes, which a forced handover gets at once.
			lag = standby.BacklogAge
		}
		switch {
		case standby.IncompleteCount > 0:
			return "the standby has not finished its initial copy"
		case handover == record.HandoverPromotion:
		case standby.StoppedCount > 0:
			return fmt.Sprintf("shard %d of the standby cannot follow: %s", standby.FailedShard, standby.Failure)
		case lag > maxSwitchoverLag:
			return fmt.Sprintf("the standby is %v behind, and the limit is %v",
				lag.Round(time.Second), maxSwitchoverLag)
		case standby.HorizonLead > maxSwitchoverLag:
			return fmt.Sprintf("the standby would refuse new writes for %v, since it has read the source's tables "+
				"and a client's clock is ahead; repeat the command then", standby.HorizonLead.Round(time.Second))
		}
	}
	if handover == record.HandoverPromotion {
		return cmp.Or(v.CheckOtherPrimary(source, sourceErr), v.checkSourceHasEnded(source))
	}
	return v.checkSourceCanStop(handover, source, sourceErr)
}

// isCredentialRefusal reports whether the source runs, and will refuse a stop as it has refused the check.
func isCredentialRefusal(sourceErr error) bool {
	if sourceErr == nil {
		return false
	}
	code := record.ConvertError(sourceErr).Code
	return code == record.CodeUnauthenticated || code == record.CodePermissionDenied
}

// CheckOtherPrimary says why a promotion would leave two clusters that accept writes, or returns "".
func (v View) CheckOtherPrimary(source *status.StopCheck, sourceErr error) string {
	switch {
	case isCredentialRefusal(sourceErr):
		return fmt.Sprintf("the source runs, and would go on accepting writes: %v; "+
			"correct the standby's credentials, or end the source's nodes", sourceErr)
	case source == nil || source.ClusterID != v.Map.Source.ClusterID:
	case source.StoppedFor != "" && source.StoppedFor != v.Map.ClusterID:
		return "the source has stopped for another standby, cluster " + source.StoppedFor +
			"; use --force only if that will never accept writes"
	}
	return ""
}

func (v View) checkSourceHasEnded(source *status.StopCheck) string {
	if source != nil && source.ClusterID == v.Map.Source.ClusterID && source.StoppedFor == "" &&
		source.UnavailableShards == "" && !source.IsBucketUnconfirmed {
		return "the source is serving, and a promotion would stop it permanently; use 'qshard switchover', or --force"
	}
	return ""
}

func (v View) checkSourceCanStop(handover record.Handover, source *status.StopCheck, sourceErr error) string {
	switch {
	case isCredentialRefusal(sourceErr):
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
	case source.IsBucketUnconfirmed && handover == record.HandoverSwitchover:
		return "the source's bucket does not answer or has lost the map, which must record the stop; see --force"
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
