# A corrected credentials file was never read

An independent model tester of the operator's tools found `credentials-file-never-reread`. During a rotation the file briefly had the key and the secret swapped. The nodes
then could neither flush nor stop, and their restart lost acknowledged writes.

**Cause.** Only a list of errors caused a reload. Malformed credentials give others: 400 from S3, or an error of net/http before anything is sent.

**Fix.** Any failure, including a timeout, causes a reload if the file has changed, or if the reloaded credentials have never had an answer. A longer list would have
missed the next store's error. Reloading after every failure would discard a role's cached credentials in an outage, when their source may be down too.

A tester also suspected from reading that a hung refresh of a role's credentials blocks all requests, and a mock confirmed it: the SDK runs one refresh at a time, without its caller's deadline.
A call that times out while it waits for credentials now causes a reload, and a refresh has a timeout of 30 s.

**Cost.** While requests fail, a node reads the file once a second. A hung refresh still blocks requests for 8 s.

**Tests.** `TestMalformedCredentialsAreReplacedOnceTheFileIsCorrected`, `TestHungRefreshOfRoleCredentialsIsAbandoned`, `TestOutageKeepsTheCachedCredentialsOfARole`.
