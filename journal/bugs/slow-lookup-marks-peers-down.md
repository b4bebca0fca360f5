# Slow look-ups marked healthy members down

A lead of an independent model tester of the core.

**Symptom.** 24 nodes advertised host names, the first of two name servers was silent, and the controller was killed. Members were marked down 19 times in 45 s, and once with working name servers. The longest outage of a shard was 5.5 s, within P5.

**Cause.** A newly watched peer is suspected after 1 s, but its dial first waited 5 s for the look-up.

**Fix.** If no name server has answered after 100 ms, the dial also tries the endpoint that the map records for that process. Only that process's own welcome counts there, so the endpoint yields no refusal and no successor.
A name server's answer cancels the attempt, so a moved name is not delayed. Now only the killed node is marked down, and the longest outage is 1.6 s, also with both name servers silent.

**Cost.** One more connection attempt during a slow look-up. A node that [clients cannot dial](unresolvable-node-regains-shards.md) can get shards.

**Later.** [One resolver](../decisions/one-resolver.md) also covers members behind NAT or a proxy, which have no such endpoint.

**Tests.** `TestMemberIsDialedAtItsEndpointDuringSlowLookup` and `TestMemberWithoutEndpointIsDialedDuringSlowLookup`.
