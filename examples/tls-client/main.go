// Command tls-client makes a TLS handshake, verifies the server's Merkle Tree Certificate and prints its size.
//
//	go run ./examples/tls-client -trust trust.json -snapshot snapshot.json -name example.test
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"heliotrope.example/mtca/mtctls"
	"heliotrope.example/mtca/verify"
)

func main() {
	address := flag.String("connect", "127.0.0.1:8443", "address of the server")
	name := flag.String("name", "example.test", "name for which the certificate must be valid")
	trustPath := flag.String("trust", "trust.json", "trust configuration")
	snapshotPath := flag.String("snapshot", "", "optional snapshot from \"mtca snapshot\"")
	flag.Parse()

	verifier, err := loadVerifier(*trustPath, *snapshotPath)
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	conn, err := (&mtctls.Dialer{Verifier: verifier, ServerName: *name}).DialContext(ctx, "tcp", *address)
	cancel()
	if err != nil {
		log.Fatal(err)
	}
	defer conn.Close()
	fmt.Printf("Verified a certificate of %d bytes\n", len(conn.(mtctls.Conn).ConnectionState().PeerCertificates[0].Raw))
}

func loadVerifier(trustPath, snapshotPath string) (*verify.Verifier, error) {
	trust, err := verify.LoadTrust(trustPath)
	if err != nil {
		return nil, err
	}
	var snapshot *verify.Snapshot
	if snapshotPath != "" {
		if snapshot, err = verify.LoadSnapshot(snapshotPath); err != nil {
			return nil, err
		}
	}
	return verify.NewVerifier(trust, snapshot)
}
