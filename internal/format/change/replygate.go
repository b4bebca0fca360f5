package change

import "context"

// LargeReplyBytes is exceeded by a reply whose last item is large, which no MaxBytes of the request prevents.
const LargeReplyBytes = 2 * MaxReplyBytes

type replyGateKey struct{}

// WithReplyGate returns a context with which a client calls admit before it allocates a reply of over
// LargeReplyBytes. If that returns false, the read of changes fails with the client's ErrNotReserved. admit must not
// block, and runs on any goroutine, possibly after the read has returned.
func WithReplyGate(ctx context.Context, admit func() bool) context.Context {
	return context.WithValue(ctx, replyGateKey{}, admit)
}

// GetReplyGate returns the argument of WithReplyGate, or nil.
func GetReplyGate(ctx context.Context) (admit func() bool) {
	admit, _ = ctx.Value(replyGateKey{}).(func() bool)
	return admit
}
