package bucketguard

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wuhollow/qshard/internal/control/clustermap"
)

// maxRegisteredCount covers all processes of a large cluster that start together.
const maxRegisteredCount = 1024

// ErrOtherBucket is the cause when a member does not find this process's registration.
var ErrOtherBucket = errors.New("it uses another bucket, of which this node's bucket is a copy; " +
	"check --bucket and --bucket-endpoint, and start a copy only where the original cluster is stopped or unreachable")

// peers is what the guard knows of other processes. A process shares this one's bucket if it is
// registered there. The map's members were verified when they joined, so they need no request. On a
// copy of the bucket that conclusion is wrong, but a link needs both ends, and the original's end refuses.
type peers struct {
	// registered has the last processes whose registration was found.
	registered   []clustermap.Incarnation
	pending      []verification
	incompatible []incompatiblePeer
	// isTrusted is set once this process is a member, or a peer has accepted it.
	isTrusted bool
}

type verification struct {
	peer clustermap.Incarnation
	done func(error)
}

type incompatiblePeer struct {
	peer clustermap.Incarnation
	err  error
}

// VerifyPeer calls done with nil if peer shares this process's bucket, with clustermap.ErrUnregistered
// if it does not, or with the bucket's error. Only a nil result can come before VerifyPeer returns.
func (g *Guard) VerifyPeer(peer clustermap.Incarnation, done func(error)) {
	p := &g.peers
	if g.current.Load().FindMember(peer) != nil || slices.Contains(p.registered, peer) {
		done(nil)
		return
	}
	isPeer := func(v verification) bool { return v.peer == peer }
	isRunning := slices.ContainsFunc(p.pending, isPeer)
	p.pending = append(p.pending, verification{peer, done})
	if isRunning {
		return
	}
	g.config.Executor.Spawn(func(ctx context.Context) func() {
		err := clustermap.CheckRegistration(ctx, g.client, peer)
		return func() {
			if err == nil {
				p.registered = append(p.registered[max(len(p.registered)+1-maxRegisteredCount, 0):], peer)
			} else if errors.Is(err, clustermap.ErrUnregistered) {
				g.config.Logger.Warn("refusing a process that has this cluster's ID but uses another bucket",
					"incarnation", peer, "error", err)
			}
			p.completeVerifications(isPeer, err)
		}
	})
}

func (p *peers) completeVerifications(isComplete func(verification) bool, err error) {
	pending := p.pending
	p.pending = slices.DeleteFunc(slices.Clone(pending), isComplete)
	for _, v := range pending {
		if isComplete(v) {
			v.done(err)
		}
	}
}

func (g *Guard) updatePeers(current *clustermap.Map) {
	p := &g.peers
	p.isTrusted = p.isTrusted || current.FindMember(g.config.Self) != nil
	p.completeVerifications(func(v verification) bool { return current.FindMember(v.peer) != nil }, nil)
	p.incompatible = slices.DeleteFunc(p.incompatible, func(i incompatiblePeer) bool {
		return current.GetState(i.peer) == clustermap.Dead
	})
}

// RecordConnection notes that peer has accepted this process.
func (g *Guard) RecordConnection(peer clustermap.Incarnation) {
	g.peers.isTrusted = true
	g.peers.removeIncompatible(peer)
}

func (p *peers) removeIncompatible(peer clustermap.Incarnation) {
	p.incompatible = slices.DeleteFunc(p.incompatible, func(i incompatiblePeer) bool { return i.peer == peer })
}

// IsTrusted reports whether clients may be given this process's routes. Until then its map may be a
// copy, whose routes would lead them to the original cluster.
func (g *Guard) IsTrusted() bool { return g.peers.isTrusted }

// RecordIncompatiblePeer notes that the process at peer's address can never link to this one. If
// peer is a live member, that is a failure until it is dead, and the result describes it.
func (g *Guard) RecordIncompatiblePeer(peer clustermap.Incarnation, cause error) error {
	member := g.current.Load().FindMember(peer)
	if member == nil || member.State == clustermap.Dead {
		return nil
	}
	err := fmt.Errorf("node %s of this cluster is running at %s, but %w", member.ID, member.Address, cause)
	g.peers.removeIncompatible(peer)
	g.peers.incompatible = append(g.peers.incompatible, incompatiblePeer{peer, err})
	return err
}
