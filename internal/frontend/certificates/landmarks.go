package certificates

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/api/readerapi"
	"heliotrope.example/mtca/internal/api/shardapi"
	"heliotrope.example/mtca/internal/frontend/call"
	"heliotrope.example/mtca/internal/frontend/cluster"
	"heliotrope.example/mtca/mtc"
)

const (
	// A locator is a serial number, an epoch and a sequence number, followed by a checksum.
	locatorDataSize, locatorSize = 18, 24
	// maxDelayAge is how long a reader's report that a landmark is not due serves other requests.
	maxDelayAge = time.Second
	// locatorProofTimeout leaves time to read the order. No reader may ever have the serial number, if it is forged or was lost in a restore.
	locatorProofTimeout = 2 * time.Second
)

// ErrLocatorMismatch means that a Locator does not lead to a certificate, so that only the order can tell the response.
var ErrLocatorMismatch = errors.New("the locator does not match the order")

// Locator is the part of a landmark-relative certificate's URL that saves the read of its order (journal/landmark-downloads.md).
// A client can forge it. It then learns only whether a landmark covers a serial number, which is public.
type Locator struct {
	Order    shardapi.OrderID
	Serial   mtc.Serial
	Position shardapi.Position
}

// Format returns the text of l. Its checksum covers l.Order and owner, so that the request of another account reads the order, and is rejected.
func (l *Locator) Format(owner shardapi.AccountID) string {
	input := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(l.Serial))
	input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(input, l.Position.Epoch), l.Position.Sequence)
	checksum := sha256.Sum256(append(append(input, l.Order[:]...), owner[:]...))
	return base64.RawURLEncoding.EncodeToString(append(input, checksum[:locatorSize-locatorDataSize]...))
}

// ParseLocator reverses Locator.Format.
func ParseLocator(text string, order shardapi.OrderID, owner shardapi.AccountID) (_ Locator, ok bool) {
	encoded, _ := base64.RawURLEncoding.DecodeString(text)
	if len(encoded) != locatorSize {
		return Locator{}, false
	}
	position := shardapi.Position{Epoch: binary.BigEndian.Uint16(encoded[8:]), Sequence: binary.BigEndian.Uint64(encoded[10:])}
	locator := Locator{Order: order, Serial: mtc.Serial(binary.BigEndian.Uint64(encoded)), Position: position}
	return locator, locator.Format(owner) == text
}

// pendingLandmark says that no landmark covers serial or a later entry of its log, and that none is due before expiry.
type pendingLandmark struct {
	serial mtc.Serial
	delay  Delay
	expiry time.Time
}

type pendingLandmarkCache = atomic.Pointer[pendingLandmark]

// fetchLandmarkProof returns nil and the delay before the landmark of serial exists. Requests for recent certificates share the reader's reply.
func (a *Assembler) fetchLandmarkProof(ctx *call.Context, ca *cluster.Issuer, serial mtc.Serial) (*readerapi.LandmarkProof, Delay, error) {
	cache, startTime := a.pendingLandmarks.Get(ca, func() *pendingLandmarkCache { return new(pendingLandmarkCache) }), time.Now()
	covers := func(pending *pendingLandmark) bool {
		return pending != nil && pending.serial.LogNumber() == serial.LogNumber() && pending.serial <= serial && startTime.Before(pending.expiry)
	}
	if pending := cache.Load(); covers(pending) {
		return nil, pending.delay, nil
	}
	proof, err := readerapi.ProveLandmark.Call(&ca.Routes.Readers, &readerapi.SerialRequest{Serial: serial}, min(ctx.GetTimeout(), locatorProofTimeout))
	switch {
	case err != nil || proof.IsUnobtainable:
		return nil, Delay{}, ErrLocatorMismatch
	case proof.Ready:
		return proof, Delay{}, nil
	}
	delay := Delay{Seconds: proof.RetryAfterSeconds, JitterSeconds: proof.JitterSeconds}
	if time.Duration(delay.Seconds-1)*time.Second > maxDelayAge && !covers(cache.Load()) { // Seconds is rounded up.
		cache.Store(&pendingLandmark{serial: serial, delay: delay, expiry: startTime.Add(maxDelayAge)})
	}
	return nil, delay, nil
}

// BuildFromLocator is BuildLandmarkRelative for the certificate of owner that locator claims to name. It calls the shard only once
// the landmark exists, and then without reading the whole order. While isShardCongested, it returns congestionDelay instead.
func (a *Assembler) BuildFromLocator(
	ctx *call.Context, owner shardapi.AccountID, locator *Locator, isShardCongested bool, congestionDelay Delay,
) (Certificate, Delay, error) {
	issuers, caIndex, shard := a.view.Load().Issuers, shardapi.GetCAIndex(locator.Position.Epoch), a.view.GetShard(locator.Order.Shard())
	if caIndex >= len(issuers) || !issuers[caIndex].IsActive() || shard == nil || a.view.Now().Sub(locator.Order.CreatedAt()) >= shardapi.OrderRetention {
		return Certificate{}, Delay{}, ErrLocatorMismatch
	}
	ca := &issuers[caIndex]
	proof, delay, err := a.fetchLandmarkProof(ctx, ca, locator.Serial)
	if proof == nil {
		return Certificate{}, delay, err
	}
	if isShardCongested {
		return Certificate{}, congestionDelay, nil
	}
	reply, err := shardapi.GetValidIssuance.Call(shard, &shardapi.ValidIssuanceRequest{Position: locator.Position, Serial: locator.Serial}, ctx.GetTimeout())
	if err != nil {
		return Certificate{}, Delay{}, err
	}
	issuance := reply.Issuance
	if issuance == nil || issuance.Order != locator.Order || issuance.Account != owner {
		return Certificate{}, Delay{}, ErrLocatorMismatch
	}
	issued := &IssuedEntry{Issuer: ca, Locator: *locator, Entry: issuance.Entry, PublicKeyInfo: issuance.PublicKeyInfo}
	certificate, err := issued.newLandmarkRelative(proof)
	if errors.Is(err, errBadProof) {
		err = ErrLocatorMismatch
	}
	return certificate, Delay{}, err
}

// newLandmarkRelative checks proof, which is ready.
func (i *IssuedEntry) newLandmarkRelative(proof *readerapi.LandmarkProof) (Certificate, error) {
	if err := i.checkProof(proof.Subtree, proof.SubtreeHash, proof.Proof); err != nil {
		return Certificate{}, err
	}
	encoder, err := mtc.NewPEMEncoder(proof.Subtree, nil)
	if err != nil {
		return Certificate{}, err
	}
	properties := mtc.NewLandmarkProperties(i.Issuer.ID, i.Serial.LogNumber(), proof.Landmark)
	return Certificate{IssuedEntry: i, Properties: properties.MarshalPEM(), encoder: encoder, proof: proof.Proof}, nil
}
