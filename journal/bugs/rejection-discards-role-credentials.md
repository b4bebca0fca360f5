# One 403 discards a role's credentials

A lead from an independent model review, confirmed by a test. Any 403 made the store load a new SDK client, whose cache of credentials is empty.
If the role's source was down then, no request could be signed, although the old credentials had hours left.

While a role's credentials are unexpired, the new client now replaces the old one only after it has retrieved its own, in the background. A revoked role is still replaced.
`TestRejectionKeepsTheCredentialsOfARoleUntilThereAreOthers` has both cases.
