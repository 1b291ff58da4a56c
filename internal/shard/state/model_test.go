package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/tinylib/msgp/msgp"

	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/writebuffer"
	"heliotrope.example/mtca/internal/writebuffer/buffertest"
	"heliotrope.example/mtca/mtc"
)

// testReplica applies a log as a Raft replica does, on a disk that can lose its unsynchronized writes.
type testReplica struct {
	*State
	buffer *writebuffer.Buffer
	// Once remainingWrites reaches 0, crashedDisk is what a loss of power would leave at that moment.
	remainingWrites atomic.Int64
	crashedDisk     atomic.Pointer[vfs.MemFS]
}

// cloneableDisk keeps CrashClone from running during Link, which takes the same read lock twice.
type cloneableDisk struct {
	*vfs.MemFS
	mutex sync.Mutex
}

func (d *cloneableDisk) Link(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Link(oldName, newName)
}

var appliedCountKey = []byte{1}

func startTestReplica(t *testing.T, files *vfs.MemFS, log [][]byte, seed uint64) *testReplica {
	r, disk := &testReplica{State: New(0, Observer{})}, &cloneableDisk{MemFS: files}
	r.buffer = buffertest.Open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && r.remainingWrites.Add(-1) == 0 {
			disk.mutex.Lock()
			defer disk.mutex.Unlock()
			r.crashedDisk.Store(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(seed % 2 * 50), RNG: rand.New(rand.NewPCG(seed, 0))}))
		}
		return nil
	})))
	testutil.RequireNoError(t, r.buffer.LoadBounds())
	testutil.RequireNoError(t, r.Load(r.buffer))
	appliedCount, _ := binary.Uvarint(testutil.Must(r.buffer.Get(appliedCountKey)))
	for count := int(appliedCount) + 1; count <= len(log); count++ {
		r.applyLast(t, log[:count])
	}
	return r
}

func (r *testReplica) applyLast(t *testing.T, log [][]byte) {
	testutil.RequireNoError(t, r.buffer.Update(func() error {
		_, err := r.Apply(r.buffer, log[len(log)-1])
		r.FinishEntry(r.buffer)
		r.buffer.Set(appliedCountKey, binary.AppendUvarint(nil, uint64(len(log))))
		return err
	}))
}

func (r *testReplica) readAllKeys(t *testing.T) map[string]string {
	contents := map[string]string{}
	for table := range byte(0xff) {
		testutil.RequireNoError(t, r.buffer.Scan([]byte{table}, []byte{table + 1}, func(key, value []byte) (bool, error) {
			contents[string(key)] = string(value)
			return true, nil
		}))
	}
	return contents
}

// modelOrder has one identifier, and reuses no authorization.
type modelOrder struct {
	shardapi.OrderState
	replacement shardapi.OrderID
}

// model stores every order for ever, and computes each result by a search of all of them.
type model struct {
	*testing.T
	random   *rand.Rand
	now      time.Time
	log      [][]byte
	replicas [2]*testReplica // The second one flushes and crashes.

	orders, validated, finalized []*modelOrder // each in the order of the commands
	certifiedCount               int
}

func (m *model) commit(kind byte, message msgp.Marshaler) {
	m.log = append(m.log, testutil.Must(AppendCommand(nil, kind, m.now, message)))
	for _, replica := range m.replicas {
		replica.applyLast(m.T, m.log)
	}
}

// selectOrder returns one of the last count orders.
func (m *model) selectOrder(count int) *modelOrder {
	return m.orders[len(m.orders)-1-m.random.IntN(min(count, len(m.orders)))]
}

func (m *model) getAge(id shardapi.OrderID) time.Duration { return m.now.Sub(id.CreatedAt()) }

func (m *model) createOrder() {
	order := shardapi.Order{ID: shardapi.FirstOrderID(0, m.now), Account: shardapi.AccountID{11: byte(m.random.IntN(2))}, IsPlacedByName: true}
	binary.BigEndian.PutUint64(order.ID[8:], m.random.Uint64())
	order.Identifiers = []acme.Identifier{{Type: acme.IdentifierDNS, Value: fmt.Sprint(m.random.IntN(1+m.random.IntN(30)), ".test")}}
	order.AttemptKeys = []uint64{m.random.Uint64N(20)}
	request := &shardapi.CreateOrderRequest{Order: order, Charges: []shardapi.QuotaRequest{{Key: order.AttemptKeys[0], Count: 100, Period: 100 * time.Hour, Action: shardapi.ActionCount}}}
	var replaced *modelOrder
	if len(m.orders) > 0 && m.random.IntN(2) == 0 {
		if replaced = m.selectOrder(60); m.getAge(replaced.Order.ID) > 7*24*time.Hour {
			return
		}
		request.Replaced = &replaced.Order.ID
	}
	m.commit(CommandCreateOrder, request)
	if replaced != nil {
		isOwner := func(o *modelOrder) bool { return o.Order.ID == replaced.replacement }
		if index := slices.IndexFunc(m.orders, isOwner); replaced.replacement != (shardapi.OrderID{}) && (index < 0 || m.orders[index].Status(m.now) != acme.StatusInvalid) {
			m.checkOrder(order.ID, nil)
			return
		}
		replaced.replacement = order.ID
	}
	m.orders = append(m.orders, &modelOrder{OrderState: shardapi.OrderState{Order: order, Validations: make([]shardapi.Validation, 1)}})
}

