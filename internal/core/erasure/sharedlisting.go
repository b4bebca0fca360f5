package erasure

import "slices"

// sharedListing lets queries share a listing of the bucket that began after they arrived.
type sharedListing struct {
	// queries wait for a listing. One is running unless there are none.
	queries []*query
}

// enqueue calls start unless a listing is running.
func (l *sharedListing) enqueue(q *query, start func()) {
	if len(l.queries) == maxWaitingQueryCount {
		q.refuse("the node has reached the limit of waiting checks")
		return
	}
	l.queries = append(l.queries, q)
	if len(l.queries) == 1 {
		start()
	}
}

// finish ends a listing for the first queryCount queries, and calls start if any is left.
func (l *sharedListing) finish(queryCount int, err error, answer func(*query), start func()) {
	for _, q := range l.queries[:queryCount] {
		if err != nil {
			q.refuse(err.Error())
		} else {
			answer(q)
		}
	}
	l.queries = slices.Delete(l.queries, 0, queryCount)
	if len(l.queries) > 0 {
		start()
	}
}
