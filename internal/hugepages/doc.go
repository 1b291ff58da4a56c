// Package hugepages puts the Go heap and the program on transparent huge pages. A frontend touches little of each of
// thousands of connections and orders, so most of its cache misses are TLB misses too, and in a virtual
// machine those more than double their latency (journal/frontend-speed.md).
package hugepages
