// Package socketloop provides connections whose input one event loop reads in batches. The runtime's poller wakes a
// thread for each packet, and each goroutine then enters the kernel with cold caches. The loop instead receives all
// that has arrived once per tick, and resumes the readers together (journal/frontend-roofline.md). Under a light load it
// does not tick, and adds no delay.
//
// Only Linux has the loop. On other systems the connections are those of package net.
package socketloop

import "errors"

// ErrNoRoute reports that no packet could leave this machine for the address.
var ErrNoRoute = errors.New("the CA has no route to that address")
