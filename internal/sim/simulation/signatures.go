package simulation

import (
	"crypto"
	"crypto/ed25519"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"heliotrope.example/mtca/internal/api/sequencerapi"
	"heliotrope.example/mtca/internal/mirror"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/mtc"
)

// statement is what a cosignature says. A checkpoint has a timestamp.
type statement struct {
	subtree   mtc.Subtree
	hash      mtc.Hash
	timestamp uint64
}

func (s statement) String() string {
	return fmt.Sprintf("(%v, hash %v, timestamp %d)", s.subtree, s.hash, s.timestamp)
}

// parseStatement decodes a CosignedSubtree (draft-ietf-plants-merkle-tree-certs-09, Section 5.3.1).
func parseStatement(message cryptobyte.String) (parsed statement, ok bool) {
	var label []byte
	var name cryptobyte.String
	ok = message.ReadBytes(&label, 12) && string(label) == "subtree/v1\n\x00" &&
		message.ReadUint8LengthPrefixed(&name) && message.ReadUint64(&parsed.timestamp) && message.ReadUint8LengthPrefixed(&name) &&
		message.ReadUint64(&parsed.subtree.Start) && message.ReadUint64(&parsed.subtree.End) && message.CopyBytes(parsed.hash[:])
	return parsed, ok
}

// recordingKey shows every use of a key to the auditor, whether or not the signature is ever sent.
type recordingKey struct {
	*cosigner
	node  *node
	audit *auditor
	// intercept, unless it is nil, is called before each signature, and returns a function to call
	// after it, or nil.
	intercept func() (after func())

	cosignedSize uint64 // of a mirror's largest checkpoint
	durableSize  uint64 // entries that were seen on a mirror's disk; reset when it is rolled back
}

func (k *recordingKey) Public() crypto.PublicKey { return k.key.Public() }

func (k *recordingKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	if k.intercept != nil {
		if after := k.intercept(); after != nil {
			defer after()
		}
	}
	signature := ed25519.Sign(k.key, message)
	if k.node.Process() == nil {
		return signature, nil
	}
	if k.audit.checkMessage != nil {
		k.audit.checkMessage(k, message)
	} else if signed, ok := parseStatement(message); ok {
		k.audit.recordSignature(k, signed, signature)
	} else {
		k.audit.checkOtherSignature(k, message)
	}
	return signature, nil
}

// auditor checks what keys sign against what replicas have committed and mirrors have stored.
type auditor struct {
	*cluster
	// checkMessage, unless it is nil, replaces the checks of signatures, which assume one log and one history.
	checkMessage func(*recordingKey, []byte)

	confirmedRoots map[mtc.Hash]bool
	seals          map[uint64]statement // by size, as replicas applied them
	// allSeals also has those that a loss has replaced.
	allSeals map[statement]bool
	// signers contains a bit for the CA and for each mirror that has signed a statement.
	signers         map[statement]uint
	signatures      map[[ed25519.SignatureSize]byte]signatureRecord
	revocationLists map[uint64]string // the signed contents, by number
	// signingTimes contains, by index, the true time of the first checkpoint that the CA signed with that entry.
	signingTimes         []time.Time
	windows, openWindows []*signingWindow
	lastWindows          map[leadership]*signingWindow
	maxWorkLatency       time.Duration // of any sequencer replica so far

	submissions map[streamPosition]*submission
	outcomes    map[mtc.Serial]*submission

	entries   map[string]offeredEntry // by log entry
	batchEnds map[uint64]uint64       // by start, as the sequencer has published them
	published uint64                  // the size of the last published head
	landmarks []uint64                // their sizes
	revoked   map[mtc.Serial]bool
	// nextEvent is that of the last head, and checkedEvent the end of the last checked events.
	nextEvent, checkedEvent sequencerapi.EventPosition
}

type signatureRecord struct {
	signerID mtc.TrustAnchorID
	statement
}

// expectation is what clients were told about an order, which may have offered several entries.
type expectation struct {
	name      string
	serial    mtc.Serial // 0 until the order is valid
	hasFailed bool
	// isAtRisk means that the shard may have lost any part of the order, which may still have only one entry.
	isAtRisk    bool
	startTime   time.Time
	outageCount int         // of the cluster at startTime, or -1 for an entry that must be rejected
	submission  *submission // nil until a shard sends an entry
}

const caSignerBit = 1 << mirrorCount

func newAuditor(c *cluster) *auditor {
	return &auditor{
		cluster: c, confirmedRoots: make(map[mtc.Hash]bool), seals: make(map[uint64]statement), signers: make(map[statement]uint),
		signatures: make(map[[ed25519.SignatureSize]byte]signatureRecord), entries: make(map[string]offeredEntry), revoked: make(map[mtc.Serial]bool),
		allSeals: make(map[statement]bool), batchEnds: make(map[uint64]uint64), revocationLists: make(map[uint64]string),
		lastWindows: make(map[leadership]*signingWindow), submissions: make(map[streamPosition]*submission), outcomes: make(map[mtc.Serial]*submission),
	}
}

