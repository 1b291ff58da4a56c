//go:build cgo

package pkcs11token

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/mldsa"
	"crypto/rand"
	"fmt"

	"github.com/miekg/pkcs11"

	"heliotrope.example/mtca/mtc"
)

// Constants of PKCS #11, versions 3.0 and 3.2, which the library does not define.
const (
	attributeParameterSet = 0x61d // CKA_PARAMETER_SET
	attributeSeed         = 0x637 // CKA_SEED
	parameterSetMLDSA44   = 1     // CKP_ML_DSA_44
	derOIDEd25519         = "\x06\x03\x2b\x65\x70"
)

// algorithm is the representation of one signature scheme in a token.
type algorithm struct {
	keyType, generateMechanism, signMechanism uint
	parameters                                *pkcs11.Attribute
	publicAttribute, privateAttribute         uint
}

var algorithms = map[mtc.Scheme]*algorithm{
	mtc.SchemeEd25519Padded: {
		keyType: 0x40, generateMechanism: 0x1055, signMechanism: 0x1057, // CKK_EC_EDWARDS, CKM_EC_EDWARDS_KEY_PAIR_GEN, CKM_EDDSA
		parameters:      pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, derOIDEd25519),
		publicAttribute: pkcs11.CKA_EC_POINT, privateAttribute: pkcs11.CKA_VALUE,
	},
	mtc.SchemeMLDSA44: {
		keyType: 0x4a, generateMechanism: 0x1c, signMechanism: 0x1d, // CKK_ML_DSA, CKM_ML_DSA_KEY_PAIR_GEN, CKM_ML_DSA
		parameters:      pkcs11.NewAttribute(attributeParameterSet, parameterSetMLDSA44),
		publicAttribute: pkcs11.CKA_VALUE, privateAttribute: attributeSeed,
	},
}

func selectAlgorithm(publicKey crypto.PublicKey) (*algorithm, error) {
	if _, isEd25519 := publicKey.(ed25519.PublicKey); isEd25519 {
		return algorithms[mtc.SchemeEd25519Padded], nil
	}
	if key, isMLDSA := publicKey.(*mldsa.PublicKey); isMLDSA && key.Parameters() == mldsa.MLDSA44() {
		return algorithms[mtc.SchemeMLDSA44], nil
	}
	return nil, fmt.Errorf("the key has type %T, expected ML-DSA-44 or Ed25519", publicKey)
}

// newTemplates returns the attributes of a key pair that only signs, and whose private key cannot be read. Whether it can
// be wrapped for a backup is left to the token's policy.
func (t *Token) newTemplates(a *algorithm) (public, private []*pkcs11.Attribute, err error) {
	if existing, err := t.findObjects(pkcs11.CKO_PRIVATE_KEY); err != nil || len(existing) > 0 {
		return nil, nil, cmp.Or(err, fmt.Errorf("the token already has a private key with the label %q", t.label))
	}
	id := rand.Text()
	newTemplate := func(class uint, flags ...uint) []*pkcs11.Attribute {
		template := []*pkcs11.Attribute{
			pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, a.keyType),
			pkcs11.NewAttribute(pkcs11.CKA_LABEL, t.label), pkcs11.NewAttribute(pkcs11.CKA_ID, id),
		}
		for _, flag := range flags {
			template = append(template, pkcs11.NewAttribute(flag, true))
		}
		return template
	}
	return append(newTemplate(pkcs11.CKO_PUBLIC_KEY, pkcs11.CKA_TOKEN, pkcs11.CKA_VERIFY), a.parameters),
		newTemplate(pkcs11.CKO_PRIVATE_KEY, pkcs11.CKA_TOKEN, pkcs11.CKA_PRIVATE, pkcs11.CKA_SENSITIVE, pkcs11.CKA_SIGN), nil
}

// GenerateKey makes the token generate a key pair.
func (t *Token) GenerateKey(scheme mtc.Scheme) error {
	a := algorithms[scheme]
	public, private, err := t.newTemplates(a)
	if err != nil {
		return err
	}
	if _, _, err := t.module.GenerateKeyPair(t.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(a.generateMechanism, nil)}, public, private); err != nil {
		return fmt.Errorf("the token generates no key for %s: %w", scheme, err)
	}
	return nil
}

// ImportKey stores a private key in the token.
func (t *Token) ImportKey(key crypto.Signer) error {
	a, err := selectAlgorithm(key.Public())
	if err != nil {
		return err
	}
	var seed []byte
	switch key := key.(type) {
	case ed25519.PrivateKey:
		seed = key.Seed()
	case *mldsa.PrivateKey:
		seed = key.Bytes()
	}
	_, private, err := t.newTemplates(a)
	if err != nil {
		return err
	}
	if _, err := t.module.CreateObject(t.session, append(private, a.parameters, pkcs11.NewAttribute(a.privateAttribute, seed))); err != nil {
		return fmt.Errorf("the token does not store the key: %w", err)
	}
	return nil
}

// ReadPublicKey returns the public key with the label.
func (t *Token) ReadPublicKey(scheme mtc.Scheme) (crypto.PublicKey, error) {
	object, err := t.findKey(pkcs11.CKO_PUBLIC_KEY, "public key")
	if err != nil {
		return nil, err
	}
	attributes, err := t.module.GetAttributeValue(t.session, object, []*pkcs11.Attribute{pkcs11.NewAttribute(algorithms[scheme].publicAttribute, nil)})
	if err != nil {
		return nil, fmt.Errorf("the public key is not one for %s: %w", scheme, err)
	}
	value := attributes[0].Value
	if scheme == mtc.SchemeMLDSA44 {
		return mldsa.NewPublicKey(mldsa.MLDSA44(), value)
	}
	// Version 3.0 wraps the point in a DER OCTET STRING, and later versions do not.
	if len(value) > ed25519.PublicKeySize {
		value = bytes.TrimPrefix(value, []byte{0x04, ed25519.PublicKeySize})
	}
	if len(value) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the public key has %d bytes, expected the %d of Ed25519", len(value), ed25519.PublicKeySize)
	}
	return ed25519.PublicKey(value), nil
}
