package logclient_test

import (
	"context"
	"fmt"
	"log"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/verify"
)

// A client authenticates all that it reads: first the checkpoint, and then hashes and entries against it.
func Example() {
	logURL, stop := testlog.StartExample() // serves a log on loopback, and writes its trust.json
	defer stop()
	ctx := context.Background()

	trust, err := verify.LoadTrust("trust.json")
	if err != nil {
		log.Panic(err)
	}
	policy, err := verify.NewPolicy(trust)
	if err != nil {
		log.Panic(err)
	}
	client, err := logclient.New(logURL, nil)
	if err != nil {
		log.Panic(err)
	}
	tree, err := client.FetchTree(ctx, policy)
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("entries:", tree.Checkpoint().Size)

	// A relying party repeats this about once an hour, with the previous snapshot in place of nil.
	snapshot, err := client.UpdateSnapshot(ctx, policy, nil, logclient.SnapshotOptions{})
	if err != nil {
		log.Panic(err)
	}
	verifier, err := policy.NewVerifier(snapshot)
	if err != nil {
		log.Panic(err)
	}
	fmt.Println("trust anchors:", verifier.TrustAnchorIDs())
	// Output:
	// entries: 8
	// trust anchors: [32473.1.2.1.1]
}
