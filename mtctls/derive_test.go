package mtctls

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
)

// provider has the standalone certificates of many sites.
type provider struct {
	ca          *testlog.CA
	log         *testlog.Log
	server      *testlog.Server
	credentials []Credential
}

func newProvider(t testing.TB) *provider {
	ca := testlog.NewCA(t, mtc.SchemeMLDSA44)
	return &provider{ca: ca, log: ca.NewLog(1), server: ca.NewServer()}
}

// addSites appends siteCount certificates to log, each followed by gap entries of other subscribers.
func (p *provider) addSites(log *testlog.Log, siteCount, gap int) {
	entries := make([][]byte, 1+gap)
	for range siteCount {
		entries[0] = p.ca.NewEntry(fmt.Sprintf("site-%d.example", len(p.credentials)), time.Now().Add(-time.Hour))
		for i := 1; i < len(entries); i++ {
			entries[i] = binary.BigEndian.AppendUint64(nil, rand.Uint64())
		}
		index := log.Append(entries...)
		der := log.BuildCertificate(index, mtc.Subtree{Start: index, End: index + 1}, nil) // The derivation reads no cosignature.
		certificate := tls.Certificate{Certificate: [][]byte{der}, PrivateKey: p.ca.SubscriberKey, Leaf: testutil.Must(x509.ParseCertificate(der))}
		p.credentials = append(p.credentials, Credential{certificate, mtc.NewStandaloneProperties(p.ca.Signer.ID()), true})
	}
}

func (p *provider) newClient() *logclient.Client {
	return testutil.Must(logclient.New(p.server.Publish(p.log, testlog.View{}), nil))
}

func TestMissingLandmarkCredentialsAreDerivedInOnePass(t *testing.T) {
	const sitesPerLandmark, gap = 700, 3
	p := newProvider(t)
	for range 2 {
		p.addSites(p.log, sitesPerLandmark, gap)
		p.log.AllocateLandmark(time.Now())
	}
	covered := slices.Clone(p.credentials)
	p.addSites(p.log, 1, 0)
	p.addSites(p.ca.NewLog(2), 1, 0)
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(p.credentials), func(i, j int) { p.credentials[i], p.credentials[j] = p.credentials[j], p.credentials[i] })
	client := p.newClient()
	derived := testutil.Must(DeriveLandmarkCredentials(t.Context(), client, p.ca.Policy, p.credentials))
	if requestCount, tileCount := p.server.ResetRequestCount(), int(p.log.Store.Size()/mtc.TileWidth); len(derived) != len(covered) || requestCount > tileCount+15 {
		t.Fatalf("%d forms took %d requests for %d tiles, expected %d forms and about one request for each tile", len(derived), requestCount, tileCount, len(covered))
	}
	for _, credential := range derived {
		index := mtc.Serial(credential.Certificate.Leaf.SerialNumber.Uint64()).Index()
		expected, properties := p.log.BuildLandmarkRelative(index)
		if !bytes.Equal(credential.Certificate.Certificate[0], expected) || credential.Properties.TrustAnchorID != properties.TrustAnchorID ||
			credential.Standalone || credential.Certificate.PrivateKey == nil {
			t.Fatalf("the credential of index %d is %+v", index, credential)
		}
	}

	// A certificate that is not in the log hides no other form, and no form is derived twice.
	fork := p.log.Fork(0)
	p.addSites(fork, 2, 0)
	p.log.AllocateLandmark(time.Now())
	derived, err := DeriveLandmarkCredentials(t.Context(), p.newClient(), p.ca.Policy, slices.Concat(p.credentials, derived))
	if len(derived) != 1 || err == nil || !strings.Contains(err.Error(), "2 of 3 certificates") {
		t.Errorf("the result is %d forms and the error %v, expected 1 form and 2 failures", len(derived), err)
	}
}

func TestLandmarkCredentialsAreDerivedForAFurtherCA(t *testing.T) {
	p := newProvider(t)
	p.addSites(p.log, 3, 0)
	first := p.ca
	p.ca, p.server = first.AddFurtherCA(false)
	p.log = p.ca.NewLog(1)
	p.addSites(p.log, 2, 0)
	p.log.AllocateLandmark(time.Now())
	derived := testutil.Must(DeriveLandmarkCredentials(t.Context(), p.newClient(), first.Policy, p.credentials))
	if _, expected := p.log.BuildLandmarkRelative(0); len(derived) != 2 || derived[0].Properties.TrustAnchorID != expected.TrustAnchorID {
		t.Errorf("the derived credentials are %+v, expected the two of the second CA", derived)
	}
}

// The provider has one certificate in 400, as 100,000 among 40 million, so that nearly each has its own tile.
func BenchmarkDeriveLandmarkCredentials(b *testing.B) {
	for _, siteCount := range []int{1_000, 100_000} {
		b.Run(fmt.Sprint(siteCount), func(b *testing.B) {
			const landmarkCount = 100
			p := newProvider(b)
			for range landmarkCount {
				p.addSites(p.log, siteCount/landmarkCount, 399)
				testutil.RequireNoError(b, p.log.Store.Sync())
				p.log.AllocateLandmark(time.Now())
			}
			client := p.newClient()
			for b.Loop() {
				derived := testutil.Must(DeriveLandmarkCredentials(b.Context(), client, p.ca.Policy, p.credentials))
				if len(derived) != siteCount {
					b.Fatalf("%d forms were derived, expected %d", len(derived), siteCount)
				}
				testutil.Must(NewSelector(slices.Concat(p.credentials, derived)))
			}
		})
	}
}
