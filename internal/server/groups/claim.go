package groups

import (
	"context"
	"errors"
	"time"

	"github.com/wuhollow/qshard/client"
)

// A page is leased only after its read, which takes seconds if it needs history. Polls that read the same page
// meanwhile would displace each other's history in its owners' memory, and all but one would drop the result. So a
// poll claims a partition with a backlog before it reads. Nothing depends on a claim for its correctness.
//
// The Prober has the claims of a node's own polls. Other nodes find a record, whose value names the node's Prober and
// the partition's revision. So a lease or a refresh ends the claim with no further write.

const (
	claimCollection = "claims"
	// claimDuration outlasts most reads of a page, and is how long a node that has failed delays the partition.
	claimDuration = 5 * time.Second
	// claimTimeout bounds the wait for a claim's write. Others see it even while a brownout holds its acknowledgement.
	claimTimeout = 100 * time.Millisecond
)

func newClaimDelete(index int) client.Operation {
	return client.Operation{Collection: claimCollection, Key: formatKey(index), Delete: true}
}

// writeClaim changes a claim on the condition that p is current, so that the next page's claim stays. It does not end
// with ctx, since a canceled poll must release its claim.
func (g *Group) writeClaim(ctx context.Context, p *partition, change client.Operation) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), claimTimeout)
	defer cancel()
	_, err := g.write(ctx, change,
		client.Operation{Collection: stateCollection, Key: formatKey(p.index), Check: true, IfRevision: p.revision})
	return err
}

// readClaim reports whether another node is reading the next page of p, and returns the write that claims it.
func (g *Group) readClaim(ctx context.Context, p *partition) (isClaimed bool, claim client.Operation, _ error) {
	claim = client.Operation{
		Collection: claimCollection, Key: formatKey(p.index), Value: []byte(g.prober.id + string(p.revision)),
		ExpiresIn: claimDuration,
	}
	page, err := g.readRecord(ctx, claimCollection, claim.Key)
	if claim.IfAbsent = len(page.Rows) == 0; claim.IfAbsent {
		return false, claim, err
	}
	claim.IfRevision = getFirstRevision(&page)
	value := string(page.Rows[0].Value)
	idBytes := min(len(g.prober.id), len(value))
	return value[:idBytes] != g.prober.id && value[idBytes:] == string(p.revision), claim, nil
}

// isClaimed is for a probe, which takes no claim.
func (g *Group) isClaimed(ctx context.Context, p *partition) (bool, error) {
	if !p.HasBacklog {
		return false, nil
	}
	if _, isRead := g.prober.claims.Load(partitionKey{g.name, p.index}); isRead {
		return true, nil
	}
	isClaimed, _, err := g.readClaim(ctx, p)
	return isClaimed, err
}

// readClaimedOffer is readOffer without a wait. It returns an empty page with HasMore if another poll has the claim.
func (g *Group) readClaimedOffer(ctx context.Context, p *partition, read Reader, limit int) (Offer, error) {
	if !p.HasBacklog {
		return g.readOffer(ctx, p, read, limit, 0)
	}
	key, skipped := partitionKey{g.name, p.index}, Offer{Page: client.ChangePage{HasMore: true}}
	if _, isRead := g.prober.claims.LoadOrStore(key, nil); isRead {
		return skipped, nil
	}
	defer g.prober.claims.Delete(key)
	isClaimed, claim, err := g.readClaim(ctx, p)
	if isClaimed || err != nil {
		return skipped, err
	}
	if errors.Is(g.writeClaim(ctx, p, claim), client.ErrConditionFailed) {
		return skipped, nil
	}
	offer, err := g.readOffer(ctx, p, read, limit, 0)
	if err != nil {
		_ = g.writeClaim(ctx, p, newClaimDelete(p.index)) // After a failure, the claim expires by itself.
	}
	return offer, err
}
