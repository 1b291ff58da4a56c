// Package mtc implements the data formats of Merkle Tree Certificates: subtrees
// and their proofs, log entries, certificates, trust anchor IDs, cosignatures,
// checkpoints and landmarks. It performs no I/O.
//
// Section numbers without a document name refer to
// draft-ietf-plants-merkle-tree-certs-09. Names such as tlog-checkpoint refer to
// the specifications at https://c2sp.org.
package mtc
