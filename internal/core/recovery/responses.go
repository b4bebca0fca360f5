package recovery

import (
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/core/quorum"
	"github.com/wuhollow/qshard/internal/format/record"
	"github.com/wuhollow/qshard/internal/format/wire"
	"github.com/wuhollow/qshard/internal/storage/integrity"
)

type answer struct {
	*protocol.LogAnswer
	process clustermap.Incarnation
	// link is nil unless the answer came from a peer, from which entries can then be fetched.
	link *peer.Link
	// fragments are the witness fragments of an answer that came through the bucket.
	fragments []record.Fragment
	// lacking is the last entry that the process has failed to supply.
	lacking record.Position
}

// deadStream is the stream of a dead process.
type deadStream struct {
	process clustermap.Incarnation
	// status is Dead until the stream has been sealed and end has been read.
	status       quorum.Status
	end, durable record.Position
	// absentBoundKey is Contents.AbsentBoundKey of a sealed stream.
	absentBoundKey string
	layout         *logstream.Layout
	// previewedEndKey, unless empty, names the slot that the seal must take for the other fields to hold.
	previewedEndKey string
}

// responses are what the participants of earlier epochs, and the streams of the dead ones, have shown.
type responses struct {
	answers     []answer
	deadStreams []deadStream
	durable     record.Position
	checkpoint  record.Checkpoint
	// floor is what the streams have dropped, and so what the manifest must cover.
	floor record.Floor
	// absentBounds has only sealed streams, since any other can be written before the manifest is read.
	absentBounds integrity.AbsentBounds
	// storedAnswerReads names the processes whose stored answers, if any, were read.
	storedAnswerReads []storedAnswerRead
	cleanStops        cleanStops
	// endKeys has Contents.EndKey of each stream that was read.
	endKeys map[clustermap.Incarnation]string
	// layouts has Contents.Layout of each stream that was previewed, or whose entries were requested.
	layouts map[clustermap.Incarnation]*logstream.Layout

	// waitingFor names the processes that are down and without which the responses cannot suffice.
	// awaitedAnswers names those that are up and should answer soon.
	waitingFor, awaitedAnswers []clustermap.Incarnation
}

func (r *responses) findAnswer(process clustermap.Incarnation) *answer {
	if index := slices.IndexFunc(r.answers, func(other answer) bool { return other.process == process }); index >= 0 {
		return &r.answers[index]
	}
	return nil
}

func (r *responses) findDeadStream(process clustermap.Incarnation) *deadStream {
	index := slices.IndexFunc(r.deadStreams, func(other deadStream) bool { return other.process == process })
	if index >= 0 {
		return &r.deadStreams[index]
	}
	return nil
}

func (r *responses) addAnswer(next answer) {
	if previous := r.findAnswer(next.process); previous != nil {
		*previous = next
	} else {
		r.answers = append(r.answers, next)
	}
	r.durable = record.MaxPosition(r.durable, next.Durable)
	r.checkpoint = record.MaxCheckpoint(r.checkpoint, next.Checkpoint)
	for _, fragment := range next.WitnessFragments {
		r.durable = record.MaxPosition(r.durable, fragment.Durable)
	}
}

// hasAnswered reports whether process has answered for epoch, which it must have left by then.
func (r *responses) hasAnswered(process clustermap.Incarnation, epoch record.Epoch) bool {
	found := r.findAnswer(process)
	return found != nil && found.Epoch > epoch
}

// findHighest returns the end of the log, if the responses so far suffice.
func (r *Recovery) findHighest() record.Position {
	heldPositions := quorum.HeldPositions{Durable: r.durable, LogEnds: slices.Clone(r.cleanStops.ownerEnds)}
	heldPositions.AddDurable(r.checkpoint.Position)
	for _, stream := range r.deadStreams {
		heldPositions.LogEnds = append(heldPositions.LogEnds, stream.end)
	}
	for _, source := range r.answers {
		heldPositions.AddAnswer(source.LogAnswer)
	}
	return quorum.ChooseEnd(heldPositions, r.manager.current, r.header.Shard, r.getStatus)
}

