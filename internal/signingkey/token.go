package signingkey

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/mldsa"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// A signature may take signTimeout, and signTimeoutPerByte for the transfer of a large CRL.
	signTimeout        = 3 * time.Second
	signTimeoutPerByte = time.Microsecond
	openTimeout        = 15 * time.Second
	// probeInterval paces the test signatures, and the attempts to reach a failed token.
	probeInterval = 2 * time.Second
)

// ProbeMessage is signed to test a token. It is a prefix of no statement, cosignature or CRL, and its signature is discarded.
const ProbeMessage = "mtca/token-test/v1\n\x00"

// ErrPINRejected is part of the text of an error of Service.Open after which another attempt could lock the token.
var ErrPINRejected = errors.New("the token rejects the PIN")

var errWrongSignature = errors.New("the token returned a wrong signature")

// TokenKey is a crypto.Signer for a key in a token. It signs only while Run is running. It is safe for concurrent use.
type TokenKey struct {
	reference Reference
	publicKey crypto.PublicKey
	// current is the last process that passed its first probe, and failure the outcome of the last attempt that has ended.
	current atomic.Pointer[process]
	failure atomic.Pointer[error]
}

func newTokenKey(reference Reference, publicKey crypto.PublicKey) *TokenKey {
	k := &TokenKey{reference: reference, publicKey: publicKey}
	k.failure.Store(new(errors.New("logging in")))
	return k
}

// Public implements crypto.Signer.
func (k *TokenKey) Public() crypto.PublicKey { return k.publicKey }

// String returns the labels of the token and the key.
func (k *TokenKey) String() string { return k.reference.Token + "/" + k.reference.Label }

// Err returns why the key cannot sign, or nil. It does not block.
func (k *TokenKey) Err() error {
	_, err := k.getProcess()
	return err
}

func (k *TokenKey) getProcess() (*process, error) {
	p := k.current.Load()
	if p == nil {
		return nil, k.describeError(*k.failure.Load())
	}
	return p, k.describeError(context.Cause(p.ctx))
}

func (k *TokenKey) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("key %q in token %q: %w", k.reference.Label, k.reference.Token, err)
}

// Sign returns a verified signature on message, which is not hashed. It blocks for a bounded time, and not at all
// while Err returns an error.
func (k *TokenKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	p, err := k.getProcess()
	if err != nil {
		return nil, err
	}
	signature, err := k.requestSignature(p, message)
	// A token may reject one message, such as a large CRL, and still sign checkpoints.
	if _, isRejection := errors.AsType[rpc.ServerError](err); err != nil && (!isRejection || k.probe(p) != nil) {
		p.stop(err)
	}
	return signature, k.describeError(err)
}

func (k *TokenKey) requestSignature(p *process, message []byte) ([]byte, error) {
	signature, err := call[[]byte](p, "Sign", message, signTimeout+time.Duration(len(message))*signTimeoutPerByte)
	if err == nil {
		err = CheckSignature(k.publicKey, message, signature)
	}
	if err != nil {
		return nil, err
	}
	return signature, nil
}

func (k *TokenKey) probe(p *process) error {
	_, err := k.requestSignature(p, []byte(ProbeMessage))
	return err
}

// CheckSignature verifies a token's signature. A wrong Ed25519 signature can reveal the key, so it must go nowhere.
func CheckSignature(publicKey crypto.PublicKey, message, signature []byte) error {
	switch key := publicKey.(type) {
	case ed25519.PublicKey:
		if ed25519.Verify(key, message, signature) {
			return nil
		}
	case *mldsa.PublicKey:
		if mldsa.Verify(key, message, signature, nil) == nil {
			return nil
		}
	}
	return errWrongSignature
}

// Run keeps a child process logged in to the token until ctx ends. It replaces the process after every failure, and
// calls onChange when Err may have changed.
func (k *TokenKey) Run(ctx context.Context, logger *slog.Logger, onChange func()) {
	logger = logger.With("token", k.reference.Token, "label", k.reference.Label)
	for ctx.Err() == nil {
		pinTime := k.readPINTime()
		err := k.runProcess(ctx, logger, onChange)
		previous, wasWorking := *k.failure.Swap(&err), k.current.Swap(nil) != nil
		onChange()
		if ctx.Err() == nil && (wasWorking || previous.Error() != err.Error()) {
			logger.Error("the token does not sign", "error", err)
		}
		// A few wrong PINs lock a token, so each version of the file is tried once.
		isPINRejected := strings.Contains(err.Error(), ErrPINRejected.Error())
		for timeutil.Sleep(ctx, probeInterval) == nil {
			if !isPINRejected || !k.readPINTime().Equal(pinTime) {
				break
			}
		}
	}
}

// readPINTime returns the modification time of the PIN file, or zero.
func (k *TokenKey) readPINTime() time.Time {
	info, err := os.Stat(k.reference.PINFile)
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// runProcess starts a process, and returns why it failed.
func (k *TokenKey) runProcess(ctx context.Context, logger *slog.Logger, onChange func()) error {
	p, err := startProcess(ctx, k.reference, logger)
	if err != nil {
		return err
	}
	if _, err = call[struct{}](p, "Open", k.reference, openTimeout); err == nil {
		err = k.probe(p)
	}
	if err == nil {
		k.current.Store(p)
		onChange()
		logger.Info("the token signs")
	}
	for err == nil {
		if err = timeutil.Sleep(p.ctx, probeInterval); err == nil {
			err = k.probe(p)
		}
	}
	p.stop(err)
	return context.Cause(p.ctx)
}
