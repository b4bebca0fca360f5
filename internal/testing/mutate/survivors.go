package main

// knownSurvivors names the safety mutations that 1,000 seeds do not catch. A run with --seeds fails for any other
// survivor. See journal/seeds-catch-mutations.md.
var knownSurvivors = []string{"activate_after_later_epoch"}
