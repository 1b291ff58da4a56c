// Package s3store is a walarchive.Store in S3-compatible object storage.
package s3store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"heliotrope.example/mtca/internal/tilestore/s3archive"
	"heliotrope.example/mtca/internal/timeutil"
	"heliotrope.example/mtca/internal/walarchive"
)

const (
	// incarnation is constant, so a bucket must never be restored from a backup.
	incarnation = 1
	// requestTimeout starts again whenever a transfer has advanced.
	requestTimeout = 10 * time.Second
)

// Store keeps the objects of a group below a prefix.
type Store struct {
	client         *minio.Core
	bucket, prefix string
	group          string
	// isProbed is true once the service has rejected a second create of one name.
	isProbed atomic.Bool
	// isVersioned is true once the service has given an object a version.
	isVersioned atomic.Bool
	// flatGenerations has the common prefix of each listed generation whose keys are its names.
	flatGenerations sync.Map
}

// New makes no request, so a replica starts while its bucket is unavailable. prefix may be empty.
func New(config s3archive.Config, prefix, group string) (*Store, error) {
	client, err := s3archive.NewClient(config)
	if prefix != "" {
		prefix += "/"
	}
	return &Store{client: client, bucket: config.Bucket, prefix: prefix, group: group}, err
}

func (s *Store) describeError(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("s3://%s/%s%s: %w", s.bucket, s.prefix, name, err)
}

// StartProbe implements walarchive.Prober. Some services ignore If-None-Match, and would let two leaders overwrite each other's entries.
func (s *Store) StartProbe() walarchive.ProbeStep {
	if s.isProbed.Load() {
		return nil
	}
	name := s.group + "/probe/" + rand.Text()
	var versionID string
	var deleteObject walarchive.ProbeStep
	deleteObject = func(ctx context.Context) (walarchive.ProbeStep, error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		switch err := s.client.RemoveObject(ctx, s.bucket, s.formatKey(name), minio.RemoveObjectOptions{VersionID: versionID}); {
		case err == nil:
			s.isProbed.Store(true)
			return nil, nil
		case versionID == "":
			return failProbe(s.describeError(name, err))
		}
		versionID = "" // As in Delete.
		return deleteObject, nil
	}
	repeatCreate := func(ctx context.Context) (walarchive.ProbeStep, error) {
		_, err := s.putIfAbsent(ctx, name, []byte("second"))
		if errors.Is(err, walarchive.ErrExists) {
			return deleteObject, nil
		}
		return failProbe(cmp.Or(s.Delete(ctx, name), err, s.describeError("", errors.New("the service ignores If-None-Match, so it cannot store a WAL archive"))))
	}
	return func(ctx context.Context) (_ walarchive.ProbeStep, err error) {
		// The name is random, so ErrExists means that the client has repeated a request whose response was lost.
		if versionID, err = s.putIfAbsent(ctx, name, []byte("first")); err != nil && !errors.Is(err, walarchive.ErrExists) {
			return failProbe(err)
		}
		return repeatCreate, nil
	}
}

// failProbe does not wrap cause, because ErrExists would refer to the wrong object.
func failProbe(cause error) (walarchive.ProbeStep, error) {
	return nil, errors.New("testing the conditional create: " + cause.Error())
}

// Create implements walarchive.Store.
func (s *Store) Create(ctx context.Context, expectedIncarnation uint64, name string, data []byte) (err error) {
	if expectedIncarnation != incarnation {
		return walarchive.ErrIncarnationChanged
	}
	for step := s.StartProbe(); step != nil; {
		if step, err = step(ctx); err != nil {
			return err
		}
	}
	_, err = s.putIfAbsent(ctx, name, data)
	return err
}

