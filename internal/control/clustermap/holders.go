package clustermap

import "slices"

// ListHolders returns the processes whose memory may have entries of the shard that they still have to store: the
// replicas, witnesses and learners of the epochs that are not superseded. It can have duplicates.
func (s *Shard) ListHolders() (holders []Incarnation) {
	for _, config := range s.ListUnsuperseded() {
		holders = append(append(append(holders, config.Replicas[:]...), config.Witnesses[:]...), config.Learners[:]...)
	}
	return slices.DeleteFunc(holders, func(process Incarnation) bool { return process == 0 })
}
