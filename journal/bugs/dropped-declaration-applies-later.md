# A declaration took effect after it was reported as dropped

Case `dropped-declaration-applies-later`, found by an independent model tester of the declarations' fixes.

**Symptom.** `declare-dead` said that the node had returned and was left up. It paused again, a partition of another node ended, and it was declared dead.

**Cause.** The client asks a further node every second, and took the first "dropped" as final. The node that was cut off still held its attempt.

**Fix.** "Dropped" is final only once no other attempt can apply. Otherwise the result is that attempt's success, or `outcome_unknown`.

**Cost.** With such a node, the call lasts until its connection or the caller times out.

**Test.** `TestDroppedDeclarationYieldsToEarlierAttempt`.
