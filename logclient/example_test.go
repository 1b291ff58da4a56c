package logclient_test

import (
	"context"
	"fmt"
	"log"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/verify"
)

// A relying party updates its snapshot about once an hour. It then accepts landmark-relative certificates, and rejects revoked ones.
func ExampleClient_UpdateSnapshot() {
	example := testlog.StartExample()
	defer example.Close()

	trust, err := verify.LoadTrust(example.TrustPath)
	if err != nil {
		log.Panic(err)
	}
	verifier, err := verify.NewVerifier(trust, nil)
	if err != nil {
		log.Panic(err)
	}
	client, err := logclient.New(example.LogURL, nil)
	if err != nil {
		log.Panic(err)
	}

	var snapshot *verify.Snapshot // Later updates pass the previous result, which the log must extend.
	if snapshot, err = client.UpdateSnapshot(context.Background(), verifier.Policy(), snapshot, logclient.SnapshotOptions{}); err != nil {
		log.Panic(err)
	}
	if err := verifier.SetSnapshot(snapshot); err != nil {
		log.Panic(err)
	}
	fmt.Println("trust anchors:", verifier.TrustAnchorIDs())
	// Output: trust anchors: [32473.1.2.1.1]
}
