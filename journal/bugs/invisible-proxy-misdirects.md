# A proxy that normalizes paths and shows nothing misdirects requests by default

**Found by** an independent model tester; see [the design of `Qshard-Path`](../decisions/proxy-paths.md). **Open.**

**Symptom.** Behind such a proxy, the key `../../../bob/records/posts/1` reads or writes another account, unless the caller sends the header or the nodes require it.

**Why no compatible fix exists.** The misdirected request equals, byte for byte, a documented direct one. A node gives both the same reply, so any rule that refuses the first breaks every
released HTTP program that sends no header. `--http-path-header=required` is that rule, and passes `TestNormalizingProxyMisdirectsNoRequest`. As the default it would stop those programs in the middle of
a rolling upgrade. It would not cover a second proxy that copies the normalized path into the header either, since that request equals a right one with the header.

**Test.** `TestInvisibleProxyMisdirectsNoReadByDefault` is expected to fail.
