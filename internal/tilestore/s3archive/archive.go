// Package s3archive keeps the sealed segments of a tile store in S3-compatible object storage.
package s3archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"heliotrope.example/mtca/internal/timeutil"
)

const (
	// readTimeout and writeTimeout start again whenever a transfer has advanced.
	readTimeout   = 10 * time.Second
	writeTimeout  = time.Minute
	removeTimeout = 5 * time.Minute
	attemptCount  = 3
	// maxIdleConnections exceeds the concurrent reads of a log. minio keeps 16, and would close the rest.
	maxIdleConnections = 64
	cacheItemSize      = 128 // approximate memory of a cached range, beyond its bytes
)

// Config locates a bucket. The credentials are the only ones used.
type Config struct {
	// Endpoint is an http or https URL without a path.
	Endpoint        string
	Region          string
	Bucket          string
	AccessKeyID     string
	SecretAccessKey string
	// CacheBytes bounds the memory for ranges that were read recently.
	CacheBytes uint64
}

// Bucket is a client that the archives of one process share.
type Bucket struct {
	client *minio.Core
	name   string
	cache  *otter.Cache[objectRange, []byte]
	ctx    context.Context // of ReadAt
	cancel context.CancelFunc
}

type objectRange struct {
	key    string
	offset int64
	length int
}

// NewClient makes no request, so a node can start while its object storage is unavailable.
func NewClient(config Config) (*minio.Core, error) {
	endpoint, err := url.Parse(config.Endpoint)
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme != "http"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""),
		Secure:     isSecure,
		Transport:  resettingTransport{transport},
		Region:     config.Region,
		MaxRetries: attemptCount,
	})
	if err != nil {
		return nil, fmt.Errorf("object storage endpoint %q: %w", config.Endpoint, err)
	}
	return client, nil
}

// resettingTransport closes its idle connections after a failed request. A firewall may have dropped them all, and each would cost another timeout.
type resettingTransport struct{ *http.Transport }

func (t resettingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		t.CloseIdleConnections()
	}
	return response, err
}

// IsNoSuchKey reports whether the service has stated that an object does not exist. minio gives that code to every 404,
// such as that of a gateway without a route.
func IsNoSuchKey(err error) bool {
	response := minio.ToErrorResponse(err)
	return response.Code == minio.NoSuchKey && response.XMLName.Local != ""
}

// NewBucket makes no request.
func NewBucket(config Config) (*Bucket, error) {
	client, err := NewClient(config)
	if err != nil {
		return nil, err
	}
	cache, err := otter.New(&otter.Options[objectRange, []byte]{
		MaximumWeight: max(1, config.CacheBytes),
		Weigher:       func(_ objectRange, data []byte) uint32 { return uint32(cacheItemSize + len(data)) },
	})
	bucket := &Bucket{client: client, name: config.Bucket, cache: cache}
	bucket.ctx, bucket.cancel = context.WithCancel(context.Background())
	return bucket, err
}

// CancelReads makes every present and future request of ReadAt fail.
func (b *Bucket) CancelReads() { b.cancel() }

// Archive is a tilestore.Archive of the objects below one key prefix, which no other store may use.
type Archive struct {
	bucket *Bucket
	prefix string
}

// NewArchive returns the archive of the objects whose keys start with prefix and a slash.
func (b *Bucket) NewArchive(prefix string) *Archive { return &Archive{b, prefix + "/"} }

// Put uploads an object, which is not empty, in one request with a digest that the server checks. It
// then reads the last byte back, so that no local file is removed for a bucket that cannot serve it.
func (a *Archive) Put(ctx context.Context, name string, data *io.SectionReader) error {
	ctx, timer := timeutil.StartTransfer(ctx, writeTimeout)
	defer timer.Stop()
	key := a.prefix + name
	_, err := a.bucket.client.Client.PutObject(ctx, a.bucket.name, key, ObserveUpload(data, timer), data.Size(),
		minio.PutObjectOptions{ContentType: "application/octet-stream", SendContentMd5: true, DisableMultipart: true})
	a.bucket.evictObject(key) // a repaired segment replaces a corrupt object
	if err != nil {
		return a.bucket.describeError("write", key, err)
	}
	_, err = a.bucket.fetchRange(ctx, objectRange{key, data.Size() - 1, 1})
	return err
}

