package check

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/json/v2"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/sim/history"
	"heliotrope.example/mtca/internal/testlog"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

const (
	// The fixture's log has a full and a partial tile. Entry 0 has the key of testlog's certificates.
	logSize = 300
	// One order arrives each second from time 0. The mirrors' outage comes after the last.
	second      = history.Time(1_000_000)
	outageStart = 1000 * second
	outageEnd   = 1100 * second
	// probeAccount is deactivated at time 20.
	probeAccount = 7
)

// fixture is a correct run with a case of every promise, made with the product's encoders. A test changes it, and then
// calls runCheck.
type fixture struct {
	t       testing.TB
	ca      *testlog.CA
	log     *testlog.Log
	readers []*testlog.Server
	mirrors []*testlog.Server
	config  Config

	orders       []*history.Order // by index in the log
	failedOrder  *history.Order   // has a wrong challenge response
	delayedOrder *history.Order   // arrives during the outage, and is never finalized
	clients      []history.Record // follow the orders in the file
	exchanges    []history.Record
	faults       []history.Record
}

func newFixture(t testing.TB, scheme mtc.Scheme) *fixture {
	f := &fixture{t: t, ca: testlog.NewCA(t, scheme)}
	f.log = f.ca.NewLog(1)
	for index := range logSize {
		publicKeyInfo := generatePublicKey()
		if index == 0 {
			publicKeyInfo = testutil.Must(x509.MarshalPKIXPublicKey(f.ca.SubscriberKey.Public()))
		}
		f.addOrder(fmt.Sprintf("host-%d.test", index), publicKeyInfo)
	}
	f.log.AllocateLandmark(time.Now())
	f.failedOrder = &history.Order{Step: history.StepAuthorize, Status: 200, Invalid: true, MustFail: true, URL: 1001, Names: history.ComputeDigest("wrong.test")}
	f.delayedOrder = &history.Order{Scheduled: outageStart + second, Step: history.StepAuthorize, Status: 503, URL: 1002}
	f.faults = []history.Record{
		{Fault: &history.Fault{Kind: "kill", Nodes: []string{"mirror-1", "mirror-2"}, Start: outageStart - 50*second, End: outageEnd}},
		{Fault: &history.Fault{Kind: "pause", Nodes: []string{"mirror-3", "shard-1-1"}, Start: outageStart, End: outageEnd + 50*second}},
	}
	f.clients = []history.Record{{Certificate: f.buildCertificate(f.log, f.ca.SelectSigners(0, 2, 4))}}
	f.addAccountOperation(history.ActionRegister, 10, 200, "")
	f.addAccountOperation(history.ActionRead, 15, 200, "")
	f.addAccountOperation(history.ActionDeactivate, 20, 200, "").AccountStatus = "deactivated"
	f.addAccountOperation(history.ActionFinalize, 25, 403, "unauthorized").Key = 1
	f.addOrderRead(f.orders[5], 200, "valid")
	f.addNonceProbe(200, 400)
	for index, size := range []uint64{100, 200} {
		f.addCheckpointExchange(f.log, size, 5000+size, 200)
		f.addUploadExchange(f.log, size, history.Time(index)*10*second)
		f.addSubtreeExchange(f.log, size)
	}

	f.config = Config{Trust: filepath.Join(t.TempDir(), "trust.json"), Mirrors: map[string]string{}}
	f.checkError(os.WriteFile(f.config.Trust, testutil.Must(json.Marshal(f.ca.Trust)), 0o644))
	for range 2 {
		f.readers = append(f.readers, f.ca.NewServer())
		f.config.Readers = append(f.config.Readers, f.readers[len(f.readers)-1].URL)
	}
	for index := range f.ca.Mirrors {
		f.mirrors = append(f.mirrors, f.ca.NewServer())
		f.config.Mirrors[fmt.Sprint("mirror-", index+1)] = f.mirrors[index].URL
	}
	f.publishLog(f.log)
	return f
}

func (f *fixture) checkError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func generatePublicKey() []byte {
	return testutil.Must(x509.MarshalPKIXPublicKey(testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)).Public()))
}

func (f *fixture) buildEntry(name string, publicKeyInfo []byte) []byte {
	decoded := testutil.Must(mtc.ParseEntry(f.ca.NewEntry(name, time.Unix(0, 0))))
	f.checkError(decoded.SetPublicKey(publicKeyInfo))
	return testutil.Must(decoded.Marshal())
}

func (f *fixture) addOrder(name string, publicKeyInfo []byte) {
	encoded := f.buildEntry(name, publicKeyInfo)
	index, leafHash := f.log.Append(encoded), mtc.HashLeaf(encoded)
	f.orders = append(f.orders, &history.Order{
		Scheduled: history.Time(index) * second, FinalizeSent: 1000, Finished: 500_000, Step: history.StepDone, Status: 200,
		URL: history.Digest(index + 1), Names: history.ComputeDigest(name), Key: history.ComputeDigest(publicKeyInfo),
		Serial: uint64(mtc.NewSerial(1, index)), LeafHash: leafHash[:16], SubtreeEnd: logSize, Body: history.Digest(index + 1),
	})
}

func (f *fixture) publishLog(log *testlog.Log) {
	for _, reader := range f.readers {
		reader.Publish(log, testlog.View{})
	}
	for index := range f.mirrors {
		f.publishOnMirror(index, log, 0)
	}
}

func (f *fixture) publishOnMirror(index int, log *testlog.Log, size uint64) {
	f.mirrors[index].Publish(log, testlog.View{Size: size, Signers: f.ca.SelectSigners(index)})
}

// appendEntry publishes a log with one more entry.
func (f *fixture) appendEntry(encoded []byte) {
	f.log.Append(encoded)
	f.publishLog(f.log)
}

