# A proxy that translated the nodes' host blocked every client

Case `translated-host-breaks-welcome`, found by an independent model tester of the fix of [damaged-routes-never-heal](damaged-routes-never-heal.md).

**Symptom.** Behind a proxy that replaced the nodes' host in all that they sent, every handshake failed with a wrong checksum. Both clients had the check.

**Cause.** Only routes were thought to have addresses, but the welcome has `http_url`.

**Fix.** After a welcome with a wrong checksum, a client connects again at once, and accepts a right checksum or the same bytes, as it does for routes.

**Rejected.** A checksum without `http_url` would keep a damaged URL for the life of the connection, and `GetRoutes` publishes it.

**Cost.** Behind such a proxy, each connection takes two handshakes.

**Limit.** A fault that changes two welcomes in the same way looks like translation. Peers accept no translation, as in all their other frames.

**Tests.** `TestChangedWelcomeIsAcceptedOnlyIfItRepeats`, and `damage.test.ts`.

**Reverted.** The proxy was at fault, and the limit above let a damaged welcome through. A client now refuses every wrong checksum: `TestDamagedWelcomeIsNeverAccepted`.
