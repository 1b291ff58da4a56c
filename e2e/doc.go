// Package e2e tests the built programs, as processes with real sockets and disks.
package e2e
