// Package tuning adapts a process to its load and to the resources of its machine.
//
// GovernThreads keeps GOMAXPROCS close to what the load needs. With many more threads than work, each request wakes a
// sleeping thread on a core with cold caches, which costs a node up to a third of its CPU time (journal/parallelism.md).
//
// AdviseHeap, CollapseProgram and HugeArray use transparent huge pages. A frontend touches little of each of thousands
// of connections and orders, so most of its cache misses are TLB misses too, and in a virtual machine those more than
// double their latency (journal/frontend-speed.md).
package tuning
