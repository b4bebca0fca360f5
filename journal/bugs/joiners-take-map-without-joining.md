# New processes take the map from each other without joining

Found by the simulator, in 1 of 20,000 seeds. No real process has shown it.

**Symptom.** The only member of a new cluster was down. Nine new processes replaced each other as the controller about 15 times a second, and none had joined after 15 s.

**Cause.** A process that skips a version of the map asks to join only once `checkOwnSeal` has ended. With no member up, `MayAct` elected it all the same, so it stored a map that named it as the controller
but not as a member. The others could not find its address, and did likewise. Each skipped further versions before its check had ended.

**Fix.** A process that is no member takes the map only while it asks to join. Its first map therefore has its address.

**Cost.** Such a takeover waits for the check of the seal.

**Test.** `TestNewProcessTakesMapOnlyIfItCanJoin`. The failing seed passed with this change alone.
