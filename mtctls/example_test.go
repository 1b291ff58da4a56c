package mtctls_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtctls"
	"heliotrope.example/mtca/verify"
)

// A server with both forms of its certificate sends the small one to each client that has its landmark.
func Example() {
	example, ctx := testlog.StartExample(), context.Background()
	defer example.Close()
	verifier := must(verify.NewVerifier(must(verify.LoadTrust(example.TrustPath)), nil))
	logClient := must(logclient.New(example.LogURL, nil))

	credentials := must(mtctls.LoadCredentials(example.KeyPath, example.CertificatePath))
	credentials = append(credentials, must(mtctls.DeriveLandmarkCredentials(ctx, logClient, verifier.Policy(), credentials))...)
	selector := must(mtctls.NewSelector(credentials))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := &http.Server{
		Handler:   http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "hello") }),
		TLSConfig: &tls.Config{GetCertificate: selector.GetCertificate},
	}
	defer server.Close()
	go func() { _ = server.ServeTLS(mtctls.NewListener(listener), "", "") }()

	dialer := &mtctls.Dialer{Verifier: verifier, ServerName: "example.test"}
	client := &http.Client{Transport: &http.Transport{DialTLSContext: dialer.DialContext, DisableKeepAlives: true}}
	fetchPage := func() {
		response, err := client.Get("https://" + listener.Addr().String())
		if err != nil {
			log.Panic(err)
		}
		defer response.Body.Close()
		fmt.Printf("%s, with a certificate under 1 KB: %v\n", must(io.ReadAll(response.Body)), len(response.TLS.PeerCertificates[0].Raw) < 1000)
	}
	fetchPage()
	if err := verifier.SetSnapshot(must(logClient.UpdateSnapshot(ctx, verifier.Policy(), nil, logclient.SnapshotOptions{}))); err != nil {
		log.Panic(err)
	}
	fetchPage()
	// Output:
	// hello, with a certificate under 1 KB: false
	// hello, with a certificate under 1 KB: true
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}
