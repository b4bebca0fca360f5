package replica

import (
	"time"

	"github.com/wuhollow/qshard/internal/core/logstream"
	"github.com/wuhollow/qshard/internal/core/peer"
	"github.com/wuhollow/qshard/internal/core/protocol"
	"github.com/wuhollow/qshard/internal/format/clusterversion"
	"github.com/wuhollow/qshard/internal/format/wire"
)

// In a brownout a follower's flush is due before the owner's can end, which would triple the upload. So the owner
// announces what the bucket has received, and followers leave that to its PUT. An announcement only postpones
// a follower's flush: it frees no entry, and no recovery uses it. See journal/brownouts.md.

// announceDeliveries follows the delivery of a segment with the entries of owners.
func (f *flusher) announceDeliveries(owners []flushedOwner) {
	if !f.usesDeliveries() {
		return
	}
	for _, o := range owners {
		if o.isEnded || o.index <= o.durable.Index {
			continue
		}
		message := protocol.Delivery{
			Header: o.getHeader(), Last: o.log.GetPosition(o.index), HasLoss: f.Stream.HasOwnLoss(),
		}
		for _, follower := range o.recipients[:firstWitnessSlot] {
			if follower != nil {
				follower.channel.Send(wire.FrameDelivery, message.AppendTo)
			}
		}
	}
}

func (s *shard) handleDelivery(from *peer.Link, message *protocol.Delivery) {
	if from.Incarnation == s.config.Owner() && s.log.Contains(message.Last) {
		s.delivery = protocol.Delivery{Header: s.getHeader(), Last: message.Last}
	}
}

// canAwaitOwner reports whether the owner has delivered the entries that are due within lookahead, in PUTs that are not
// overdue, or has had no time for that. A follower whose own PUTs are fast does not wait: its flush adds little load.
func (f *flusher) canAwaitOwner(s *shard, lookahead time.Duration) bool {
	index, maxAge := s.submittedIndex, logstream.MaxUnflushedAge
	if s.delivery.Epoch == s.config.Epoch {
		index = max(index, s.delivery.Last.Index)
	}
	if f.Stream.GetPendingAge() > logstream.FlushDeadline-maxAge {
		// Its own flush from maxAge on would miss the deadline too.
		maxAge = logstream.MaxBrownoutAge
	}
	if !f.usesDeliveries() || f.getUnsubmittedAge(s)+lookahead >= maxAge {
		return false
	}
	return index >= s.log.End().Index || f.Executor.Now()-s.log.GetArrival(index+1) <
		max(f.Stream.GetFollowerDelay()-lookahead, logstream.DeliveryDelay)
}

func (f *flusher) usesDeliveries() bool {
	return f.Stream.IsBrownout() && f.current.ClusterVersion >= clusterversion.V5
}