func (m *model) claimReplacement(o *modelOrder) {
	claim := &shardapi.ReplacementClaim{Replaced: o.Order.ID, Replacement: shardapi.FirstOrderID(1, m.now)}
	if m.random.IntN(2) == 0 {
		claim.Previous = o.replacement
	}
	if m.commit(CommandClaimReplacement, claim); claim.Previous == o.replacement {
		o.replacement = claim.Replacement
	}
}

func (m *model) recordValidation(o *modelOrder, stage shardapi.ValidationStage) {
	next, current := shardapi.Validation{Stage: stage}, &o.Validations[0]
	if stage == shardapi.ValidationSucceeded {
		next.Time = m.now.Unix()
	}
	m.commit(CommandRecordValidation, &shardapi.ValidationRequest{ID: o.Order.AuthorizationID(0), Validation: next})
	switch status := current.Status(&o.Order, m.now); {
	case stage == shardapi.ValidationDeactivated && (status == acme.StatusPending || status == acme.StatusValid):
		current.Stage = stage
	case status == acme.StatusPending:
		if *current = next; stage == shardapi.ValidationSucceeded {
			m.validated = append(m.validated, o)
		}
	}
}

func (m *model) finalizeOrder(o *modelOrder) {
	m.commit(CommandFinalizeOrder, &shardapi.FinalizeRequest{Stage: shardapi.FinalizationSequenced, Issuance: shardapi.Issuance{Order: o.Order.ID}})
	if o.Status(m.now) == acme.StatusReady {
		o.Finalization, o.Time = shardapi.Finalization{Stage: shardapi.FinalizationSequenced}, m.now.Unix()
		m.finalized = append(m.finalized, o)
	}
}

func (m *model) certifyBacklog() {
	backlog := m.finalized[m.certifiedCount:]
	if len(backlog) == 0 {
		return
	}
	added := Span{FirstSequence: uint64(m.certifiedCount), Count: uint64(len(backlog)), FirstSerial: mtc.NewSerial(1, 2*uint64(m.certifiedCount))}
	command := &CertifiedCommand{Spans: []Span{added}}
	for i, o := range backlog {
		if o.Serial = added.FirstSerial + mtc.Serial(i); m.random.IntN(10) == 0 {
			command.Rejected = append(command.Rejected, o.Order.ID)
			o.Serial, o.Finalization.Stage = 0, shardapi.FinalizationFailed
		}
	}
	m.certifiedCount = len(m.finalized)
	m.commit(CommandCertified, command)
}

func (m *model) advanceTime(startsLayout bool) {
	m.certifyBacklog()
	m.now = m.now.Add(time.Duration(1+m.random.IntN(3*60*60)) * time.Second)
	command := &CertifiedCommand{SetsTime: true}
	if proposer := m.replicas[1]; startsLayout {
		command.Layout = testutil.Must(proposer.DescribeLayout(proposer.buffer, m.now))
	}
	m.commit(CommandCertified, command)
	m.commit(CommandExpire, &ExpireCommand{IssuanceRetentionSeconds: 12 * 24 * 60 * 60, RunningTime: time.Duration(m.now.UnixNano())})
}

// checkOrder expects no order if expected is nil.
func (m *model) checkOrder(id shardapi.OrderID, expected *modelOrder) {
	for _, r := range m.replicas {
		actual := testutil.Must(r.Orders.GetState(r.buffer, id))
		if (actual == nil) != (expected == nil) || actual != nil && (actual.CurrentStatus() != expected.Status(m.now) || actual.Serial != expected.Serial) {
			m.Fatalf("command %d: order %v is %+v, expected %+v", len(m.log), id, actual, expected)
		}
	}
}

