package main

import (
	"archive/zip"
	"bufio"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"heliotrope.example/mtca/internal/inputfile"
	"heliotrope.example/mtca/internal/secretfile"
)

type hashKeysCommand struct {
	Paths []string `arg:"" name:"path" help:"Private keys, public keys, certificates or CSRs in PEM or DER; ZIP archives of them; or directories of both."`
}

func (*hashKeysCommand) Help() string {
	return `Prints the SHA-256 of each SubjectPublicKeyInfo, in the format of policy.blocked_keys_file. A file without a usable key
is reported, the others are still printed, and the exit code is 1.

Examples:

	mtca hash-keys leaked-key.pem >> blocked-keys.txt
	mtca hash-keys weak-keys/*.zip >> blocked-keys.txt`
}

// keyHashPrinter prints the hashes of the keys in files.
type keyHashPrinter struct {
	output       io.Writer
	failureCount int
}

func (c *hashKeysCommand) Run() error {
	output := bufio.NewWriter(os.Stdout)
	return errors.Join(printKeyHashes(output, c.Paths), output.Flush())
}

func printKeyHashes(output io.Writer, paths []string) error {
	printer := &keyHashPrinter{output: output}
	for _, path := range paths {
		printer.printPath(path)
	}
	if printer.failureCount == 0 {
		return nil
	}
	return fmt.Errorf("the output is incomplete; files with errors: %d", printer.failureCount)
}

func (p *keyHashPrinter) reportError(path string, err error) {
	if err != nil {
		p.failureCount++
		fmt.Fprintf(os.Stderr, "%s: %s\n", escapeText(path), escapeText(err.Error()))
	}
}

func (p *keyHashPrinter) printPath(path string) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		p.reportError(path, p.printFile(path))
		return
	}
	// The final separator makes the walk follow path if it is a symbolic link.
	p.reportError(path, filepath.WalkDir(path+string(filepath.Separator), func(child string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = p.printFile(child)
		}
		p.reportError(child, err)
		return nil
	}))
}

func (p *keyHashPrinter) printFile(path string) error {
	if !strings.EqualFold(filepath.Ext(path), ".zip") {
		return p.printKeys(os.Open(path))
	}
	archive, err := zip.OpenReader(path)
	if err != nil {
		return err
	}
	defer archive.Close()
	for _, file := range archive.File {
		if !file.Mode().IsDir() {
			p.reportError(path+":"+file.Name, p.printKeys(file.Open()))
		}
	}
	return nil
}

// printKeys takes the results of opening a file, and closes it.
func (p *keyHashPrinter) printKeys(file io.ReadCloser, err error) error {
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := inputfile.ReadAll(file, "the file")
	if err != nil {
		return err
	}
	blocks, err := inputfile.DecodeBlocks(data, "DER")
	for index, block := range blocks {
		if len(blocks) > 1 && (block.Type == "EC PARAMETERS" || block.Type == "CERTIFICATE PROPERTIES") {
			continue
		}
		if publicKeyInfo, keyError := extractPublicKeyInfo(block.Bytes); keyError != nil {
			err = errors.Join(err, fmt.Errorf("block %d (%s): %w", index+1, block.Type, keyError))
		} else {
			fmt.Fprintf(p.output, "%x\n", sha256.Sum256(publicKeyInfo))
		}
	}
	return err
}

// extractPublicKeyInfo returns the canonical encoding, which is the only one that the CA accepts.
func extractPublicKeyInfo(der []byte) ([]byte, error) {
	if key, err := secretfile.ParsePrivateKey(der); err == nil {
		return x509.MarshalPKIXPublicKey(key.Public())
	}
	if key, err := x509.ParsePKIXPublicKey(der); err == nil {
		return x509.MarshalPKIXPublicKey(key)
	}
	if certificate, err := x509.ParseCertificate(der); err == nil {
		return x509.MarshalPKIXPublicKey(certificate.PublicKey)
	}
	if request, err := x509.ParseCertificateRequest(der); err == nil {
		return x509.MarshalPKIXPublicKey(request.PublicKey)
	}
	return nil, errors.New("not an unencrypted private key, a public key, a certificate or a CSR with a supported key type")
}
