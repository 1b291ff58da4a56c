package sequencertest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/profile"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/logclient"
	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// Order is a finalized order.
type Order struct {
	sequencerapi.RunEntry
	Sequence      uint64
	PublicKeyInfo []byte
	NotAfter      time.Time
	// AwaitCertified sets the remaining fields.
	Serial     mtc.Serial
	LoggedHash mtc.Hash
}

// IsValid reports whether the log contains the order's entry.
func (o *Order) IsValid() bool { return o.LoggedHash == o.LeafHash }

// Shard submits orders as a shard does.
type Shard struct {
	cluster *Cluster
	number  uint16
	policy  *profile.Policy
	// Sequencer calls the leader.
	Sequencer rpc.Caller
	// PublicKeyInfo is the key of the next orders.
	PublicKeyInfo []byte
	// Identifiers are those of the next orders. If it is nil, each order gets a new name.
	Identifiers []acme.Identifier
	// Orders has the order with sequence number n at index n.
	Orders []*Order
}

// NewShard returns a shard without orders.
func (c *Cluster) NewShard(number uint16) *Shard {
	policy, err := profile.New(profile.Config{CAID: c.CA.ID(), AllowedSuffixes: []string{"test"}, CACertificateURL: "http://log.test/ca.der"})
	c.check(err)
	return &Shard{cluster: c, number: number, policy: policy, Sequencer: c.Dial(rpc.RoleShard, c.Replicas...), PublicKeyInfo: c.NewPublicKeyInfo()}
}

// NewPublicKeyInfo returns a new certificate key.
func (c *Cluster) NewPublicKeyInfo() []byte {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c.check(err)
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(key.Public())
	c.check(err)
	return publicKeyInfo
}

// Finalize gives count orders the next sequence numbers.
func (s *Shard) Finalize(count int) []*Order {
	for range count {
		identifiers := s.Identifiers
		if identifiers == nil {
			identifiers = []acme.Identifier{{Type: acme.IdentifierDNS, Value: fmt.Sprintf("order-%d.shard-%d.test", len(s.Orders), s.number)}}
		}
		now := s.cluster.Now()
		entry, err := s.policy.BuildEntry("", identifiers, s.PublicKeyInfo, now)
		s.cluster.check(err)
		notAfter, _, err := mtc.SummarizeEntry(entry)
		s.cluster.check(err)
		s.Orders = append(s.Orders, &Order{
			RunEntry: sequencerapi.RunEntry{Entry: entry, LeafHash: mtc.HashLeaf(entry), Deadline: now.Add(time.Hour).Unix()},
			Sequence: uint64(len(s.Orders)), PublicKeyInfo: s.PublicKeyInfo, NotAfter: time.Unix(notAfter, 0),
		})
	}
	return s.Orders[len(s.Orders)-count:]
}

// TrySubmit sends consecutive orders as one run, and returns the next sequence number.
func (s *Shard) TrySubmit(orders []*Order) (uint64, error) {
	run := &sequencerapi.Run{Shard: s.number, FirstSequence: orders[0].Sequence}
	for run.DecidedSequence < uint64(len(s.Orders)) && s.Orders[run.DecidedSequence].Serial != 0 {
		run.DecidedSequence++
	}
	for _, order := range orders {
		run.Entries = append(run.Entries, order.RunEntry)
	}
	reply, err := sequencerapi.Submit.Call(s.Sequencer, run, Timeout)
	if err != nil {
		return 0, err
	}
	return reply.NextSequence, nil
}

// Submit sends consecutive orders until they are accepted, after any earlier ones that the sequencer
// asks for.
func (s *Shard) Submit(orders []*Order) {
	s.cluster.t.Helper()
	next, end := orders[0].Sequence, orders[len(orders)-1].Sequence+1
	s.cluster.WaitUntil("the run is accepted", func() bool {
		accepted, err := s.TrySubmit(s.Orders[next:end])
		if !errors.Is(err, rpc.ErrOverloaded) {
			s.cluster.check(err)
			next = accepted
		}
		return next >= end
	})
}

// AwaitCertified records the outcome of consecutive orders.
func (s *Shard) AwaitCertified(orders []*Order) {
	s.cluster.t.Helper()
	s.cluster.WaitUntil("the orders are certified", func() bool {
		reply, err := sequencerapi.AwaitCertified.Call(s.Sequencer,
			&sequencerapi.AwaitCertifiedRequest{Shard: s.number, FirstSequence: orders[0].Sequence}, Timeout)
		s.cluster.check(err)
		for _, span := range reply.Spans {
			for i := 0; i < len(span.LeafHashes) && len(orders) > 0; i++ {
				if sequence := span.FirstSequence + uint64(i); sequence != orders[0].Sequence {
					s.cluster.t.Fatalf("AwaitCertified reports sequence number %d, expected %d", sequence, orders[0].Sequence)
				}
				orders[0].Serial, orders[0].LoggedHash, orders = span.FirstSerial+mtc.Serial(i), span.LeafHashes[i], orders[1:]
			}
		}
		return len(orders) == 0
	})
}

