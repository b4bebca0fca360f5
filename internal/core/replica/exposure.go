package replica

// maybeCheckpointExposedLog checkpoints a log that only the owner holds in full, since the owner's death would
// cost a download of streams.
func (o *owner) maybeCheckpointExposedLog() {
	var gapIndex uint64
	for _, r := range o.recipients[:firstWitnessSlot] {
		switch {
		case !r.isReachable():
		case !r.hasAccepted || !r.hasGap():
			return
		case gapIndex == 0 || r.baseIndex < gapIndex:
			gapIndex = r.baseIndex
		}
	}
	o.store.RequestCheckpoint(gapIndex)
}
