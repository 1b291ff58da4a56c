package mtctls

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	utls "github.com/refraction-networking/utls"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

const testName = "site.example"

// site is a server with a previous certificate in landmark 1 and a current one in landmark 2.
type site struct {
	ca     *testlog.CA
	log    *testlog.Log
	keyPEM []byte
	// verifiers[n] contains n landmarks.
	verifiers   []*verify.Verifier
	credentials []Credential
}

func encodeCertificate(der []byte, properties ...mtc.Properties) (text []byte) {
	for _, block := range properties {
		text = block.MarshalPEM()
	}
	return append(text, pem.EncodeToMemory(&pem.Block{Type: mtc.PEMTypeCertificate, Bytes: der})...)
}

func newSite(t *testing.T, previousAge time.Duration) *site {
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	s := &site{ca: ca, log: ca.NewLog(1), verifiers: []*verify.Verifier{testutil.Must(ca.Policy.NewVerifier(nil))}}
	s.keyPEM = pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testutil.Must(x509.MarshalPKCS8PrivateKey(ca.SubscriberKey))})
	server := ca.NewServer()
	var file []byte
	for _, age := range []time.Duration{previousAge, time.Hour} {
		index := s.log.Append(ca.NewEntry(testName, time.Now().Add(-age)), mtc.NullEntry())
		s.log.AllocateLandmark(time.Now())
		file = slices.Concat(file, encodeCertificate(s.log.BuildLandmarkRelative(index)), encodeCertificate(s.log.BuildStandalone(index)), []byte(ca.Trust.CACertificate))
		client := testutil.Must(logclient.New(server.Publish(s.log, testlog.View{}), nil))
		snapshot := testutil.Must(client.UpdateSnapshot(t.Context(), ca.Policy, nil, logclient.SnapshotOptions{}))
		s.verifiers = append(s.verifiers, testutil.Must(ca.Policy.NewVerifier(snapshot)))
	}
	s.credentials = testutil.Must(ParseCredentials(s.keyPEM, file))
	return s
}

// startServer returns the address of a server that writes one byte to each client.
func (s *site) startServer(t *testing.T, config *tls.Config) string {
	config.GetCertificate = testutil.Must(NewSelector(s.credentials)).GetCertificate
	listener := tls.NewListener(NewListener(testutil.Must(net.Listen("tcp", "127.0.0.1:0"))), config)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write([]byte{1}) // fails if the client rejects the certificate
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}

// fragmentingConn splits the first record into records of 3 bytes.
type fragmentingConn struct {
	net.Conn
	isDone bool
}

func (c *fragmentingConn) Write(record []byte) (int, error) {
	if c.isDone {
		return c.Conn.Write(record)
	}
	c.isDone = true
	var records []byte
	for fragment := range slices.Chunk(record[recordHeaderSize:], 3) {
		records = append(append(records, record[0], record[1], record[2], 0, byte(len(fragment))), fragment...)
	}
	_, err := c.Conn.Write(records)
	return len(record), err
}

// fetchWithExtension returns the certificate that a client with a trust_anchors extension receives.
func fetchWithExtension(t *testing.T, conn net.Conn, extensionData []byte) []byte {
	t.Helper()
	defer conn.Close()
	spec := testutil.Must(utls.UTLSIdToSpec(utls.HelloChrome_120))
	spec.Extensions = slices.Insert(spec.Extensions, 1, utls.TLSExtension(&utls.GenericExtension{Id: ExtensionTrustAnchors, Data: extensionData}))
	client := utls.UClient(conn, &utls.Config{ServerName: testName, InsecureSkipVerify: true}, utls.HelloCustom)
	if err := errors.Join(client.ApplyPreset(&spec), client.Handshake()); err != nil {
		t.Fatal(err)
	}
	return client.ConnectionState().PeerCertificates[0].Raw
}

func dialServer(address string, config *tls.Config) (tls.ConnectionState, error) {
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		return tls.ConnectionState{}, err
	}
	defer conn.Close()
	_, err = io.ReadFull(conn, make([]byte, 1)) // also receives the session ticket
	return conn.ConnectionState(), err
}

