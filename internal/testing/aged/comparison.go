package aged

// Latencies has the measurements by which two phases are compared, in milliseconds.
type Latencies struct{ ReadP99, WriteP99, LongestRead, LongestWrite, RecentReadP99 float64 }

// GetLatencies covers all calls of the phase.
func (p *PhaseResult) GetLatencies() Latencies {
	getLongest := func(group string) float64 { return p.recorder.total.getGroup(group).getPercentileMs(100) }
	return Latencies{
		p.getP99Ms(groupReads), p.getP99Ms(groupWrites), getLongest(groupReads), getLongest(groupWrites),
		p.getP99Ms(groupRecent),
	}
}

// GetLastLatencies returns those of the last RunPhase.
func (l *Load) GetLastLatencies() Latencies { return l.lastLatencies }