func (b *Bucket) evictObject(key string) {
	for cached := range b.cache.Keys() {
		if cached.key == key {
			b.cache.Invalidate(cached)
		}
	}
}

// ObserveUpload returns a body whose progress restarts timer.
func ObserveUpload(data *io.SectionReader, timer *timeutil.TransferTimer) *io.SectionReader {
	return io.NewSectionReader(uploadProgress{data, timer}, 0, data.Size())
}

// uploadProgress counts what minio reads as transferred. It reads the source once for the digest, and again to send it.
type uploadProgress struct {
	source io.ReaderAt
	timer  *timeutil.TransferTimer
}

func (p uploadProgress) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := p.source.ReadAt(buffer, offset)
	_, _ = p.timer.Write(buffer[:count]) // It cannot fail.
	return count, err
}

// ReadAt makes at most one range request, which concurrent reads of the same range share.
func (a *Archive) ReadAt(name string, buffer []byte, offset int64) error {
	data, err := a.bucket.cache.Get(a.bucket.ctx, objectRange{a.prefix + name, offset, len(buffer)},
		otter.LoaderFunc[objectRange, []byte](a.bucket.fetchRange))
	copy(buffer, data)
	return err
}

// Probe reads the first byte, because the response to a HEAD request has no error document.
func (a *Archive) Probe(ctx context.Context, name string) error {
	a.bucket.evictObject(a.prefix + name)
	_, err := a.bucket.fetchRange(ctx, objectRange{a.prefix + name, 0, 1})
	return err
}

func (b *Bucket) fetchRange(ctx context.Context, requested objectRange) (data []byte, err error) {
	defer func() { err = b.describeError("read", requested.key, err) }()
	ctx, timer := timeutil.StartTransfer(ctx, readTimeout)
	defer timer.Stop()
	var options minio.GetObjectOptions
	if err := options.SetRange(requested.offset, requested.offset+int64(requested.length)-1); err != nil {
		return nil, err
	}
	body, _, header, err := b.client.GetObject(ctx, b.name, requested.key, options)
	switch response := minio.ToErrorResponse(err); {
	case IsNoSuchKey(err):
		return nil, fs.ErrNotExist
	case response.Code == minio.NoSuchKey:
		return nil, errors.New("status 404 without an S3 error document")
	case response.Code == minio.AccessDenied:
		return nil, fmt.Errorf("%w: %s", fs.ErrPermission, err.Error())
	case response.Code == minio.InvalidRange:
		return nil, io.EOF
	case err != nil:
		// The cause is not wrapped: a closed connection's io.EOF would mean a truncated object.
		return nil, errors.New(err.Error())
	}
	defer body.Close()
	if err := checkContentRange(header.Get("Content-Range"), requested); err != nil {
		return nil, err
	}
	data = make([]byte, requested.length)
	if _, err := io.ReadFull(timer.Observe(body), data); err != nil {
		return nil, errors.New(err.Error())
	}
	return data, nil
}

// checkContentRange checks the range of a response (RFC 9110, Section 14.4), because minio also
// accepts the whole object. It returns io.EOF if the object ends within the requested range.
func checkContentRange(contentRange string, requested objectRange) error {
	var first, last, objectSize int64
	end := requested.offset + int64(requested.length)
	fieldCount, _ := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &objectSize) // the size may be "*"
	switch {
	case fieldCount == 3 && objectSize < end:
		return io.EOF
	case fieldCount < 2 || first != requested.offset || last != end-1:
		return fmt.Errorf("the server must support range requests, but responded to the one for bytes %d-%d with Content-Range %q",
			requested.offset, end-1, contentRange)
	}
	return nil
}

// RemoveBefore relies on S3 listing keys in ascending order.
func (a *Archive) RemoveBefore(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, removeTimeout)
	defer cancel()
	client := a.bucket.client.Client
	for object := range client.ListObjectsIter(ctx, a.bucket.name, minio.ListObjectsOptions{Prefix: a.prefix}) {
		if object.Err != nil || object.Key >= a.prefix+name {
			return a.bucket.describeError("list", a.prefix, object.Err)
		}
		if err := client.RemoveObject(ctx, a.bucket.name, object.Key, minio.RemoveObjectOptions{}); err != nil {
			return a.bucket.describeError("remove", object.Key, err)
		}
	}
	return ctx.Err()
}

func (b *Bucket) describeError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s s3://%s/%s: %w", operation, b.name, key, err)
}
