package client

import (
	"container/heap"
	"slices"
)

type callOrder interface{ isBefore(a, b *call) bool }

type (
	byRetryTime struct{}
	oldestFirst struct{}
)

func (byRetryTime) isBefore(a, b *call) bool { return a.retryTime.Before(b.retryTime) }
func (oldestFirst) isBefore(a, b *call) bool { return a.waitSequence < b.waitSequence }

// callHeap implements heap.Interface. Its first element is the first call in Order.
type callHeap[Order callOrder] []*call

func (h *callHeap[Order]) Len() int      { return len(*h) }
func (h *callHeap[Order]) Swap(a, b int) { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *callHeap[Order]) Push(k any)    { *h = append(*h, k.(*call)) }

func (h *callHeap[Order]) Less(a, b int) bool {
	var order Order
	return order.isBefore((*h)[a], (*h)[b])
}

func (h *callHeap[Order]) Pop() any {
	last := len(*h) - 1
	k := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return k
}

func (h *callHeap[Order]) pushCall(k *call) { heap.Push(h, k) }
func (h *callHeap[Order]) popCall() *call   { return heap.Pop(h).(*call) }

// extract removes the calls that match, and appends them to extracted.
func (h *callHeap[Order]) extract(extracted []*call, matches func(*call) bool) []*call {
	*h = slices.DeleteFunc(*h, func(k *call) bool {
		isMatch := matches(k)
		if isMatch {
			extracted = append(extracted, k)
		}
		return isMatch
	})
	heap.Init(h)
	return extracted
}
