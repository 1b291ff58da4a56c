//go:build cgo

// Command mtca-pkcs11 creates keys in a PKCS #11 token, and signs with them for a node that starts it.
package main

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/alecthomas/kong"

	"heliotrope.example/mtca/cmd/internal/commandline"
	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/signingkey"
	"heliotrope.example/mtca/internal/signingkey/pkcs11token"
	"heliotrope.example/mtca/mtc"
)

const description = `Keeps the key of a CA or a mirror in a PKCS #11 token. Each command checks a signature of the token, and
writes a key file that refers to the key. See docs/operation/keys.md.

Example:
  mtca-pkcs11 generate --module /usr/lib/libvendor.so --token ca --label ca-1 --pin-file /etc/mtca/pin --out ca.key`

type commandLine struct {
	Generate generateCommand `cmd:"" help:"Generate a key in the token."`
	Import   importCommand   `cmd:"" help:"Copy a key from a file into the token."`
	Describe describeCommand `cmd:"" help:"Refer to a key pair that the token already holds."`
	Serve    serveCommand    `cmd:"" hidden:"" help:"Sign for the node that started this process."`
}

type tokenFlags struct {
	Module      string   `required:"" type:"path" placeholder:"FILE" help:"The PKCS #11 library of the token's vendor."`
	Token       string   `required:"" placeholder:"LABEL" help:"The label of the token."`
	Label       string   `required:"" placeholder:"LABEL" help:"The label of the key."`
	PINFile     string   `required:"" name:"pin-file" placeholder:"FILE" help:"The file with the user PIN, with mode 0600."`
	Environment []string `name:"env" sep:"none" placeholder:"NAME=VALUE" help:"An environment variable of the module. Repeatable."`
	Parameters  string   `placeholder:"TEXT" help:"The initialization parameters of a module that takes them, such as NSS."`
	Program     string   `default:"mtca-pkcs11" placeholder:"FILE" help:"This program on the node. Default: ${default}, in PATH."`
	Out         string   `required:"" placeholder:"FILE" help:"The key file to write. It must not exist."`
}

type schemeFlag struct {
	Scheme mtc.Scheme `name:"signature-scheme" enum:"ml-dsa-44,ed25519-padded" default:"ml-dsa-44" help:"One of ${enum}. Default: ${default}."`
}

// writeReference writes the key file for the key whose public key prepare returns.
func (f tokenFlags) writeReference(prepare func(*pkcs11token.Token) (crypto.PublicKey, error)) error {
	// The file is created first, so that a wrong path leaves no key in the token.
	file, err := os.OpenFile(f.Out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, secretfile.Mode)
	if err != nil {
		return err
	}
	text, err := f.describeKey(prepare)
	if err == nil {
		_, err = file.Write(text)
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Out))
	}
	fmt.Printf("The token signs with key %q. %s refers to it, and holds no secret.\n", f.Label, f.Out)
	return nil
}

func (f tokenFlags) describeKey(prepare func(*pkcs11token.Token) (crypto.PublicKey, error)) ([]byte, error) {
	pinFile, err := filepath.Abs(f.PINFile)
	if err != nil {
		return nil, err
	}
	reference := signingkey.Reference{
		Program: f.Program, Module: f.Module, Environment: f.Environment, Parameters: f.Parameters, Token: f.Token, Label: f.Label, PINFile: pinFile,
	}
	var token pkcs11token.Token
	if err := token.LogIn(reference, true); err != nil {
		return nil, err
	}
	publicKey, err := prepare(&token)
	if err != nil {
		return nil, err
	}
	if err := token.SelectKey(publicKey); err != nil {
		return nil, err
	}
	var signature []byte
	if err := token.Sign([]byte(signingkey.ProbeMessage), &signature); err != nil {
		return nil, fmt.Errorf("the token does not sign with key %q: %w", f.Label, err)
	}
	if err := signingkey.CheckSignature(publicKey, []byte(signingkey.ProbeMessage), signature); err != nil {
		return nil, err
	}
	return reference.Marshal(publicKey)
}

type generateCommand struct {
	tokenFlags
	schemeFlag
}

func (c *generateCommand) Run() error {
	return c.writeReference(func(token *pkcs11token.Token) (crypto.PublicKey, error) {
		if err := token.GenerateKey(c.Scheme); err != nil {
			return nil, err
		}
		return token.ReadPublicKey(c.Scheme)
	})
}

type importCommand struct {
	tokenFlags
	Key string `required:"" placeholder:"FILE" help:"The private key, such as the signing.key of a node."`
}

func (c *importCommand) Run() error {
	key, err := secretfile.ReadPrivateKey(c.Key)
	if err != nil {
		return err
	}
	return c.writeReference(func(token *pkcs11token.Token) (crypto.PublicKey, error) { return key.Public(), token.ImportKey(key) })
}

type describeCommand struct {
	tokenFlags
	schemeFlag
}

func (c *describeCommand) Run() error {
	return c.writeReference(func(token *pkcs11token.Token) (crypto.PublicKey, error) { return token.ReadPublicKey(c.Scheme) })
}

type serveCommand struct{}

func (serveCommand) Run() error {
	// A service manager signals the whole process group, and the node signs until it has handed over.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	return signingkey.Serve(new(pkcs11token.Token))
}

func main() {
	parser := commandline.NewParser(context.Background(), &commandLine{}, kong.Name("mtca-pkcs11"), kong.Description(description))
	command, err := parser.Parse(os.Args[1:])
	if err != nil {
		parser.Errorf("%v", err)
		os.Exit(2)
	}
	parser.FatalIfErrorf(command.Run())
}