// forkLog returns a log of the same size that differs from index 50.
func (f *fixture) forkLog() *testlog.Log {
	fork := f.log.Fork(50)
	fork.Grow(logSize-50, "fork.test", time.Now())
	return fork
}

func (f *fixture) buildCertificate(log *testlog.Log, signers []*mtc.Signer) *history.Certificate {
	return encodeCertificate(log.BuildCertificate(0, mtc.Subtree{End: logSize}, signers))
}

func encodeCertificate(der []byte) *history.Certificate {
	return &history.Certificate{PEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})}
}

// addLandmarkCertificate records a proof of entry 0 in [0, end) of log. The landmark's subtrees are [0, 256) and [256, 300).
func (f *fixture) addLandmarkCertificate(log *testlog.Log, end uint64, signers ...*mtc.Signer) *history.Certificate {
	record := encodeCertificate(log.BuildCertificate(0, mtc.Subtree{End: end}, signers))
	record.LandmarkRelative = true
	f.clients = append(f.clients, history.Record{Certificate: record})
	return record
}

func makeCall(start history.Time, status int, problem string) history.Call {
	return history.Call{Start: start, End: start + second, Status: status, Problem: problem}
}

func (f *fixture) addAccountOperation(action history.AccountAction, startSeconds history.Time, status int, problem string) *history.AccountOperation {
	operation := &history.AccountOperation{Account: probeAccount, Action: action, Call: makeCall(startSeconds*second, status, problem)}
	f.clients = append(f.clients, history.Record{Account: operation})
	return operation
}

func (f *fixture) addOrderRead(order *history.Order, status int, orderStatus string) *history.OrderRead {
	read := &history.OrderRead{URL: order.URL, Call: makeCall(history.Time(2000+2*len(f.clients))*second, status, ""), OrderStatus: orderStatus}
	if orderStatus == "valid" {
		read.Serial, read.Body = order.Serial, order.Body
	}
	f.clients = append(f.clients, history.Record{OrderRead: read})
	return read
}

func (f *fixture) addNonceProbe(statuses ...int) {
	probe := new(history.NonceProbe)
	for _, status := range statuses {
		probe.Attempts = append(probe.Attempts, makeCall(0, status, ""))
	}
	f.clients = append(f.clients, history.Record{Nonce: probe})
}

func (f *fixture) addExchange(endpoint string, call history.Call, request, response []byte) *history.MirrorExchange {
	exchange := &history.MirrorExchange{Mirror: "mirror-1", Endpoint: endpoint, Call: call, Request: request, Response: response}
	f.exchanges = append(f.exchanges, history.Record{Mirror: exchange})
	return exchange
}

func (f *fixture) addCheckpointExchange(log *testlog.Log, size, timestamp uint64, status int) {
	signed := log.SignCheckpoint(size, nil)
	signed.Signatures = append(signed.Signatures, testutil.Must(f.ca.Signer.SignCheckpoint(signed.Checkpoint, timestamp)))
	f.addExchange("add-checkpoint", makeCall(6000*second, status, ""), append([]byte("old 0\n\n"), signed.Marshal()...), nil)
}

func (f *fixture) addUploadExchange(log *testlog.Log, size uint64, start history.Time) *history.MirrorExchange {
	request := append([]byte{byte(len(log.Origin()))}, log.Origin()...)
	request = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(request, 0), size)
	signed := log.SignCheckpoint(size, nil)
	signed.Signatures = append(signed.Signatures, testutil.Must(f.ca.Mirrors[0].SignCheckpoint(signed.Checkpoint, uint64(start/second)+1)))
	_, signatureLine, _ := bytes.Cut(signed.Marshal(), []byte("\n\n"))
	return f.addExchange("add-entries", makeCall(start, 200, ""), request, signatureLine)
}

// addSubtreeExchange takes the subtree from log, and the checkpoint from the final log.
func (f *fixture) addSubtreeExchange(log *testlog.Log, size uint64) *history.MirrorExchange {
	requested := mtc.Subtree{Start: 64, End: 100}
	hash := testutil.Must(log.Store.HashSubtree(requested))
	request := fmt.Appendf(nil, "subtree 64 100\n%s\n\n%s", base64.StdEncoding.EncodeToString(hash[:]), f.log.SignCheckpoint(size, f.ca.Mirrors[:1]).Marshal())
	signature := testutil.Must(f.ca.Mirrors[0].SignSubtree(log.Origin(), requested, hash))
	return f.addExchange("sign-subtree", makeCall(0, 200, ""), request, []byte(base64.StdEncoding.EncodeToString(signature)+"\n"))
}

func wrapOrders(orders ...*history.Order) (records []history.Record) {
	for _, order := range orders {
		records = append(records, history.Record{Order: order})
	}
	return records
}

func (f *fixture) checkPartitions(partitions map[string][]history.Record) *Summary {
	f.t.Helper()
	config := f.config
	for name, records := range partitions {
		if config.History == "" {
			config.History = f.t.TempDir()
		}
		writer := testutil.Must(history.Create(config.History, name))
		for _, record := range records {
			writer.Write(record)
		}
		f.checkError(writer.Close())
	}
	summary, err := Run(f.t.Context(), config)
	f.checkError(err)
	return summary
}

func (f *fixture) runCheck() []Result {
	f.t.Helper()
	clients := append(wrapOrders(append(f.orders, f.failedOrder, f.delayedOrder)...), f.clients...)
	return f.checkPartitions(map[string][]history.Record{"clients-0": clients, "mirror-1": f.exchanges, history.FaultPartition: f.faults}).Evaluate(true)
}
