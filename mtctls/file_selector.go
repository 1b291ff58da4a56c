package mtctls

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io/fs"
	"log"
	"os"
	"slices"
	"sync"
	"time"
)

// fileCheckInterval is the shortest time between two checks for changed files.
const fileCheckInterval = time.Second

// FileSelector is a Selector that loads its credentials with LoadCredentials, and again when one of the files changes,
// appears or disappears. While a file is unusable, as between the separate writes of a key and its certificate,
// its previous credentials remain, and the other files are still loaded. It starts no goroutine and is safe for concurrent use.
type FileSelector struct {
	KeyPath          string
	CertificatePaths []string
	// OnError is told why a reload during a handshake failed, once for each cause. The default is log.Print.
	OnError func(error)

	selector Selector

	mutex     sync.Mutex // guards the fields below
	checkTime time.Time
	// loadedFiles describes the files before the last successful load. An element is nil for a missing file.
	loadedFiles       []fs.FileInfo
	reportedError     string
	credentialsByPath map[string][]Credential // in selector
}

// Reload loads the files now. Call it at startup to detect a wrong path. After an error, the usable files are served if one has a standalone certificate.
func (s *FileSelector) Reload() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.loadFiles(s.statFiles())
}

// GetCertificate is Selector.GetCertificate, after a check for changed files at most once a second.
func (s *FileSelector) GetCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if s.selector.index.Load() == nil {
		if err := s.Reload(); s.selector.index.Load() == nil {
			return nil, fmt.Errorf("mtctls: no certificate is loaded: %w", err)
		}
	} else if s.mutex.TryLock() { // Other handshakes do not wait for the disk.
		err := s.reloadIfChanged()
		s.mutex.Unlock()
		if err != nil && s.OnError != nil {
			s.OnError(err)
		} else if err != nil {
			log.Print(err)
		}
	}
	return s.selector.GetCertificate(hello)
}

// ListCredentials returns the credentials that are loaded now, which the caller must not modify.
func (s *FileSelector) ListCredentials() []Credential {
	if index := s.selector.index.Load(); index != nil {
		return index.credentials
	}
	return nil
}

// reloadIfChanged returns only an error that it has not returned since the last successful load.
func (s *FileSelector) reloadIfChanged() error {
	if time.Since(s.checkTime) < fileCheckInterval {
		return nil
	}
	s.checkTime = time.Now()
	files := s.statFiles()
	if slices.EqualFunc(files, s.loadedFiles, isSameVersion) {
		return nil
	}
	err := s.loadFiles(files)
	if err == nil || err.Error() == s.reportedError {
		return nil
	}
	s.reportedError = err.Error()
	return fmt.Errorf("mtctls: keeping the previous certificates of an unusable file: %w", err)
}

func (s *FileSelector) loadFiles(files []fs.FileInfo) error {
	byPath, err := loadUsableCredentials(s.KeyPath, s.CertificatePaths, s.credentialsByPath)
	if setErr := s.selector.SetCredentials(joinCredentials(s.CertificatePaths, byPath)); setErr != nil {
		return cmp.Or(err, setErr)
	}
	s.credentialsByPath, s.loadedFiles = byPath, nil
	if err == nil {
		s.loadedFiles, s.reportedError = files, ""
	}
	return err
}

func (s *FileSelector) statFiles() (files []fs.FileInfo) {
	for _, path := range append([]string{s.KeyPath}, s.CertificatePaths...) {
		info, _ := os.Stat(path)
		files = append(files, info)
	}
	return files
}

func isSameVersion(a, b fs.FileInfo) bool {
	if a == nil || b == nil {
		return a == b
	}
	return os.SameFile(a, b) && a.ModTime().Equal(b.ModTime()) && a.Size() == b.Size()
}
