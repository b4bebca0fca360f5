# The GET of a proposal fenced and evicted healthy nodes

Found by an independent model tester of the control plane. A regression of [the map's proposals](map-rolled-back-to-copy.md), never released. **Fixed.**

**Symptom.** With `--declare-dead-after 10s`, GETs of 3 s and one kill among six nodes, refusals had not ended after 90 s. With default flags, GETs of 2.5 s and two of four nodes killed, they lasted about 30 s.

**Cause.** A poll that found a newer map also read its proposal, even if a peer had delivered that version meanwhile. The lease and the isolation fence count from the start of the first GET, but were renewed after the second.
Each eviction was a new map, which slowed the next polls.

**Fix.** A poll ends with the map's GET. If that map shows the process as up, no declaration can precede it, so the lease and the fence are renewed at once. Only its adoption, and the confirmation that peers relay, wait for the proposal.

**Cost.** None.

**Test.** `TestSlowProposalReadsFenceNoOwner` in the simulator.
