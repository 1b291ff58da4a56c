package mtctls_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"net"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/mtctls"
	"heliotrope.example/mtca/verify"
)

// A server sends the landmark-relative form to a client whose snapshot has the landmark, and the standalone form to any other.
func Example() {
	_, stop := testlog.StartExample() // writes the files that "mtca request" and "mtca snapshot" would
	defer stop()

	selector := &mtctls.FileSelector{KeyPath: "key.pem", CertificatePaths: []string{"standalone.pem", "landmark.pem"}}
	if err := selector.Reload(); err != nil {
		log.Panic(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Panic(err)
	}
	server := &http.Server{TLSConfig: &tls.Config{GetCertificate: selector.GetCertificate}, ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go func() { _ = server.ServeTLS(mtctls.NewListener(listener), "", "") }()

	trust, err := verify.LoadTrust("trust.json")
	if err != nil {
		log.Panic(err)
	}
	snapshot, err := verify.LoadSnapshot("snapshot.json")
	if err != nil {
		log.Panic(err)
	}
	for _, snapshot := range []*verify.Snapshot{nil, snapshot} {
		verifier, err := verify.NewVerifier(trust, snapshot)
		if err != nil {
			log.Panic(err)
		}
		dialer := &mtctls.Dialer{Verifier: verifier, ServerName: "example.test"}
		conn, err := dialer.DialContext(context.Background(), "tcp", listener.Addr().String())
		if err != nil {
			log.Panic(err)
		}
		certificate := conn.(mtctls.Conn).ConnectionState().PeerCertificates[0]
		fmt.Printf("with a snapshot: %v, certificate below 1 KB: %v\n", snapshot != nil, len(certificate.Raw) < 1000)
		conn.Close()
	}
	// Output:
	// with a snapshot: false, certificate below 1 KB: false
	// with a snapshot: true, certificate below 1 KB: true
}
