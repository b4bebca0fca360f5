package sim

import (
	"slices"
	"time"
)

// Action is what a Rule does to a frame or a bucket request.
type Action uint8

const (
	// Pass leaves it to the next rule.
	Pass Action = iota
	// Drop loses a frame, or fails a request without applying it.
	Drop
	// Hold keeps it until the release. Later frames overtake it, as they do across a reconnection.
	Hold
	// Duplicate lets it pass, and delivers or applies it again at the release.
	Duplicate
	// HoldReply applies a request, and replies at the release.
	HoldReply
	// LoseReply applies a request and then fails it.
	LoseReply
	// ApplyLate fails a request, and applies it at the release, even if its sender has ended.
	ApplyLate
	// Hang fails a request at the release, without applying it.
	Hang
)

func (a Action) String() string {
	return [...]string{"pass", "drop", "hold", "duplicate", "hold-reply", "lose-reply", "apply-late", "hang"}[a]
}

// Rule intercepts frames or bucket requests. The oldest rule that does not return Pass decides.
// A rule's function must not crash or restart a process, except through Cluster.After.
type Rule struct {
	cluster       *Cluster
	decideFrame   func(*Frame) Action
	decideRequest func(*BucketRequest) Action
	// drawHoldTime, unless nil, releases each held item by itself.
	drawHoldTime func() time.Duration
	held         []func()
}

// InterceptFrames calls decide for every frame that a process sends to a peer.
func (c *Cluster) InterceptFrames(decide func(*Frame) Action) *Rule {
	return c.addRule(&Rule{cluster: c, decideFrame: decide})
}

// InterceptRequests calls decide for every request that a process sends to the bucket.
func (c *Cluster) InterceptRequests(decide func(*BucketRequest) Action) *Rule {
	return c.addRule(&Rule{cluster: c, decideRequest: decide})
}

func (c *Cluster) addRule(rule *Rule) *Rule {
	c.rules = append(c.rules, rule)
	return rule
}

func (r *Rule) hold(release func()) {
	if r.drawHoldTime != nil {
		r.cluster.After(r.drawHoldTime(), release)
	} else {
		r.held = append(r.held, release)
	}
}

// CountHeld returns the number of items that wait for Release.
func (r *Rule) CountHeld() int { return len(r.held) }

// Release lets go of what the rule holds, in order. The rule stays in force.
func (r *Rule) Release() {
	for _, release := range r.held {
		r.cluster.After(0, release)
	}
	r.held = nil
}

// Remove ends the rule. What it holds stays held until Release.
func (r *Rule) Remove() {
	// A rule may remove itself while the rules are being applied, so the slice is not changed in place.
	r.cluster.rules = slices.DeleteFunc(slices.Clone(r.cluster.rules), func(other *Rule) bool { return other == r })
}
