package reader

import "github.com/wuhollow/qshard/internal/bucket"

// smallReadsDivisor of Limits.MemoryBytes is what a class may always hold besides its largest read.
const smallReadsDivisor = 4

// readClass is the reads that have used the bucket, or those that have not.
type readClass struct {
	sizeBytes int64
	// largest is nil or a read of the class. It may have shrunk, which only makes tryReserve stricter.
	largest *readUsage
}

func (p *Pool) getClass(isCold bool) *readClass {
	if isCold {
		return &p.coldClass
	}
	return &p.localClass
}

// readUsage is what one read has of a Pool. The Sources of RunParallel share it, so they never refuse each other.
type readUsage struct {
	sizeBytes int64
	// isCold says that sizeBytes is part of Pool.coldClass, and isCharged that beginColdRead has admitted the read.
	isCold, isCharged bool
}

// reserve adds sizeBytes to one of the Source's counters, unless the pool is full.
func (s *Source) reserve(counter *int64, sizeBytes int64) error {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if !s.tryReserve(counter, sizeBytes, s.pool.limits.MemoryBytes, s.usage.isCold) {
		return errMemoryLimit
	}
	return nil
}

// reserveFetched is reserve for the results of GETs.
func (s *Source) reserveFetched(sizeBytes int64) error {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if !s.tryReserve(&s.fetchedBytes, sizeBytes, s.pool.getColdLimit(), true) {
		return errColdLimit
	}
	return nil
}

// tryReserve requires the pool's mutex. The pool may pass limitBytes while the reads of a class, without its
// largest, hold little. So no read is too large to run, a large read and small ones do not refuse each other, and
// those that wait for the bucket exclude no local one.
func (s *Source) tryReserve(counter *int64, sizeBytes, limitBytes int64, isCold bool) bool {
	p, usage, class := s.pool, s.usage, s.pool.getClass(isCold)
	classBytes, largestBytes, largest := class.sizeBytes+sizeBytes, usage.sizeBytes+sizeBytes, usage
	if isCold != usage.isCold {
		classBytes += usage.sizeBytes
	}
	if class.largest != nil && class.largest.sizeBytes > largestBytes {
		largestBytes, largest = class.largest.sizeBytes, class.largest
	}
	if p.usedBytes.Load()+sizeBytes > limitBytes && classBytes-largestBytes > p.limits.MemoryBytes/smallReadsDivisor {
		return false
	}
	if isCold != usage.isCold {
		usage.isCold = true
		class.sizeBytes += usage.sizeBytes
		p.localClass.sizeBytes -= usage.sizeBytes
		if p.localClass.largest == usage {
			p.localClass.largest = nil
		}
	}
	class.largest = largest
	s.addUsage(counter, sizeBytes)
	return true
}

func (s *Source) addUsage(counter *int64, sizeBytes int64) {
	*counter += sizeBytes
	s.usage.sizeBytes += sizeBytes
	s.pool.getClass(s.usage.isCold).sizeBytes += sizeBytes
	s.pool.usedBytes.Add(sizeBytes)
}

func (s *Source) release(counter *int64) {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	s.addUsage(counter, -*counter)
}

// chargeColdRead precedes each wait for the bucket.
func (s *Source) chargeColdRead() error {
	usage := s.usage
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	switch requester := bucket.GetRequester(s.ctx); {
	case s.cold.sizeBytes > 0:
	case usage.isCharged:
		s.cold = s.pool.addColdCharge(requester, s.fetchedBytes, true)
	case usage.isCold || s.tryReserve(&s.fetchedBytes, 0, s.pool.limits.MemoryBytes, true):
		s.cold = s.pool.beginColdRead(requester, s.fetchedBytes)
	}
	if s.cold.sizeBytes == 0 {
		return errColdLimit
	}
	usage.isCharged = true
	return nil
}
