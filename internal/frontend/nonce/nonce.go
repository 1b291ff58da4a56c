// Package nonce issues anti-replay nonces (RFC 8555, Section 6.5) without storing them. A nonce is
// the number of its frontend and an encrypted counter. The key is random for each process, so a
// restart invalidates all earlier nonces instead of accepting them again.
package nonce

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"sync"
)

// WindowSize is the number of later nonces after which a nonce expires: 22 minutes at 50,000
// requests per second and frontend. The window takes 8 MiB.
const WindowSize = 1 << 26

// Nonce is the binary form of a nonce.
type Nonce [2 + aes.BlockSize]byte

// Parse reverses Nonce.String.
func Parse(text string) (n Nonce, ok bool) {
	if len(text) != base64.RawURLEncoding.EncodedLen(len(n)) {
		return n, false
	}
	size, err := base64.RawURLEncoding.Decode(n[:], []byte(text))
	return n, err == nil && size == len(n)
}

func (n Nonce) String() string { return base64.RawURLEncoding.EncodeToString(n[:]) }

// Frontend returns the number of the only frontend that can redeem n.
func (n Nonce) Frontend() uint16 { return binary.BigEndian.Uint16(n[:]) }

// Issuer issues and redeems the nonces of one frontend. It is safe for concurrent use.
type Issuer struct {
	frontend uint16
	cipher   cipher.Block

	mutex sync.Mutex
	next  uint64
	// Bit c%WindowSize is set if the latest counter c that maps to it is unredeemed.
	unredeemed []uint64
	// block is the argument of the cipher, which would move a local variable to the heap.
	block [aes.BlockSize]byte
}

// NewIssuer returns an issuer with a new key.
func NewIssuer(frontend uint16) (*Issuer, error) {
	var key [16]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	return &Issuer{frontend: frontend, cipher: block, unredeemed: make([]uint64, WindowSize/64)}, err
}

// Issue returns a new nonce.
func (i *Issuer) Issue() (n Nonce) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	counter := i.next
	i.next++
	i.unredeemed[counter%WindowSize/64] |= 1 << (counter % 64)

	binary.BigEndian.PutUint64(i.block[:], 0)
	binary.BigEndian.PutUint64(i.block[8:], counter)
	i.cipher.Encrypt(i.block[:], i.block[:])
	binary.BigEndian.PutUint16(n[:], i.frontend)
	copy(n[2:], i.block[:])
	return n
}

// Redeem reports whether this issuer issued n within the window and has not redeemed it before.
func (i *Issuer) Redeem(n Nonce) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	copy(i.block[:], n[2:])
	i.cipher.Decrypt(i.block[:], i.block[:])
	// A forged block decrypts to 64 zero bits and a counter in the window with probability 2^-102.
	if n.Frontend() != i.frontend || binary.BigEndian.Uint64(i.block[:]) != 0 {
		return false
	}
	counter := binary.BigEndian.Uint64(i.block[8:])
	word, bit := &i.unredeemed[counter%WindowSize/64], uint64(1)<<(counter%64)
	if counter >= i.next || i.next-counter > WindowSize || *word&bit == 0 {
		return false
	}
	*word &^= bit
	return true
}
