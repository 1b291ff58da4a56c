//go:build cgo

// Package pkcs11token uses one key of a PKCS #11 token. It loads the vendor's module into the process, so only
// mtca-pkcs11 imports it.
package pkcs11token

import (
	"crypto"
	"errors"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"github.com/miekg/pkcs11"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/signingkey"
)

// sessionCount bounds the signatures in progress.
const sessionCount = 4

// Token is a signingkey.Service. It is never closed: the process exits instead.
type Token struct {
	module *pkcs11.Ctx
	slot   uint
	label  string
	// session is for everything but signatures. Those take one of sessions, because each allows one operation at a time.
	session  pkcs11.SessionHandle
	sessions chan pkcs11.SessionHandle

	privateKey pkcs11.ObjectHandle
	algorithm  *algorithm
}

// Open implements signingkey.Service.
func (t *Token) Open(reference signingkey.Reference, _ *struct{}) error {
	if err := t.LogIn(reference, false); err != nil {
		return err
	}
	publicKey, err := reference.ParsePublicKey()
	if err != nil {
		return err
	}
	return t.SelectKey(publicKey)
}

// LogIn loads the module, and opens a session with the token.
func (t *Token) LogIn(reference signingkey.Reference, isWritable bool) (err error) {
	pin, err := readPIN(reference.PINFile)
	if err != nil {
		return err
	}
	for _, variable := range reference.Environment {
		if name, value, found := strings.Cut(variable, "="); !found || os.Setenv(name, value) != nil {
			return fmt.Errorf("the environment has the element %q, expected NAME=VALUE", variable)
		}
	}
	if t.module, t.label = pkcs11.New(reference.Module), reference.Label; t.module == nil {
		return fmt.Errorf("%s is not a PKCS #11 module that this machine can load", reference.Module)
	}
	var options []pkcs11.InitializeOption
	if reference.Parameters != "" {
		options = append(options, pkcs11.InitializeWithReserved(unsafe.Pointer(&append([]byte(reference.Parameters), 0)[0])))
	}
	if err := t.module.Initialize(options...); err != nil {
		return fmt.Errorf("initializing %s: %w", reference.Module, err)
	}
	if t.slot, err = t.findSlot(reference.Token); err != nil {
		return err
	}
	flags := uint(pkcs11.CKF_SERIAL_SESSION)
	if isWritable {
		flags |= pkcs11.CKF_RW_SESSION
	}
	if t.session, err = t.module.OpenSession(t.slot, flags); err != nil {
		return fmt.Errorf("opening a session: %w", err)
	}
	switch err := t.module.Login(t.session, pkcs11.CKU_USER, pin); {
	case err == nil, errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)):
		return nil
	case errors.Is(err, pkcs11.Error(pkcs11.CKR_PIN_INCORRECT)):
		return fmt.Errorf("%w in %s", signingkey.ErrPINRejected, reference.PINFile)
	default:
		return fmt.Errorf("logging in: %w", err)
	}
}

func readPIN(path string) (string, error) {
	content, err := secretfile.Read(path)
	if err != nil {
		return "", err
	}
	text, err := inputfile.DecodeText(content)
	pin := strings.TrimSpace(string(text))
	if err != nil || pin == "" || strings.Contains(pin, "\n") {
		return "", fmt.Errorf("%s does not contain a PIN as one line of text", path)
	}
	return pin, nil
}

func (t *Token) findSlot(label string) (uint, error) {
	slots, err := t.module.GetSlotList(true)
	if err != nil {
		return 0, fmt.Errorf("listing the tokens: %w", err)
	}
	var matches []uint
	var labels []string
	for _, slot := range slots {
		if info, err := t.module.GetTokenInfo(slot); err == nil && info.Label != "" {
			if labels = append(labels, info.Label); info.Label == label {
				matches = append(matches, slot)
			}
		}
	}
	if len(matches) != 1 {
		return 0, fmt.Errorf("the module has the tokens %q, expected one with the label %q", labels, label)
	}
	return matches[0], nil
}

// findObjects returns at most two objects of class that have the key's label.
func (t *Token) findObjects(class uint) ([]pkcs11.ObjectHandle, error) {
	template := []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_LABEL, t.label)}
	if err := t.module.FindObjectsInit(t.session, template); err != nil {
		return nil, err
	}
	objects, _, err := t.module.FindObjects(t.session, 2)
	return objects, errors.Join(err, t.module.FindObjectsFinal(t.session))
}

func (t *Token) findKey(class uint, description string) (pkcs11.ObjectHandle, error) {
	objects, err := t.findObjects(class)
	if err != nil {
		return 0, fmt.Errorf("finding the %s: %w", description, err)
	}
	if len(objects) != 1 {
		return 0, fmt.Errorf("found %d %ss with the label %q, expected 1", len(objects), description, t.label)
	}
	return objects[0], nil
}

// SelectKey prepares Sign for the private key with the label, which has the algorithm of publicKey.
func (t *Token) SelectKey(publicKey crypto.PublicKey) (err error) {
	if t.algorithm, err = selectAlgorithm(publicKey); err != nil {
		return err
	}
	if t.privateKey, err = t.findKey(pkcs11.CKO_PRIVATE_KEY, "private key"); err != nil {
		return err
	}
	t.sessions = make(chan pkcs11.SessionHandle, sessionCount)
	for range sessionCount {
		session, err := t.module.OpenSession(t.slot, pkcs11.CKF_SERIAL_SESSION)
		if err != nil {
			return fmt.Errorf("opening a session: %w", err)
		}
		t.sessions <- session
	}
	return nil
}

// Sign implements signingkey.Service. Without a parameter, both mechanisms sign the message itself with an empty context.
func (t *Token) Sign(message []byte, signature *[]byte) (err error) {
	session := <-t.sessions
	defer func() { t.sessions <- session }()
	if err := t.module.SignInit(session, []*pkcs11.Mechanism{pkcs11.NewMechanism(t.algorithm.signMechanism, nil)}, t.privateKey); err != nil {
		return err
	}
	*signature, err = t.module.Sign(session, message)
	return err
}
