# A lost map blocks a witness's clean stop

A lead from reading the code, reproduced by a developer in the simulator.

**Symptom.** While the map was missing, a witness that held an unflushed write did not end after the signal to stop. Killing it could lose that write.

**Cause.** Such a witness [stores its answers before it seals its stream](witness-clean-stop-drops-write.md). During a fault of the map, a node refused all its PUTs but flushes.

**Fix.** A process's own answers pass like flushes. They also hold acknowledged writes, under a key that no other cluster uses.

**Cost.** None.

**Test.** `TestScenarioWitnessesStopCleanlyWithoutMap`.
