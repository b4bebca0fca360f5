// Package e2e tests the qshard binary as its users run it: real processes, sockets and signals.
package e2e
