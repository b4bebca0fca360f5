# Short pauses let a declared majority serve stale reads

An independent model tester of the [fence](fence-escapes.md) gave the lead. It was reproduced only in the simulator.

**Symptom.** Three of five nodes were cut off from the others, but reached the bucket. They paused repeatedly for 3.0 to 3.8 s, and an operator declared them dead. They served a read
after the next owner's start in 39 of 100 runs.

**Cause.** A majority read the map first only after its confirmation had expired, which takes 4 s. Between shorter pauses it confirmed itself, while each step of its read waited for a pause to end.

**Fix.** After any pause of 1 s, a majority counts only once a read that began later has confirmed the map, or three have failed. The earlier confirmation lasts for the rest of its 4 s.

**Cost.** If most nodes pause for 1 to 4 s during an outage of the bucket, reads can stop until three GETs have failed, as they did after longer pauses.

**Test.** `TestFalselyDeclaredMajorityServesNoStaleReadBetweenShortPauses`.
