package provision

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"heliotrope.example/mtca/internal/secretfile"
	"heliotrope.example/mtca/internal/walarchive"
)

// addWALArchiveKeys gives each replica the key of its group, with which it can read no other group's archive.
func (p *provisioner) addWALArchiveKeys() error {
	if len(p.cluster.WALArchives) == 0 {
		return nil
	}
	rootKey, err := p.loadWALArchiveRootKey()
	if err != nil {
		return err
	}
	for _, member := range p.cluster.ListMembers() {
		if member.Group == "" {
			continue
		}
		key, err := hkdf.Expand(sha256.New, rootKey, member.Group, walarchive.KeySize)
		if err != nil {
			return err
		}
		p.addSecret(filepath.Join(member.Name, walArchiveKeyFile), fmt.Appendf(nil, "%x\n", key))
	}
	return nil
}

// loadWALArchiveRootKey creates the key if the deployment has never had one.
func (p *provisioner) loadWALArchiveRootKey() ([]byte, error) {
	key, err := secretfile.ReadHexKey(p.getPath(walArchiveRootKeyFile), walarchive.KeySize)
	if p.replacing && !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	hasKeys := p.hasHadWALArchive
	for _, member := range p.cluster.ListMembers() {
		_, statErr := os.Lstat(p.getPath(filepath.Join(member.Name, walArchiveKeyFile)))
		hasKeys = hasKeys || statErr == nil
	}
	if p.replacing && hasKeys {
		return nil, fmt.Errorf("restore %s from a copy of the directory, because a new key could not read the WAL archives: %w", walArchiveRootKeyFile, err)
	}
	key = make([]byte, walarchive.KeySize)
	rand.Read(key)
	p.addSecret(walArchiveRootKeyFile, fmt.Appendf(nil, "%x\n", key))
	return key, nil
}
