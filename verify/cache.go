package verify

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"

	"heliotrope.example/mtca/mtc"
)

// signatureCacheSlots bounds a signatureCache at about 10 MiB.
const signatureCacheSlots = 4096

// signatureCache is a direct-mapped set of verified subtree cosignatures. All
// certificates of a batch carry the same ones.
//
// It contains signatures and not "this subtree is trusted", so that the result for
// a certificate never depends on which certificates were verified before it.
type signatureCache [signatureCacheSlots]atomic.Pointer[cachedSignature]

// signatureKey determines the verification key and the signed message.
type signatureKey struct {
	cosignerIndex int
	logNumber     uint16
	subtree       mtc.Subtree
	hash          mtc.Hash
}

type cachedSignature struct {
	key       signatureKey
	signature []byte
}

func (c *signatureCache) getSlot(key signatureKey) *atomic.Pointer[cachedSignature] {
	return &c[(binary.LittleEndian.Uint64(key.hash[:])+uint64(key.cosignerIndex))%signatureCacheSlots]
}

func (c *signatureCache) contains(key signatureKey, signature []byte) bool {
	cached := c.getSlot(key).Load()
	return cached != nil && cached.key == key && bytes.Equal(cached.signature, signature)
}

func (c *signatureCache) add(key signatureKey, signature []byte) {
	c.getSlot(key).Store(&cachedSignature{key, bytes.Clone(signature)})
}
