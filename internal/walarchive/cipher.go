package walarchive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// An object is
//
//	magic (4) | key ID (8) | salt (24) | AES-256-GCM ciphertext | tag (16) | CRC-32C of the preceding bytes (4)
//
// Its AES key is derived from the archive's key, the CA, the salt and the object's name, so each key encrypts once and
// an object is valid under one name only. The checksum needs no key: it lets a store check its disk, and distinguishes
// a corrupt object from the intact object of another CA, which must not be replaced.
const (
	objectMagic  = "HWA1"
	keyIDSize    = 8
	saltSize     = 24
	headerSize   = len(objectMagic) + keyIDSize + saltSize
	tagSize      = 16
	checksumSize = 4
	trailerSize  = tagSize + checksumSize
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	zeroNonce       = make([]byte, 12)
)

// objectTag is the authentication tag of an object. It identifies the object in the log's hash chain.
type objectTag [tagSize]byte

// blobHash is a keyed hash of a blob's plaintext, so that a name reveals nothing about the content.
type blobHash [20]byte

type objectCipher struct {
	keyID, encryptionKey, hashKey []byte
}

func newObjectCipher(key []byte, ca string) *objectCipher {
	deriveKey := func(purpose string) []byte {
		return computeMAC(key, []byte("mtca wal-archive "+purpose+"\x00"), []byte(ca))
	}
	return &objectCipher{deriveKey("key ID")[:keyIDSize], deriveKey("encryption"), deriveKey("blob hash")}
}

func computeMAC(key []byte, fields ...[]byte) []byte {
	mac := hmac.New(sha256.New, key)
	for _, field := range fields {
		mac.Write(field)
	}
	return mac.Sum(nil)
}

func (c *objectCipher) hashBlob(plaintext []byte) blobHash {
	return blobHash(computeMAC(c.hashKey, plaintext))
}

func (c *objectCipher) newAEAD(name string, header []byte) cipher.AEAD {
	// Neither call fails for a key of 32 bytes.
	block, _ := aes.NewCipher(computeMAC(c.encryptionKey, header, []byte(name)))
	aead, _ := cipher.NewGCM(block)
	return aead
}

// newObjectBuffer returns a buffer to which the caller appends up to plaintextSize bytes for encryptInPlace.
func newObjectBuffer(plaintextSize int) []byte {
	return make([]byte, headerSize, headerSize+plaintextSize+trailerSize)
}

func (c *objectCipher) encryptInPlace(name string, buffer []byte) ([]byte, objectTag) {
	header := buffer[:headerSize]
	copy(header, objectMagic)
	copy(header[len(objectMagic):], c.keyID)
	rand.Read(header[headerSize-saltSize:])
	object := c.newAEAD(name, header).Seal(header, zeroNonce, buffer[headerSize:], nil)
	tag := objectTag(object[len(object)-tagSize:])
	return binary.BigEndian.AppendUint32(object, crc32.Checksum(object, castagnoliTable)), tag
}

func (c *objectCipher) encrypt(name string, plaintext []byte) []byte {
	object, _ := c.encryptInPlace(name, compressPieces([][]byte{plaintext}, 1))
	return object
}

// decrypt returns the decompressed content, and overwrites object.
func (c *objectCipher) decrypt(name string, object []byte) ([]byte, objectTag, error) {
	if err := CheckObject(object); err != nil {
		return nil, objectTag{}, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
	}
	header := object[:headerSize]
	if !bytes.HasPrefix(header, append([]byte(objectMagic), c.keyID...)) {
		return nil, objectTag{}, fmt.Errorf("%w: %s has the key ID %x, expected %x",
			ErrForeign, name, header[len(objectMagic):][:keyIDSize], c.keyID)
	}
	ciphertext := object[headerSize : len(object)-checksumSize]
	tag := objectTag(ciphertext[len(ciphertext)-tagSize:])
	plaintext, err := c.newAEAD(name, header).Open(ciphertext[:0], zeroNonce, ciphertext, nil)
	if err == nil {
		plaintext, err = decompressContent(plaintext)
	}
	if err != nil {
		return nil, objectTag{}, fmt.Errorf("%w: %s: %w", ErrCorrupt, name, err)
	}
	return plaintext, tag, nil
}

// CheckObject verifies the checksum of a stored object. It needs no key.
func CheckObject(object []byte) error {
	if len(object) < headerSize+trailerSize {
		return fmt.Errorf("the object has %d bytes, expected at least %d", len(object), headerSize+trailerSize)
	}
	end := len(object) - checksumSize
	stored := binary.BigEndian.Uint32(object[end:])
	if computed := crc32.Checksum(object[:end], castagnoliTable); computed != stored {
		return fmt.Errorf("the object's checksum is %08x, expected %08x", computed, stored)
	}
	return nil
}