// observeSeals runs between all events, so it sees each seal that a replica could sign.
func (a *auditor) observeSeals() {
	for _, n := range a.sequencers.nodes {
		size, root, timestamp := n.sequencer.GetSeal()
		sealed := statement{mtc.Subtree{End: size}, root, timestamp}
		if size == 0 || a.seals[size] == sealed {
			continue
		}
		if !a.confirmedRoots[root] {
			a.report("I2", "%s applied a seal of size %d that no second replica confirmed", n.Name, size)
		}
		for otherSize, other := range a.seals {
			contradicts := otherSize == size || otherSize < size && other.timestamp > timestamp || otherSize > size && other.timestamp < timestamp
			if contradicts && !a.sequencers.hasLostData {
				a.report("I1", "%s applied the seal %v, which contradicts %v", n.Name, sealed, other)
			}
		}
		a.checkTimestamp("a seal", time.Unix(int64(timestamp), 0))
		a.seals[size], a.allSeals[sealed] = sealed, true
	}
}

func (a *auditor) recordSignature(key *recordingKey, signed statement, signature []byte) {
	a.counts["signature"]++
	a.signatures[[ed25519.SignatureSize]byte(signature)] = signatureRecord{key.verifier.ID(), signed}
	if key.cosigner == a.ca {
		a.checkCASignature(key.node, signed)
		a.signers[signed] |= caSignerBit
	} else {
		a.checkMirrorSignature(key, signed)
		a.signers[signed] |= 1 << slices.Index(a.mirrors, key.node)
	}
}

func (a *auditor) checkCASignature(n *node, signed statement) {
	if signed.timestamp != 0 {
		if !a.allSeals[signed] {
			a.report("I1", "%s signed the checkpoint %v, but the committed seal is %v", n.Name, signed, a.seals[signed.subtree.End])
		}
		a.recordSignedSize(signed.subtree.End)
		a.openSigningWindow(n, signed.subtree.End)
	} else if signed.subtree.End > uint64(len(a.signingTimes)) {
		a.report("I1", "%s signed the subtree %v beyond the last checkpoint, of size %d", n.Name, signed.subtree, len(a.signingTimes))
	}
}

func (a *auditor) checkMirrorSignature(key *recordingKey, signed statement) {
	size := signed.subtree.End
	if signed.timestamp != 0 {
		if size < key.cosignedSize {
			a.report("I7", "%s cosigned size %d after size %d", key.node.Name, size, key.cosignedSize)
		}
		key.cosignedSize = size
	}
	if size <= key.durableSize {
		return
	}
	store, err := a.openDurableStore(key.node)
	var hash mtc.Hash
	if err == nil {
		defer store.Close()
		hash, err = store.HashSubtree(signed.subtree)
	}
	if err != nil || hash != signed.hash {
		a.report("I3", "%s signed %v, but its synchronized data gives hash %v and error %v", key.node.Name, signed, hash, err)
	}
	key.durableSize = size
}

// openDurableStore opens a copy of what the mirror n has synchronized.
func (c *cluster) openDurableStore(n *node) (*tilestore.Store, error) {
	options := makeStoreOptions()
	options.FS = n.Disk.MountDurableCopy()
	options.Directory = mirror.GetStoreDirectory(options.FS, mirrorDirectory, c.origin)
	return tilestore.Open(options)
}

// recordValid is called when a client learns the serial number of an order.
func (a *auditor) recordValid(order *expectation, serial mtc.Serial) {
	if order.hasFailed || order.serial != 0 && order.serial != serial {
		a.report("I5", "%s has serial %d, after a failure or serial %d", order.name, serial, order.serial)
	}
	if order.serial == serial {
		return
	}
	order.serial = serial
	a.counts["certified entry"]++
	for signed, signers := range a.signers {
		if signed.timestamp == 0 && signed.subtree.Contains(serial.Index()) &&
			signers&caSignerBit != 0 && bits.OnesCount(signers) > mirrorQuorum {
			return
		}
	}
	a.report("I4", "%s is valid at index %d, which the CA and %d mirrors have not signed", order.name, serial.Index(), mirrorQuorum)
}

// checkOtherSignature checks a signed message that is not a cosignature.
func (a *auditor) checkOtherSignature(key *recordingKey, message cryptobyte.String) {
	if key.cosigner == a.ca && message.PeekASN1Tag(asn1.SEQUENCE) {
		return // a CRL
	}
	var label []byte
	var name cryptobyte.String
	var value uint64 // both statements begin with one
	ok := key.cosigner == a.ca && message.ReadBytes(&label, len(mtc.LabelSealedSize)) && message.ReadUint8LengthPrefixed(&name) && message.ReadUint64(&value)
	switch n := key.node; {
	case ok && (mtc.StatementLabel(label) == mtc.LabelSealedSize || mtc.StatementLabel(label) == mtc.LabelSeal):
		if _, isSealed := a.seals[value]; value > 0 && !isSealed {
			a.report("I1", "%s signed the sealed size %d, which no committed seal has", n.Name, value)
		}
	case ok && mtc.StatementLabel(label) == mtc.LabelRevocations:
		if applied := n.sequencer.GetCRLNumber(); value == 0 || value > applied {
			a.report("I1", "%s signed revocation list %d, but the last committed number is %d", n.Name, value, applied)
		}
		if other, found := a.revocationLists[value]; found && other != string(message) {
			a.report("I1", "%s signed other contents for revocation list %d", n.Name, value)
		}
		a.revocationLists[value] = string(message)
	default:
		a.report("I1", "%s signed a message of an unknown type, with the label %q", n.Name, label)
	}
}
