# Idle HTTP connections make a node refuse a new client

Found by an independent model tester, from other systems' reports: after 300 clients had each made one read on a node with a limit of 256, a new client's write got 503.

A connection is not closed in its first 0.5 s of idleness, since its next request may be on its way. If all were that young, a new data connection was refused at once, although the node did nothing.

It now waits, for at most those 0.5 s and only while some connection is idle. Closing a younger one instead would fail the requests of busy pools. The waiting ones take at most half of the
reserve, so that probes get in; more are refused as before. `TestNewDataConnectionWaitsForRecentlyIdleOne` shows it.
