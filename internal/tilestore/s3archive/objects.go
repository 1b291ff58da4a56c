package s3archive

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"strings"

	"github.com/minio/minio-go/v7"
)

// PutObject creates or replaces an object atomically, in one request with a digest that the server checks.
func (b *Bucket) PutObject(ctx context.Context, key string, data []byte) error {
	_, err := b.client.Client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{ContentType: "application/octet-stream", SendContentMd5: true, DisableMultipart: true})
	return b.describeError("write", key, err)
}

// GetObject returns a whole object, or fs.ErrNotExist.
func (b *Bucket) GetObject(ctx context.Context, key string) ([]byte, error) {
	body, _, _, err := b.client.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	if err != nil {
		return nil, b.describeError("read", key, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, b.describeError("read", key, err)
}

// ListNames returns the path elements that follow prefix and a slash in the keys of the bucket.
func (b *Bucket) ListNames(ctx context.Context, prefix string) (names []string, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix + "/"}) {
		if object.Err != nil {
			return nil, b.describeError("list", prefix, object.Err)
		}
		names = append(names, strings.TrimSuffix(object.Key[len(prefix)+1:], "/"))
	}
	return names, ctx.Err()
}

// RemovePrefix deletes the objects whose keys start with prefix.
func (b *Bucket) RemovePrefix(ctx context.Context, prefix string) error {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if object.Err != nil {
			return b.describeError("list", prefix, object.Err)
		}
		if err := b.client.RemoveObject(ctx, b.name, object.Key, minio.RemoveObjectOptions{}); err != nil {
			return b.describeError("remove", object.Key, err)
		}
	}
	return ctx.Err()
}
