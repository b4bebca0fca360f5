# The proxy dropped a misspelled condition

Case `proxy-drops-misspelt-condition`, found by an independent model tester who followed the others' leads.

**Symptom.** A write with `If_Match`, which a node refuses, applied without its condition through the packaged nginx.

**Cause.** By default nginx drops a header whose name has anything but letters, digits and hyphens.

**Fix.** The configuration sets `underscores_in_headers on` and `ignore_invalid_headers off`. There is no cost.

**Test.** `TestPackagedProxyForwardsMisspelledHeaders`.
