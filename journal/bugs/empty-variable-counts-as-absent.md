# An empty environment variable counted as absent

A lead of an independent model tester.

**Symptom.** With an empty `QSHARD_END`, `list` had no bound, and with an empty `QSHARD_STATE_FILE`, `import` kept no state. The empty flags were refused.

**Cause.** `refuseEmptyFlags` saw only the command line. Times, revisions, numbers and booleans refuse an empty value themselves, but strings do not.

**Fix.** It also checks the variables of the command's flags. Those of `--ca-file`, `--token-file` and `--credentials-dir` may still be empty, which clears an inherited value.

**Cost.** A script that exports another empty variable must unset it.

**Test.** `TestEmptyVariableIsRefusedLikeEmptyFlag`.
