package row

// Interval is the indexes [Start, End) that an iterator has not visited.
type Interval struct{ Start, End int }

// IsEmpty reports whether no index is left.
func (i *Interval) IsEmpty() bool { return i.Start >= i.End }

// TakeNext removes and returns the first index, or the last if isReverse.
func (i *Interval) TakeNext(isReverse bool) int {
	if isReverse {
		i.End--
		return i.End
	}
	i.Start++
	return i.Start - 1
}
