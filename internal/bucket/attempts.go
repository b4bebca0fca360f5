package bucket

// JobAttemptCount is the Client.MaxAttempts of a job that reports its failure or runs again later.
// It outlasts a few transient errors, but not an outage.
const JobAttemptCount = 8