func TestServerSelectsByTheClientsLandmarks(t *testing.T) {
	s := newSite(t, 5*24*time.Hour)
	address := s.startServer(t, &tls.Config{NextProtos: []string{"h2"}})
	retryAddress := s.startServer(t, &tls.Config{CurvePreferences: []tls.CurveID{tls.CurveP384}})
	tls12Address := s.startServer(t, &tls.Config{MaxVersion: tls.VersionTLS12})
	dial := func(address string) net.Conn { return testutil.Must(net.Dial("tcp", address)) }
	// The credentials are the previous certificate's two forms, then the current one's.
	for landmarkCount, credentialIndex := range []int{3, 0, 2} {
		verifier := s.verifiers[landmarkCount]
		extension := testutil.Must(MarshalTrustAnchors(verifier.TrustAnchorIDs()))
		config := NewClientConfig(verifier, testName)
		config.NextProtos = AppendTrustAnchorProtocols([]string{"h2"}, verifier.TrustAnchorIDs())
		state := testutil.Must(dialServer(address, config))
		for name, der := range map[string][]byte{
			"ALPN":              state.PeerCertificates[0].Raw,
			"extension":         fetchWithExtension(t, dial(address), extension),
			"fragmented":        fetchWithExtension(t, &fragmentingConn{Conn: dial(address)}, extension),
			"HelloRetryRequest": fetchWithExtension(t, dial(retryAddress), extension),
			"TLS 1.2":           fetchWithExtension(t, dial(tls12Address), extension),
		} {
			_, err := verifier.Verify(der, verify.Options{Name: testName})
			if err != nil || !bytes.Equal(der, s.credentials[credentialIndex].Certificate.Leaf.Raw) || state.NegotiatedProtocol != "h2" {
				t.Errorf("%d landmarks, %s: received %d bytes, expected credential %d; error %v", landmarkCount, name, len(der), credentialIndex, err)
			}
		}
	}
}

func TestServerFallsBackToTheCurrentStandaloneCertificate(t *testing.T) {
	s := newSite(t, 8*24*time.Hour)
	address := s.startServer(t, &tls.Config{})
	received := map[string][]byte{"no signal": testutil.Must(dialServer(address, NewClientConfig(s.verifiers[2], testName))).PeerCertificates[0].Raw}
	for name, extension := range map[string][]byte{
		"landmark of the expired certificate": testutil.Must(MarshalTrustAnchors(s.verifiers[1].TrustAnchorIDs())),
		"other log":                           testutil.Must(MarshalTrustAnchors([]mtc.TrustAnchorID{mtc.LandmarkGroupID(testlog.ID, 2, 9)})),
		"empty list":                          {0, 0},
		"malformed list":                      {0, 9, 1},
	} {
		received[name] = fetchWithExtension(t, testutil.Must(net.Dial("tcp", address)), extension)
	}
	for name, der := range received {
		if !bytes.Equal(der, s.credentials[3].Certificate.Leaf.Raw) {
			t.Errorf("%s: received another certificate, of %d bytes", name, len(der))
		}
	}
}

func TestClientRejectsWrongServers(t *testing.T) {
	s := newSite(t, 2*time.Hour)
	address := s.startServer(t, &tls.Config{})
	otherCA := testutil.Must(testlog.NewCA(t, mtc.SchemeMLDSA44).Policy.NewVerifier(nil))
	for expected, config := range map[string]*tls.Config{
		"name mismatch":  NewClientConfig(s.verifiers[0], "other.example"),
		"IP SANs":        NewClientConfig(s.verifiers[0], "127.0.0.1"),
		"no server name": NewClientConfig(s.verifiers[0], ""),
		"not trusted":    NewClientConfig(otherCA, testName),
	} {
		if _, err := dialServer(address, config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q in it", err, expected)
		}
	}
}

