package certrequest

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/acmeclient"
	"heliotrope.example/mtca/internal/testacme"
	"heliotrope.example/mtca/internal/testdns"
	"heliotrope.example/mtca/internal/testutil"
)

func startServer(t *testing.T, intercept func(http.ResponseWriter, *http.Request, http.Handler)) (Config, *testdns.Server) {
	dns, err := testdns.Start(testdns.Config{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dns.Close() })
	server := testacme.Start(t, dns.Address(), intercept)
	return Config{
		DirectoryURL:    server.DirectoryURL,
		Transport:       acmeclient.HTTPTransport{RoundTripper: server.Client().Transport, Timeout: time.Minute},
		Solver:          acmeclient.ListenerSolver{Address: server.HTTP01Address.String()},
		Names:           []string{"www.a.test", "a.test", "a.test"},
		AgreeToTerms:    true,
		AccountKeyPath:  filepath.Join(t.TempDir(), "state", "account.pem"),
		OutputDirectory: filepath.Join(t.TempDir(), "out"),
		Timeout:         time.Minute,
		Output:          t.Output(),
	}, dns
}

// runAndLoad returns the saved certificate, after crypto/tls matched it with the saved key.
func runAndLoad(t *testing.T, config Config) tls.Certificate {
	t.Helper()
	if err := Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	pair, err := tls.LoadX509KeyPair(filepath.Join(config.OutputDirectory, StandaloneFile), filepath.Join(config.OutputDirectory, KeyFile))
	if err != nil {
		t.Fatal(err)
	}
	return pair
}

func expectFailure(t *testing.T, config Config, expected string) {
	t.Helper()
	if err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected one with %q", err, expected)
	}
}

func TestRunKeepsKeysAndCurrentCertificate(t *testing.T) {
	config, _ := startServer(t, nil)
	first := runAndLoad(t, config)
	if names := slices.Sorted(slices.Values(first.Leaf.DNSNames)); !slices.Equal(names, []string{"a.test", "www.a.test"}) {
		t.Errorf("certificate is for %q", names)
	}
	if again := runAndLoad(t, config); !again.Leaf.Equal(first.Leaf) {
		t.Error("the second run replaced a current certificate")
	}

	other := config
	other.Names = []string{"b.test"}
	expectFailure(t, other, "pass --force")
	other = config
	other.KeyType = "rsa2048"
	expectFailure(t, other, "has type p256")
	other = config
	other.AgreeToTerms, other.AccountKeyPath = false, filepath.Join(t.TempDir(), "new.pem")
	expectFailure(t, other, "--agree-to-terms")
	other.AccountKeyPath = filepath.Join(config.OutputDirectory, KeyFile) // a key without an account
	expectFailure(t, other, "--agree-to-terms")
	other = config
	other.Wait = true
	expectFailure(t, other, "offers no landmark-relative certificate")

	// The authorizations are reused only if the account key was kept; this solver cannot bind.
	config.Force, config.Solver = true, acmeclient.ListenerSolver{Address: "127.0.0.1:-1"}
	renewed := runAndLoad(t, config)
	if renewed.Leaf.Equal(first.Leaf) || !bytes.Equal(renewed.Leaf.RawSubjectPublicKeyInfo, first.Leaf.RawSubjectPublicKeyInfo) {
		t.Error("--force did not give a new certificate for the same key")
	}
}

func TestRunWithDNSAndEachAccountKeyType(t *testing.T) {
	config, dns := startServer(t, nil)
	var actions []string
	config.Names = []string{"*.a.test"}
	config.Solver = acmeclient.DNSSolver{Output: io.Discard, ChangeRecord: func(_ context.Context, action, name, value string) error {
		actions = append(actions, action+" "+name)
		if action == "add" {
			return dns.AddRecord(name, "TXT", value)
		}
		return dns.RemoveRecord(name, "TXT", value)
	}}
	for _, keyType := range []string{"p384", "rsa2048"} {
		actions, config.KeyType, config.OutputDirectory = nil, keyType, t.TempDir()
		config.AccountKeyPath = filepath.Join(t.TempDir(), "account.pem")
		if err := createKey(config.AccountKeyPath, keyType); err != nil {
			t.Fatal(err)
		}
		if actual := describeKey(runAndLoad(t, config).Leaf.PublicKey); actual != keyType {
			t.Errorf("certificate key has type %s, expected %s", actual, keyType)
		}
		if expected := []string{"add _acme-challenge.a.test", "remove _acme-challenge.a.test"}; !slices.Equal(actions, expected) {
			t.Errorf("DNS changes are %q, expected %q", actions, expected)
		}
	}
}

