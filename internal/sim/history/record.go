// Package history defines the record of a test run: what clients and mirrors were sent and what
// they returned. It contains no verification logic, so that recorder and checker share only the format.
//
// A history is a directory of files named *.history. One process writes each file, on its own
// machine, and the files are independent partitions: all records about one account, order or nonce
// are in the same file. Each load generator writes clients-INSTANCE.history, each recording proxy
// NAME.history for its mirror, and the fault injector faults.history.
//
// A file is the line "mtca-history 1\n" followed by one encoding/gob stream of Record values. Fields
// may be added within a version. A record is written when its operation ends, so a file is in
// approximate order of end time. Times come from the recording machine's wall clock at the start of
// the process plus its monotonic clock: they are exact within a file, and comparable between files
// up to clock skew.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// Record has exactly one field set.
type Record struct {
	Order       *Order
	Certificate *Certificate
	OrderRead   *OrderRead
	Account     *AccountOperation
	Nonce       *NonceProbe
	Mirror      *MirrorExchange
	Fault       *Fault
}

// Time is microseconds since the Unix epoch.
type Time int64

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format(time.RFC3339Nano) }

// Digest is the first 8 bytes of a SHA-256 hash, big-endian. Zero means absent.
type Digest uint64

// ComputeDigest returns the Digest of data.
func ComputeDigest[T string | []byte](data T) Digest {
	hash := sha256.Sum256([]byte(data))
	return Digest(binary.BigEndian.Uint64(hash[:]))
}

// Microseconds is a duration.
type Microseconds int64

// Duration converts m.
func (m Microseconds) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// Call is one operation, including the client's retries: an attempt that lost its response may have
// taken effect even if the last attempt failed. It took effect, if at all, after Start; one that
// succeeded took effect before End.
type Call struct {
	Start, End Time
	// Status is the last HTTP status: 200 for any success of an ACME operation, and 0 if no response arrived.
	Status int
	// Problem is the ACME error type without its namespace, such as "badNonce", or empty.
	Problem string
}

// Step is a stage of an order.
type Step uint8

// Steps, in the order in which a subscriber performs them.
const (
	StepRegister  Step = iota + 1 // directory and newAccount
	StepCreate                    // newOrder
	StepAuthorize                 // the order was acknowledged; authorizations and challenges
	StepFinalize                  // finalize may have been sent; order polls
	StepDownload                  // the order was valid; certificate download
	StepVerify                    // a certificate arrived, and the subscriber REJECTED it
	StepDone                      // a certificate arrived, and the subscriber verified it
)

// Order is one attempt to obtain a certificate. It takes about 100 bytes.
type Order struct {
	// Account is the account's number in this file.
	Account uint64
	// Scheduled is the arrival time. The other times count from it, and are 0 if not reached.
	Scheduled    Time
	Acknowledged Microseconds // the newOrder response arrived
	FinalizeSent Microseconds // just before the first finalize request
	Finished     Microseconds // the certificate arrived, or the subscriber gave up
	// Step is the last step that started, or 0 if the generator dropped the arrival.
	// Status and Problem are as in Call, and say why a step before
	// StepVerify failed; Invalid means that the authorization or order was reported as invalid.
	Step    Step
	Status  int
	Problem string
	Invalid bool
	// MustFail marks an order whose challenge response was wrong on purpose. No leaf may exist for it.
	MustFail bool
	// Flood marks an order of the flooding account, to which no latency promise applies.
	Flood bool
	// URL is the Digest of the order's URL.
	URL Digest
	// Names is the Digest of the DNS names, sorted and joined by commas.
	Names Digest
	// Key is the Digest of the DER SubjectPublicKeyInfo, which is a prefix of the log entry's
	// subjectPublicKeyInfoHash. Each order has a new key, so the leaves with this key are exactly the
	// order's leaves. It is set from StepFinalize on.
	Key Digest

	// The remaining fields describe the received certificate, and are set at StepDone.
	Serial uint64
	// Issuer is the ID of the CA in dotted form, or empty for the first CA of the trust file.
	Issuer string
	// LeafHash is the first 16 bytes of the Merkle leaf hash of the entry that the certificate implies.
	LeafHash                 []byte
	SubtreeStart, SubtreeEnd uint64
	// Body is the Digest of the response body.
	Body Digest
}

// Certificate is a complete received certificate. The first certificate of each (log, subtree) and
// form is recorded, which preserves the subtree's cosignatures, and so is every certificate
// that the subscriber rejected (up to 100 per file).
type Certificate struct {
	Received Time
	Rejected bool
	PEM      []byte
	// LandmarkRelative is the form that the subscriber requested.
	LandmarkRelative bool
}

// OrderRead is a later read of an acknowledged order, followed by a download if it is valid. The
// order's own record precedes it in the file. Reads happen seconds later and again after the run.
type OrderRead struct {
	URL Digest
	// Call covers both requests and has the status of the last one.
	Call Call
	// OrderStatus is the order's status, or empty if the read failed.
	OrderStatus string
	// Serial, Issuer and Body are as in Order, and zero if no certificate was downloaded.
	Serial uint64
	Issuer string
	Body   Digest
}

// AccountAction is the kind of an AccountOperation.
type AccountAction uint8

// Account actions. All but ActionRegister are signed with the account's URL as key ID.
const (
	ActionRegister   AccountAction = iota + 1 // newAccount
	ActionRead                                // POST-as-GET to the account URL
	ActionDeactivate                          // update with status "deactivated"
	ActionNewOrder
	ActionReadOrder
	ActionFinalize // of a ready order that was never finalized before
)

// AccountOperation is a request about an account. Every registration is recorded. Only probe accounts,
// which appear in no Order record, are deactivated; afterwards they send requests to several frontends.
type AccountOperation struct {
	Account uint64
	Action  AccountAction
	Call    Call
	// URL is the Digest of the account URL that a successful ActionRegister returned, and Created
	// is whether its status was 201. An account may exist from an earlier run.
	URL     Digest
	Created bool
	// AccountStatus is the status in the response to a successful ActionRead or ActionDeactivate.
	AccountStatus string
	// Key is as in Order, for ActionFinalize.
	Key Digest
}

// NonceProbe is one signed request that was sent several times with the same nonce: concurrently to
// different frontends, and again seconds later. Each attempt is a single HTTP request without retries.
// At most one may have status 200.
type NonceProbe struct {
	Nonce    Digest
	Attempts []Call
}

// MirrorExchange is a POST request that reached the recording proxy in front of a mirror, whether or
// not the mirror received or accepted it. Bodies are the bytes of tlog-mirror and tlog-witness.
type MirrorExchange struct {
	// Mirror is the mirror's node name.
	Mirror string
	// Endpoint is "add-checkpoint", "add-entries" or "sign-subtree".
	Endpoint string
	// Call ends after the mirror responded and before the CA could read the response. Status is the
	// mirror's.
	Call Call
	// Request is the whole body, except for add-entries: there it is the first 512 bytes after
	// decompression, which include the origin, upload_start and upload_end.
	Request  []byte
	Response []byte
}

// Fault is an injected fault. It was fully in effect from Start to End.
type Fault struct {
	Kind       string
	Nodes      []string
	Start, End Time
}
