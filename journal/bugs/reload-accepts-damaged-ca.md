# A reload accepted a damaged `ca.crt`

`reload-accepts-damaged-ca` was found by an independent model tester, from reading the code. The test confirmed it.

**Symptom.** With one good and one damaged certificate in the file, a reload succeeded. A rotation would go on although the node did not trust the new CA.

**Cause.** `AppendCertsFromPEM` skips what it cannot parse.

**Fix.** Each certificate must parse, and their number must match the `BEGIN` and `END` lines. Comments remain valid.

**Cost.** A node's start and `--ca-file` refuse such a file too.

**Test.** `TestReloadRefusesDamagedAuthority`.