func TestRunWithWebroot(t *testing.T) {
	config, _ := startServer(t, nil)
	root := t.TempDir()
	web := &http.Server{Handler: http.FileServer(http.Dir(root))}
	listener, err := net.Listen("tcp", config.Solver.(acmeclient.ListenerSolver).Address)
	if err != nil {
		t.Fatal(err)
	}
	go web.Serve(listener) //nolint:errcheck // Close ends it.
	defer web.Close()

	config.Solver = acmeclient.WebrootSolver{Directory: t.TempDir()}
	expectFailure(t, config, "404")
	config.Solver = acmeclient.WebrootSolver{Directory: root}
	runAndLoad(t, config)
	if files, err := os.ReadDir(filepath.Join(root, acmeclient.HTTP01PathPrefix)); err != nil || len(files) > 0 {
		t.Errorf("challenge directory contains %v, error %v", files, err)
	}
}

func TestRunSurvivesRejectionsAndLostResponses(t *testing.T) {
	var requestCount atomic.Int64
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method != http.MethodPost {
			next.ServeHTTP(writer, request)
			return
		}
		switch count := requestCount.Add(1); {
		case count == 2:
			http.Error(writer, "overloaded", http.StatusServiceUnavailable)
		case strings.Contains(request.URL.Path, "finalize"):
			recorder := httptest.NewRecorder()
			if next.ServeHTTP(recorder, request); recorder.Code == http.StatusOK {
				panic(http.ErrAbortHandler)
			}
			maps.Copy(writer.Header(), recorder.Header())
			writer.WriteHeader(recorder.Code)
			fmt.Fprint(writer, recorder.Body)
		default:
			next.ServeHTTP(writer, request)
		}
	})
	runAndLoad(t, config)
}

func TestRunFetchesOptionalAlternateLater(t *testing.T) {
	var notReadyCount atomic.Int64
	var certificate atomic.Value
	config, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch {
		case request.URL.Path != "/landmark":
			writer.Header().Add("Link", `</other>;rel="alternate", </landmark>; rel="acme-optional-alternate"`)
			next.ServeHTTP(writer, request)
		case notReadyCount.Add(-1) >= 0:
			writer.WriteHeader(http.StatusAccepted)
		default:
			fmt.Fprintf(writer, "%s", certificate.Load())
		}
	})
	landmarkPath := filepath.Join(config.OutputDirectory, LandmarkFile)
	notReadyCount.Store(3)
	runAndLoad(t, config)
	if _, err := os.Stat(landmarkPath); !os.IsNotExist(err) {
		t.Fatalf("%s exists before it is ready: %v", LandmarkFile, err)
	}
	standalone, err := os.ReadFile(filepath.Join(config.OutputDirectory, StandaloneFile))
	if err != nil {
		t.Fatal(err)
	}
	certificate.Store(standalone)
	config.Wait = true
	runAndLoad(t, config)
	if saved, err := os.ReadFile(landmarkPath); !bytes.Equal(saved, standalone) {
		t.Fatalf("%s differs from the alternate, error %v", LandmarkFile, err)
	}

	// After a renewal the server's alternate belongs to the wrong certificate.
	config.Force = true
	expectFailure(t, config, "serial number")
	if saved, err := os.ReadFile(filepath.Join(config.OutputDirectory, PreviousLandmarkFile)); !bytes.Equal(saved, standalone) {
		t.Errorf("%s was not kept, error %v", PreviousLandmarkFile, err)
	}
}

func TestNormalizeNames(t *testing.T) {
	names, err := NormalizeNames([]string{"WWW.Example.TEST.", "*.Bücher.test", "2001:DB8::0:1"})
	if expected := []string{"www.example.test", "*.xn--bcher-kva.test", "2001:db8::1"}; err != nil || !slices.Equal(names, expected) {
		t.Errorf("names are %q, error %v; expected %q", names, err, expected)
	}
	for _, name := range []string{"", "..", "a..test", "https://a.test/"} {
		if _, err := NormalizeNames([]string{name}); err == nil {
			t.Errorf("%q was accepted", name)
		}
	}
}

func TestLinkedKeyWithAMissingTargetIsKept(t *testing.T) {
	config, _ := startServer(t, nil)
	first := runAndLoad(t, config)
	keyPath, volume := filepath.Join(config.OutputDirectory, KeyFile), t.TempDir()
	testutil.RequireNoError(t, os.Rename(keyPath, filepath.Join(volume, "unmounted")))
	testutil.RequireNoError(t, os.Symlink(filepath.Join(volume, KeyFile), keyPath))
	expectFailure(t, config, "symbolic link to a missing file")
	testutil.RequireNoError(t, os.Rename(filepath.Join(volume, "unmounted"), filepath.Join(volume, KeyFile)))
	if !runAndLoad(t, config).Leaf.Equal(first.Leaf) {
		t.Error("the certificate was replaced")
	}
}