// Issue returns count new valid orders.
func (s *Shard) Issue(count int) []*Order {
	s.cluster.t.Helper()
	orders := s.Finalize(count)
	s.Submit(orders)
	s.AwaitCertified(orders)
	for _, order := range orders {
		if !order.IsValid() {
			s.cluster.t.Fatalf("order %d has the leaf hash %v, but %s has %v", order.Sequence, order.LeafHash, order.Serial.Describe(), order.LoggedHash)
		}
	}
	return orders
}

// DownloadStandalone builds the standalone certificate of a valid order from the responses of readers.
func (c *Cluster) DownloadStandalone(order *Order, readers ...*Node) []byte {
	c.t.Helper()
	caller, request := c.Dial(rpc.RoleFrontend, readers...), &readerapi.SerialRequest{Serial: order.Serial}
	proof, err := readerapi.Prove.Call(caller, request, Timeout)
	c.check(err)
	record, err := readerapi.GetBatch.Call(caller, request, Timeout)
	c.check(err)
	return c.buildCertificate(order, &mtc.Proof{
		Subtree: proof.Subtree, InclusionProof: proof.Proof, Cosignatures: record.SelectSubtree(order.Serial.Index()).Cosignatures,
	})
}

// DownloadLandmarkRelative waits for the landmark of a valid order, and builds its certificate.
func (c *Cluster) DownloadLandmarkRelative(order *Order, readers ...*Node) (certificate []byte, landmark uint64) {
	c.t.Helper()
	var proof *readerapi.LandmarkProof
	c.WaitUntil("a landmark covers "+order.Serial.Describe(), func() bool {
		var err error
		proof, err = readerapi.ProveLandmark.Call(c.Dial(rpc.RoleFrontend, readers...), &readerapi.SerialRequest{Serial: order.Serial}, Timeout)
		c.check(err)
		return proof.Ready
	})
	return c.buildCertificate(order, &mtc.Proof{Subtree: proof.Subtree, InclusionProof: proof.Proof}), proof.Landmark
}

func (c *Cluster) buildCertificate(order *Order, proof *mtc.Proof) []byte {
	certificate, err := mtc.AppendCertificate(nil, order.Entry, order.PublicKeyInfo, order.Serial, proof)
	c.check(err)
	return certificate
}

// NewPolicy returns the policy of a relying party that requires 3 of mirrors.
func (c *Cluster) NewPolicy(mirrors ...*Node) *verify.Policy {
	var verifiers []*mtc.Verifier
	for _, node := range mirrors {
		verifiers = append(verifiers, node.Signer.Verifier())
	}
	trust, err := verify.NewTrust(c.CACertificate, 3, verifiers)
	c.check(err)
	policy, err := verify.NewPolicy(trust)
	c.check(err)
	return policy
}

// FetchSnapshot updates previous, which may be nil, from the first reader.
func (c *Cluster) FetchSnapshot(policy *verify.Policy, logNumber uint16, previous *verify.Snapshot) *verify.Snapshot {
	c.t.Helper()
	client, err := logclient.New(fmt.Sprint(c.Readers[0].URL, "/", logNumber), http.DefaultClient)
	c.check(err)
	snapshot, err := client.UpdateSnapshot(c.t.Context(), policy, previous, logclient.SnapshotOptions{Time: c.Now()})
	c.check(err)
	return snapshot
}

// CheckCertificates verifies the standalone certificate of each order, as every reader serves it.
func (c *Cluster) CheckCertificates(orders ...*Order) {
	c.t.Helper()
	verifier, err := c.NewPolicy(c.Mirrors...).NewVerifier(nil)
	c.check(err)
	for _, reader := range c.Readers {
		for _, order := range orders {
			if _, err := verifier.Verify(c.DownloadStandalone(order, reader), verify.Options{Time: c.Now()}); err != nil {
				c.t.Fatalf("certificate of %s from %s: %v", order.Serial.Describe(), reader.Name, err)
			}
		}
	}
}

// Get requests a path from the node's public address.
func (n *Node) Get(path string) (status int, header http.Header, body []byte) {
	response, err := http.Get(n.URL + path)
	n.cluster.check(err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	n.cluster.check(err)
	return response.StatusCode, response.Header, body
}

// WaitForCheckpoint waits until each reader or mirror of nodes serves the given size of a log.
func (c *Cluster) WaitForCheckpoint(logNumber uint16, size uint64, nodes ...*Node) {
	c.t.Helper()
	for _, node := range nodes {
		path := fmt.Sprint("/", logNumber, "/checkpoint")
		if node.Signer != nil {
			path = "/" + mtc.OriginHash(mtc.LogOrigin(c.CA.ID(), logNumber)) + "/checkpoint"
		}
		c.WaitUntil(fmt.Sprintf("%s serves size %d of log %d", node.Name, size, logNumber), func() bool {
			_, _, body := node.Get(path)
			checkpoint, err := mtc.ParseSignedCheckpoint(body)
			return err == nil && checkpoint.Size == size
		})
	}
}