func (s *Store) putIfAbsent(ctx context.Context, name string, data []byte) (versionID string, err error) {
	ctx, timer := timeutil.StartTransfer(ctx, requestTimeout)
	defer timer.Stop()
	options := minio.PutObjectOptions{ContentType: "application/octet-stream", SendContentMd5: true, DisableMultipart: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	body := s3archive.ObserveUpload(io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), timer)
	uploaded, err := s.client.Client.PutObject(ctx, s.bucket, s.formatKey(name), body, int64(len(data)), options)
	if uploaded.VersionID != "" {
		s.isVersioned.Store(true)
	}
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return "", walarchive.ErrExists
	}
	return uploaded.VersionID, s.describeError(name, err)
}

// IsListedWithContent implements walarchive.ContentMatcher. An ETag is the MD5 hash of the content, except with some kinds of
// server-side encryption.
func (s *Store) IsListedWithContent(ctx context.Context, name string, data []byte) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key, hash := s.formatKey(name), md5.Sum(data)
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: key, Recursive: true}) {
		if object.Key == key {
			return object.ETag == hex.EncodeToString(hash[:])
		}
	}
	return false
}

// Get implements walarchive.Store.
func (s *Store) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, timer := timeutil.StartTransfer(ctx, requestTimeout)
	defer timer.Stop()
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.formatKey(name), minio.GetObjectOptions{})
	if s3archive.IsNoSuchKey(err) {
		return nil, walarchive.ErrNotFound
	}
	if err != nil {
		return nil, s.describeError(name, err)
	}
	defer body.Close()
	data, err := io.ReadAll(timer.Observe(body))
	return data, s.describeError(name, err)
}

// List implements walarchive.Store. It relies on S3 listing keys in ascending order.
func (s *Store) List(ctx context.Context, prefix, startAfter string, limit int) ([]string, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if !walarchive.IsLogName(prefix) {
		names, err := s.listNames(ctx, prefix, startAfter, limit)
		return names, incarnation, err
	}
	names, err := s.listNames(ctx, prefix+nestedDirectory, nestName(startAfter), limit)
	if err != nil || len(names) == limit {
		return names, incarnation, err
	}
	flatNames, err := s.listNames(ctx, prefix, max(startAfter, prefix+afterNestedDirectory), limit-len(names))
	s.recordFlatGenerations(flatNames)
	return append(names, flatNames...), incarnation, err
}

// listNames takes keys below the store's prefix.
func (s *Store) listNames(ctx context.Context, prefix, startAfter string, limit int) ([]string, error) {
	// With a limit of 1, MinIO returns only the object of a directory, and says that there is no further page.
	options := minio.ListObjectsOptions{Prefix: s.prefix + prefix, Recursive: true, MaxKeys: max(limit, 2)}
	if startAfter > prefix {
		if !strings.HasPrefix(startAfter, prefix) {
			return nil, nil
		}
		options.StartAfter = s.prefix + startAfter
	}
	var names []string
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, s.describeError(prefix, object.Err)
		}
		// A console creates an object for a directory. Some services also list the key StartAfter, which pruning would delete.
		if strings.HasSuffix(object.Key, "/") || object.Key <= options.StartAfter {
			continue
		}
		names = append(names, ParseKey(strings.TrimPrefix(object.Key, s.prefix)))
		if len(names) == limit {
			return names, nil
		}
	}
	// The iterator ends without an error when ctx does, and a short list would mean that objects are absent.
	return names, s.describeError(prefix, ctx.Err())
}

// Delete implements walarchive.Store. In a versioned bucket it deletes the version, because a delete marker frees nothing. If the
// access key or an object lock forbids that, the operator wants the versions.
func (s *Store) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key := s.formatKey(name)
	if s.isVersioned.Load() {
		object, err := s.client.StatObject(ctx, s.bucket, key, minio.StatObjectOptions{})
		if err == nil && s.client.RemoveObject(ctx, s.bucket, key, minio.RemoveObjectOptions{VersionID: object.VersionID}) == nil {
			return nil
		}
	}
	return s.describeError(name, s.client.RemoveObject(ctx, s.bucket, key, minio.RemoveObjectOptions{}))
}
