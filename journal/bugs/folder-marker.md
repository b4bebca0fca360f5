# A directory marker made a destination non-empty

An independent model tester who followed other testers' leads found `small-cases folder-marker`. `backup` refused a prefix that an S3 console's "Create folder" had made, and named the object by an empty string.

**Cause.** The console stores an empty object whose key is the prefix.

**Fix.** The check ignores empty objects whose key ends with a slash.

**Test.** `TestDirectoryMarkersLeaveADestinationEmpty`.