// getStatus implements quorum.StatusFunc.
func (r *Recovery) getStatus(process clustermap.Incarnation, epoch record.Epoch) quorum.Status {
	switch stream := r.findDeadStream(process); {
	case r.hasAnswered(process, epoch):
		return quorum.Answered
	case slices.Contains(r.cleanStops.read, stoppedReplica{process, epoch}):
		return quorum.Stopped
	case stream != nil:
		return stream.status
	case r.manager.current.GetState(process) == clustermap.Dead:
		return quorum.Dead
	}
	return quorum.Silent
}

// getExpectedStatus is getStatus once the processes that are up have answered, and the dead are sealed.
func (r *Recovery) getExpectedStatus(process clustermap.Incarnation, epoch record.Epoch) quorum.Status {
	return max(r.getStatus(process, epoch), quorum.ExpectStatus(r.manager.current.GetState(process)))
}

// listEarlierConfigs returns the configurations that may have committed entries which are not durable.
func listEarlierConfigs(shard *clustermap.Shard) []clustermap.Config {
	configs := shard.ListUnsuperseded()
	return configs[:max(len(configs), 1)-1]
}

func (r *Recovery) listQueriedConfigs() []clustermap.Config {
	return r.trimUnstarted(r.getShard().ListUnsuperseded())
}

// trimUnstarted omits the configurations from firstEpoch on, which have no entries.
func (r *Recovery) trimUnstarted(configs []clustermap.Config) []clustermap.Config {
	for len(configs) > 0 && configs[len(configs)-1].Epoch >= r.firstEpoch {
		configs = configs[:len(configs)-1]
	}
	return configs
}

// sendQueries asks the participants that have not answered, or only the one at the end of link.
func (r *Recovery) sendQueries(link *peer.Link) {
	if r.phase > phaseAssembling {
		return
	}
	asked := []clustermap.Incarnation{0, r.manager.config.Self}
	for _, config := range r.listQueriedConfigs() {
		for _, process := range config.Participants() {
			if (link == nil || link.Incarnation == process) &&
				!r.hasPeerAnswer(process) && !slices.Contains(asked, process) {
				asked = append(asked, process)
				r.manager.config.Peers.Get(process).Send(wire.FrameLogQuery, r.header.AppendTo)
			}
		}
	}
}

func (r *responses) hasPeerAnswer(process clustermap.Incarnation) bool {
	found := r.findAnswer(process)
	return found != nil && found.link != nil
}

// HandleAnswer processes a FrameLogAnswer of the recovery's epoch.
func (r *Recovery) HandleAnswer(from *peer.Link, message *protocol.LogAnswer) {
	if r.phase <= phaseAssembling && !r.hasPeerAnswer(from.Incarnation) {
		durable := r.durable
		r.addAnswer(answer{LogAnswer: message, process: from.Incarnation, link: from})
		if a := r.assembly; a != nil && len(a.streams) > 0 && r.durable != durable {
			a.hasEarlierLayout = true
		}
		r.Advance()
	}
}

// chooseEnd fixes the end of the log, and reports true, once the responses are sufficient.
func (r *Recovery) chooseEnd() bool {
	earlier := r.listQueriedConfigs()
	highest := r.findHighest()
	r.waitingFor, r.awaitedAnswers = nil, nil
	coverage, blocking := quorum.AssessEarlier(earlier, highest.Epoch, r.getStatus)
	awaitsWitness := coverage != quorum.Complete && r.awaitsWitnesses(earlier, coverage == quorum.Lossy)
	if blocking != nil {
		r.fallBackToStreams(blocking)
		return false
	}
	if r.awaitsStreamsBeyondReport(highest) {
		return false
	}
	// The manifest is read meanwhile, so that the witnesses add no round trip.
	if !r.isManifestCurrent() || awaitsWitness {
		return false
	}
	r.end = highest
	r.mayLose = coverage == quorum.Lossy
	return r.checkEnd()
}

