package reader

import "bytes"

// maxSharedReadBytes bounds a disk read that serves several parts. Up to about this size, a request costs a
// solid-state disk and the kernel more than its bytes do.
const maxSharedReadBytes = 64 << 10

// readDisk returns the unverified bytes of p, or nil. The same request takes p.upcoming, if the disk has it.
func (s *Source) readDisk(p *part) ([]byte, error) {
	if last := &s.lastDiskRead; last.info != p.info || !last.Contains(p.Location) {
		shared := extent{p.info, p.Cover(p.upcoming)}
		isWider := p.upcoming.StoredBytes > 0 && shared.StoredBytes > p.StoredBytes
		if !isWider || shared.StoredBytes > maxSharedReadBytes || !s.cache.HasOnDisk(p.info, shared.Location) {
			return s.readDiskExtent(p.extent)
		}
		stored, err := s.readDiskExtent(shared)
		if stored == nil || err != nil {
			return nil, err
		}
		s.lastDiskRead = fetchedExtent{shared, stored}
	}
	// The copy keeps a cached part from pinning its neighbours.
	return bytes.Clone(s.lastDiskRead.Slice(s.lastDiskRead.stored, p.Location)), nil
}

// readDiskExtent returns the unverified bytes of e, or nil. If it waits for the disk, it returns without a
// processor; see countDiskWork.
func (s *Source) readDiskExtent(e extent) ([]byte, error) {
	if !s.cache.HasOnDisk(e.info, e.Location) {
		return nil, nil
	}
	s.releaseProcessor()
	if err := s.pool.diskAccesses.acquire(s.ctx); err != nil {
		return nil, err
	}
	defer s.pool.diskAccesses.release()
	return s.cache.ReadDisk(s.ctx, e.info, e.Location), nil
}

// countDiskWork precedes the decoding of a part from disk. A read that is short enough for the event loop goes on
// without a processor: passing one between goroutines takes longer than decoding a block, and it is idle meanwhile.
func (s *Source) countDiskWork(p *part) error {
	s.diskWorkBytes += p.getWorkBytes()
	if s.hasProcessor || s.diskWorkBytes <= maxLoopBytes {
		return nil
	}
	return s.acquireProcessor()
}
