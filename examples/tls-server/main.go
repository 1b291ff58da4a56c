// Command tls-server is an HTTPS server that sends each client the smallest certificate that it can verify.
// It reloads the files when they change, and landmark.pem may appear later.
//
//	go run ./examples/tls-server -key example.test/key.pem example.test/standalone.pem example.test/landmark.pem
package main

import (
	"crypto/tls"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os/signal"
	"syscall"
	"time"

	"heliotrope.example/mtca/mtctls"
)

func main() {
	address := flag.String("listen", "127.0.0.1:8443", "address to listen on")
	keyPath := flag.String("key", "key.pem", "private key of the certificates that the arguments name")
	flag.Parse()
	signal.Ignore(syscall.SIGPIPE) // The server outlives the reader of its log.

	selector := &mtctls.FileSelector{KeyPath: *keyPath, CertificatePaths: flag.Args()}
	if err := selector.Reload(); err != nil {
		log.Fatal(err)
	}
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("Listening on", listener.Addr())
	server := &http.Server{
		Handler:           http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "Hello") }),
		TLSConfig:         &tls.Config{GetCertificate: selector.GetCertificate},
		ReadHeaderTimeout: 10 * time.Second,
	}
	log.Fatal(server.ServeTLS(mtctls.NewListener(listener), "", ""))
}