// awaitsStreamsBeyondReport seals and reads the dead replicas' streams if end gives up a witness's entries for a loss
// report. The report may come from a preview, and those entries may have become durable since.
func (r *Recovery) awaitsStreamsBeyondReport(end record.Position) bool {
	isReported := slices.ContainsFunc(r.getShard().ListUnsuperseded(), func(config clustermap.Config) bool {
		report := r.manager.current.FindLossReport(r.header.Shard, config.Epoch)
		return report != nil && report.LastPosition == end
	})
	passesEnd := func(fragment protocol.WitnessFragment) bool { return fragment.End.IsAfter(end) }
	if !isReported || !slices.ContainsFunc(r.answers, func(source answer) bool {
		return slices.ContainsFunc(source.WitnessFragments, passesEnd)
	}) {
		return false
	}
	r.sealDeadStreams()
	return slices.ContainsFunc(r.deadStreams, func(stream deadStream) bool { return stream.status == quorum.Dead })
}

// fallBackToStreams turns to the bucket for the participants of config that do not answer.
func (r *Recovery) fallBackToStreams(config *clustermap.Config) {
	current := r.manager.current
	for _, follower := range config.Followers() {
		if quorum.AssessPair(config, follower, r.getStatus) == quorum.Insufficient &&
			current.GetState(config.Owner()) == clustermap.Dead && current.GetState(follower) == clustermap.Dead {
			r.sealDeadStreams()
		}
	}
	age := r.getNow() - r.StartedAt
	var silent []clustermap.Incarnation
	for _, process := range config.Participants() {
		switch {
		case process == 0 || r.getStatus(process, config.Epoch) != quorum.Silent:
		case current.GetState(process) == clustermap.Up:
			r.awaitedAnswers = append(r.awaitedAnswers, process)
		case age >= protocol.ResendInterval:
			silent = append(silent, process)
			r.manager.maybeReadAnswers(process, age)
		}
	}
	if quorum.Assess(config, r.getExpectedStatus) == quorum.Insufficient && !r.fallBackToCleanStops(config) {
		// Without a follower's log, no answer of a witness replaces that of a silent replica.
		r.waitingFor = silent
		if slices.ContainsFunc(silent, config.HasReplica) && !quorum.HasFollowerLog(config, r.getExpectedStatus) {
			r.waitingFor = slices.DeleteFunc(silent, func(process clustermap.Incarnation) bool {
				return !config.HasReplica(process)
			})
		}
	}
}

// sealDeadStreams seals the streams of all dead replicas of the kept configurations, and reads their ends.
// That takes several round trips, so one configuration after another could exceed the failover deadline.
func (r *Recovery) sealDeadStreams() {
	for _, config := range r.getShard().Configs {
		for _, process := range config.Replicas {
			if process == 0 || r.manager.current.GetState(process) != clustermap.Dead ||
				r.findDeadStream(process) != nil {
				continue
			}
			r.manager.maybeListConcurrentlyWithSurvivor(&config, process)
			r.maybeCheckEmptiness(process)
			r.deadStreams = append(r.deadStreams, deadStream{process: process, status: quorum.Dead})
			r.requestSeal(process)
		}
	}
}

func (r *Recovery) addDeadStream(process clustermap.Incarnation, contents logstream.Contents) {
	stream := r.findDeadStream(process)
	if contents.IsSealed {
		stream.layout, stream.absentBoundKey = contents.Layout, contents.AbsentBoundKey
		r.addAbsentBound(stream)
	}
	switch {
	case contents.IsClean:
		stream.status = quorum.SealedCleanly
	case contents.IsSealed:
		stream.status = quorum.Sealed
	}
	if log := contents.Logs[r.header.Shard]; log != nil {
		stream.end, stream.durable, r.durable = log.End, log.Durable, record.MaxPosition(r.durable, log.Durable)
	}
}

func (r *Recovery) addAbsentBound(stream *deadStream) {
	if stream.absentBoundKey != "" {
		r.absentBounds.AddStream(r.getShard(), stream.process, stream.absentBoundKey)
	}
}
