package bench

import (
	"math/rand/v2"
	"time"
)

type requestKind uint8

const (
	kindWrite requestKind = iota
	kindHotWrite
	kindGet
	kindList
)

// rateStep is a period of constant rate that lasts until end, an offset from the run's start.
type rateStep struct {
	end       time.Duration
	writeRate float64
}

// schedule is one generator's share of the arrivals: a single Poisson process whose events are
// split at random into kinds, which makes each kind a Poisson process too.
type schedule struct {
	config *Config
	random *rand.Rand
	share  float64
	steps  []rateStep
	offset time.Duration
}

func newSchedule(config *Config, random *rand.Rand, generatorCount int) schedule {
	end := config.Warmup + config.Duration
	steps := []rateStep{{end, config.Rate}}
	if config.SpikeRate > 0 {
		spikeStart, spikeEnd := config.Warmup+config.SpikeAt, end
		if config.SpikeDuration > 0 {
			spikeEnd = min(end, spikeStart+config.SpikeDuration)
		}
		steps = []rateStep{{spikeStart, config.Rate}, {spikeEnd, config.SpikeRate}, {end, config.Rate}}
	}
	return schedule{config: config, random: random, share: 1 / float64(generatorCount), steps: steps}
}

// drawArrival returns the next request. Offsets rise strictly.
func (s *schedule) drawArrival() (offset time.Duration, kind requestKind, ok bool) {
	for ; len(s.steps) > 0; s.steps = s.steps[1:] {
		step := s.steps[0]
		readRate := step.writeRate * s.config.ReadRatio
		totalRate := step.writeRate + s.config.HotAccountRate + readRate
		gap := max(1, s.random.ExpFloat64()/(totalRate*s.share)*float64(time.Second))
		if gap >= float64(step.end-s.offset) {
			// The process is memoryless, so it can restart at the boundary.
			s.offset = step.end
			continue
		}
		s.offset += time.Duration(gap)
		switch point := s.random.Float64() * totalRate; {
		case point < readRate*s.config.ListRatio:
			return s.offset, kindList, true
		case point < readRate:
			return s.offset, kindGet, true
		case point < readRate+s.config.HotAccountRate:
			return s.offset, kindHotWrite, true
		}
		return s.offset, kindWrite, true
	}
	return 0, 0, false
}
