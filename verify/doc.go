// Package verify checks Merkle Tree Certificates offline.
//
// A Trust names the CA, its mirrors and the mirror quorum. It suffices to verify
// standalone certificates. A Snapshot adds the landmark subtrees that
// landmark-relative certificates need, and the CA's revocations. Package
// logclient downloads snapshots.
//
// Section numbers refer to draft-ietf-plants-merkle-tree-certs-09.
package verify