// checkIndexes asks about the account and the name of o.
func (m *model) checkIndexes(r *testReplica, o *modelOrder) {
	var expectedReuse []shardapi.AuthorizationID
	for _, source := range m.validated {
		if v := source.Validations[0]; source.Order.Account == o.Order.Account && source.Order.Identifiers[0] == o.Order.Identifiers[0] &&
			v.Stage == shardapi.ValidationSucceeded && m.now.Sub(time.Unix(v.Time, 0)) <= shardapi.ReusePeriod {
			expectedReuse = []shardapi.AuthorizationID{source.Order.AuthorizationID(0)}
		}
	}
	probe := o.Order
	testutil.RequireNoError(m, r.Controls.FindReusable(r.buffer, &probe, m.now))
	if testutil.RequireNoError(m, r.Controls.ConfirmReused(r.buffer, &probe)); !slices.Equal(probe.Reused, expectedReuse) {
		m.Fatalf("command %d: %v reuses %v, expected %v", len(m.log), probe.Identifiers, probe.Reused, expectedReuse)
	}

	expectedPrecedent, mayBeDeleted := shardapi.PrecedentNone, false
	for _, earlier := range m.finalized {
		if age := m.now.Sub(time.Unix(earlier.Time, 0)); earlier.Order.Identifiers[0] == o.Order.Identifiers[0] && age <= MaxRecordAge {
			expectedPrecedent, mayBeDeleted = shardapi.PrecedentOtherAccount, age > shardapi.OrderRetention
			if earlier.Order.Account == o.Order.Account {
				expectedPrecedent = shardapi.PrecedentSameAccount
			}
		}
	}
	if actual := testutil.Must(r.Renewals.FindPrecedent(r.buffer, o.Order.Account, o.Order.Identifiers, m.now)); actual != expectedPrecedent && !mayBeDeleted {
		m.Fatalf("command %d: %v has the precedent %d, expected %d", len(m.log), probe.Identifiers, actual, expectedPrecedent)
	}

	actual := testutil.Must(r.Renewals.FindReplacement(r.buffer, o.Order.ID, false))
	if actual != o.replacement && m.getAge(o.replacement) <= shardapi.OrderRetention || actual != o.replacement && actual != (shardapi.OrderID{}) && m.getAge(actual) <= shardapi.OrderRetention {
		m.Fatalf("command %d: %v is replaced by %v, expected %v", len(m.log), o.Order.ID, actual, o.replacement)
	}
}

func (m *model) checkList(r *testReplica, account shardapi.AccountID) {
	var expected, actual []shardapi.OrderID
	for _, o := range m.orders {
		if o.Order.Account == account && m.getAge(o.Order.ID) <= maxListedAge && o.Status(m.now) != acme.StatusInvalid {
			expected = append(expected, o.Order.ID)
		}
	}
	slices.SortFunc(expected, func(x, y shardapi.OrderID) int { return bytes.Compare(x[:], y[:]) })
	for after := new(shardapi.OrderID); after != nil; {
		page := testutil.Must(r.Orders.List(r.buffer, &shardapi.ListOrdersRequest{Account: account, After: *after}))
		actual, after = append(actual, page.Orders...), page.Last
	}
	if !slices.Equal(actual, expected) {
		m.Fatalf("command %d: the list has %d orders, expected %d others", len(m.log), len(actual), len(expected))
	}
}

func (m *model) checkState() {
	o := m.selectOrder(1 + m.random.IntN(len(m.orders)))
	switch age := m.getAge(o.Order.ID); {
	case age <= shardapi.OrderRetention:
		m.checkOrder(o.Order.ID, o)
	case age > MaxRecordAge:
		m.checkOrder(o.Order.ID, nil)
	}
	for _, r := range m.replicas {
		m.checkIndexes(r, o)
		if m.random.IntN(100) == 0 {
			m.checkList(r, o.Order.Account)
		}
	}
}

// flushOrCrash flushes the second replica, and restarts it if it has lost power meanwhile.
func (m *model) flushOrCrash() {
	r := m.replicas[1]
	r.remainingWrites.Store(1 + m.random.Int64N(300))
	testutil.RequireNoError(m, r.buffer.Flush())
	if disk := r.crashedDisk.Load(); disk != nil {
		m.replicas[1] = startTestReplica(m.T, disk, m.log, m.random.Uint64())
	}
}

// Each seed covers about 20 days. Its commands are those of earlier format versions up to a step that differs by seed.
func TestStateMatchesAModelAcrossCrashesAndTheUpgrade(t *testing.T) {
	const stepCount = 6000
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{T: t, random: rand.New(rand.NewPCG(seed, 5)), now: time.Unix(1_800_000_000, 0)}
			m.replicas = [2]*testReplica{startTestReplica(t, vfs.NewCrashableMem(), nil, 0), startTestReplica(t, vfs.NewCrashableMem(), nil, 0)}
			m.advanceTime(seed == 0)
			m.createOrder()
			for step := range stepCount {
				switch choice := m.random.IntN(200); {
				case choice < 1:
					m.flushOrCrash()
				case choice < 12:
					m.advanceTime(step >= int(seed)*stepCount/5)
				case choice < 16:
					m.certifyBacklog()
				case choice < 20:
					m.claimReplacement(m.selectOrder(60))
				case choice < 26:
					m.recordValidation(m.selectOrder(3), shardapi.ValidationFailed)
				case choice < 40:
					m.recordValidation(m.selectOrder(20), shardapi.ValidationDeactivated)
				case choice < 95:
					m.recordValidation(m.selectOrder(4), shardapi.ValidationSucceeded)
				case choice < 140:
					m.finalizeOrder(m.selectOrder(6))
				default:
					m.createOrder()
				}
				m.checkState()
			}
			if !maps.Equal(m.replicas[0].readAllKeys(t), m.replicas[1].readAllKeys(t)) {
				t.Error("the replicas have different keys")
			}
			if m.getAge(m.orders[0].Order.ID) < 18*24*time.Hour || len(m.finalized) < stepCount/20 {
				t.Errorf("the seed covers %v and %d certificates", m.getAge(m.orders[0].Order.ID), len(m.finalized))
			}
		})
	}
}
