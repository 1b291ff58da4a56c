package raftgroup

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heliotrope.example/mtca/internal/eventloop"
	"heliotrope.example/mtca/internal/raftgroup/statedb"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/internal/testutil"
)

// recordMachine writes as a shard does: each command under a sequential key, and two of three
// commands into one of two indexes with random keys.
type recordMachine struct{ commandCount uint64 }

func (m *recordMachine) Load(state pebble.Reader) error {
	iterator, err := state.NewIter(&pebble.IterOptions{LowerBound: []byte("r")})
	if err != nil {
		return err
	}
	if m.commandCount = 0; iterator.Last() {
		m.commandCount = binary.BigEndian.Uint64(iterator.Key()[1:])
	}
	return iterator.Close()
}

func (m *recordMachine) Apply(batch *pebble.Batch, command []byte) (any, error) {
	m.commandCount++
	key := binary.BigEndian.AppendUint64([]byte("r"), m.commandCount)
	if table := m.commandCount % 3; table > 0 {
		if err := batch.Set(append([]byte{'a' + byte(table)}, command[:16]...), key, nil); err != nil {
			return nil, err
		}
	}
	return nil, batch.Set(key, command, nil)
}

func (*recordMachine) SetLeader(bool) {}

// networkGroup is three replicas with real loops, disks and TLS connections on loopback.
type networkGroup struct {
	tb       testing.TB
	configs  []Config
	replicas []*Replica
}

func startNetworkGroup(tb testing.TB, limits Limits, deferCommitNotices bool) *networkGroup {
	tb.Helper()
	g := &networkGroup{tb: tb, configs: make([]Config, 3), replicas: make([]*Replica, 3)}
	tlsConfig := makeTLSConfig(tb)
	var addresses []string
	for i := range g.configs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			tb.Fatal(err)
		}
		addresses = append(addresses, listener.Addr().String())
		g.configs[i] = Config{
			FS: vfs.Default, Directory: tb.TempDir(), ID: uint64(i + 1), Peers: make(map[uint64]rpc.Caller), Mux: rpc.NewMux(), Limits: limits,
			DeferCommitNotices: deferCommitNotices,
			Logger:             slog.New(slog.NewTextHandler(tb.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		}
		server := rpc.NewServer(g.configs[i].Mux, tlsConfig)
		go func() { _ = server.Serve(listener) }() // A failure shows as a group that is never ready.
		tb.Cleanup(server.Close)
	}
	for i := range g.configs {
		dialer, loop := rpc.NewDialer(tlsConfig.Clone), eventloop.New()
		tb.Cleanup(loop.Stop)
		for j, address := range addresses {
			client := dialer.Dial(address)
			tb.Cleanup(client.Close)
			g.configs[i].Peers[uint64(j+1)] = client
		}
		g.configs[i].Loop = loop
		g.startReplica(i)
		tb.Cleanup(func() { loop.Run(g.replicas[i].Stop) })
	}
	return g
}

func (g *networkGroup) startReplica(index int) {
	g.configs[index].StateMachine = &recordMachine{}
	var err error
	if g.replicas[index], err = Start(g.configs[index]); err != nil {
		g.tb.Fatal(err)
	}
}

// waitUntilReady returns the index of the leader.
func (g *networkGroup) waitUntilReady() (leaderIndex int) {
	testutil.WaitUntil(g.tb, 10*time.Minute, func() error {
		term := g.replicas[0].Status().Term
		for i, replica := range g.replicas {
			status := replica.Status()
			if !status.Ready || status.Term != term {
				return fmt.Errorf("replica %d: %+v", i+1, status)
			}
			leaderIndex = int(status.LeaderID - 1)
		}
		return nil
	})
	return leaderIndex
}

func makeTLSConfig(tb testing.TB) *tls.Config {
	publicKey, privateKey, keyErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject:     pkix.Name{OrganizationalUnit: []string{string(rpc.RoleShard)}},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour),
	}
	der, createErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	certificate, parseErr := x509.ParseCertificate(der)
	if err := errors.Join(keyErr, createErr, parseErr); err != nil {
		tb.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: privateKey}},
		RootCAs:      roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert, MinVersion: tls.VersionTLS13,
	}
}

func TestCloseFlushesAndStartResumes(t *testing.T) {
	g := startNetworkGroup(t, Limits{}, true)
	var leader *Replica
	testutil.WaitUntil(t, time.Minute, func() error {
		leader = g.replicas[g.waitUntilReady()]
		result := make(chan error)
		leader.config.Loop.Post(func() { leader.Propose(make([]byte, 100), func(_ any, err error) { result <- err }) })
		return <-result
	})
	applied := leader.Status().Applied
	if err := leader.Close(); err != nil {
		t.Fatal(err)
	}

	closed := &disk{config: &leader.config, fence: statedb.NewFence(vfs.Default, func(err error) { t.Error(err) })}
	contents, err := closed.open()
	if err := errors.Join(err, closed.close()); err != nil {
		t.Fatal(err)
	}
	if contents.applied.Position.Index < applied {
		t.Errorf("flushed position = %v, expected index %d or higher", contents.applied.Position, applied)
	}
	g.startReplica(int(leader.config.ID - 1))
	g.waitUntilReady()
}
