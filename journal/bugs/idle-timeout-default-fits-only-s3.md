# An erasure on Ceph was confirmed while an upload could still end

A lead of an independent model review of other systems' documents.

**Symptom.** None was reproduced. Ceph keeps a silent upload open for 65 s, and SeaweedFS for 120 s. With the default `--bucket-idle-timeout` of 20 s, the last bytes of a PUT could arrive after the confirmation.

**Cause.** The default was that of S3 on every store, and safety depended on the operator.

**Fix.** The default is 2 minutes, unless a response's `Server` header has named S3 or the stand-in. An unknown store or a proxy so gets the longest known timeout.

Measuring it with a silent upload was rejected: that takes minutes at each start, and one of several gateways or proxies answers it.

**Cost.** Off AWS, a confirmation takes 100 s longer unless the flag is set. The bytes leave the bucket as soon as before.

**Left.** A store that is configured with a timeout over 2 minutes still needs the flag.

**Test.** `TestUploadIdleTimeoutIsShortOnlyForKnownServers`.