func TestClientVerifiesResumedSessions(t *testing.T) {
	s := newSite(t, 2*time.Hour)
	address, config := s.startServer(t, &tls.Config{}), NewClientConfig(s.verifiers[0], testName)
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	testutil.Must(dialServer(address, config))
	if state, err := dialServer(address, config); err != nil || !state.DidResume {
		t.Fatalf("resumed is %v, error %v", state.DidResume, err)
	}
	revoking := NewClientConfig(testutil.Must(s.ca.Policy.NewVerifier(&verify.Snapshot{Revoked: []verify.RevokedRange{{LogNumber: 1, End: 9}}})), testName)
	revoking.ClientSessionCache = config.ClientSessionCache
	if _, err := dialServer(address, revoking); !errors.Is(err, verify.ErrRevoked) {
		t.Errorf("a session with a revoked certificate gives error %v", err)
	}
}

// A landmark-relative certificate may have cosignatures, such as GREASE (draft, Section 6.4.4).
func TestLandmarkCertificateWithCosignaturesIsNotStandalone(t *testing.T) {
	s := newSite(t, 2*time.Hour)
	grease := testutil.Must(mtc.NewSigner(testlog.ID.Child(9), testutil.Must(mtc.GenerateKey(mtc.SchemeEd25519Padded))))
	for name, signers := range map[string][]*mtc.Signer{"GREASE": {grease}, "CA alone": s.ca.SelectSigners()} {
		der := s.log.BuildCertificate(2, mtc.Subtree{Start: 2, End: 3}, signers)
		if credentials := testutil.Must(ParseCredentials(s.keyPEM, encodeCertificate(der, s.credentials[2].Properties))); credentials[0].Standalone {
			t.Errorf("%s: the certificate counts as standalone", name)
		}
	}
	if _, err := ParseCredentials(s.keyPEM, s.log.BuildCertificate(2, mtc.Subtree{Start: 2, End: 3}, []*mtc.Signer{grease})); err == nil {
		t.Error("a certificate without properties and without the CA's cosignature is accepted")
	}
}

func TestUnusableCredentialsAreRejected(t *testing.T) {
	s, other := newSite(t, 2*time.Hour), newSite(t, 2*time.Hour)
	_, propertiesErr := ParseCredentials(s.keyPEM, s.credentials[0].Certificate.Leaf.Raw)
	_, keyErr := ParseCredentials(other.keyPEM, s.credentials[1].Certificate.Leaf.Raw)
	_, standaloneErr := NewSelector(s.credentials[:1])
	for expected, err := range map[string]error{"CERTIFICATE PROPERTIES": propertiesErr, "does not match": keyErr, "standalone": standaloneErr} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q in it", err, expected)
		}
	}
}

// The extracted extension must not depend on how the stream is split into reads.
func FuzzRecordClientHello(f *testing.F) {
	f.Add(slices.Concat([]byte{22, 3, 1, 0, 52, 1, 0, 0, 48}, make([]byte, 38), []byte{0, 8, 0xca, 0x34, 0, 4, 0, 2, 1, 7}), uint8(1))
	f.Fuzz(func(t *testing.T, stream []byte, readSize uint8) {
		var whole, split recordingConn
		whole.recordBytes(stream)
		for part := range slices.Chunk(stream, int(readSize)+1) {
			if split.recordBytes(part) {
				break
			}
		}
		if len(stream) <= maxRecordedSize && !bytes.Equal(whole.trustAnchors, split.trustAnchors) {
			t.Errorf("the extension is %x after one read, and %x after several", whole.trustAnchors, split.trustAnchors)
		}
		if ids := parseTrustAnchors(whole.trustAnchors); ids != nil && !bytes.Equal(testutil.Must(MarshalTrustAnchors(ids)), whole.trustAnchors) {
			t.Errorf("extension %x is parsed as %v", whole.trustAnchors, ids)
		}
	})
}

func TestServerAvoidsACertificateThatIsAboutToExpire(t *testing.T) {
	s := newSite(t, testlog.Lifetime-time.Hour)
	config := NewClientConfig(s.verifiers[1], testName)
	config.NextProtos = AppendTrustAnchorProtocols(nil, s.verifiers[1].TrustAnchorIDs())
	config.Time = func() time.Time { return time.Now().Add(2 * time.Hour) }
	_, err := dialServer(s.startServer(t, &tls.Config{}), config)
	testutil.RequireNoError(t, err)
}
