package s3store

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/internal/walarchive"
)

func formatLogName(generation, index uint64) string {
	return fmt.Sprintf("group/log/%016x-%016x", ^generation, ^index)
}

func TestLogHasSmallDirectoriesBesideAGenerationOfAnEarlierRelease(t *testing.T) {
	server := s3test.StartMinIO(t)
	store := testutil.Must(New(server.Config, "prefix", "group"))
	names := []string{formatLogName(1, 0)}
	testutil.Must(server.Client.PutObject(t.Context(), server.Config.Bucket, "prefix/"+names[0], strings.NewReader(names[0]), int64(len(names[0])), minio.PutObjectOptions{}))
	listNames := func(startAfter string, limit int) []string {
		listed, _, err := store.List(t.Context(), "group/log/", startAfter, limit)
		testutil.RequireNoError(t, err)
		return listed
	}
	listNames("", 1)
	if err := store.Create(t.Context(), incarnation, names[0], []byte("other")); !errors.Is(err, walarchive.ErrExists) {
		t.Errorf("the error of a second create is %v, expected ErrExists", err)
	}
	for _, position := range [][2]uint64{{1, 5}, {2, 0}, {2, 255}, {2, 256}, {2, 65535}, {2, 65536}, {3, 0}} {
		name := formatLogName(position[0], position[1])
		testutil.RequireNoError(t, store.Create(t.Context(), incarnation, name, []byte(name)))
		names = slices.Insert(names, 0, name)
	}

	for start, startAfter := range slices.Insert(slices.Clone(names), 0, "") {
		for _, limit := range []int{1, 2, 100} {
			if listed, expected := listNames(startAfter, limit), names[start:min(start+limit, len(names))]; !slices.Equal(listed, expected) {
				t.Errorf("the %d names after %q are %q, expected %q", limit, startAfter, listed, expected)
			}
		}
	}
	directories := map[string]bool{}
	for _, key := range server.ListKeys(t, "prefix/") {
		directories[path.Dir(key)] = true
	}
	if len(directories) != 6 {
		t.Errorf("the directories are %v, expected one of generation 1 and one for each range of 256 indexes", directories)
	}
	for _, name := range names {
		if data := testutil.Must(store.Get(t.Context(), name)); string(data) != name {
			t.Errorf("%s has the content %q", name, data)
		}
		testutil.RequireNoError(t, store.Delete(t.Context(), name))
	}
	if keys := server.ListKeys(t, "prefix/"); len(keys) > 0 {
		t.Errorf("the bucket has the keys %q, expected none", keys)
	}
}

func TestDeleteLeavesNoVersion(t *testing.T) {
	server := s3test.StartMinIO(t)
	testutil.RequireNoError(t, server.Client.EnableVersioning(t.Context(), server.Config.Bucket))
	store, name := testutil.Must(New(server.Config, "prefix", "group")), formatLogName(1, 0)
	testutil.RequireNoError(t, store.Create(t.Context(), incarnation, name, []byte("content")))
	testutil.RequireNoError(t, store.Delete(t.Context(), name))
	for object := range server.Client.ListObjectsIter(t.Context(), server.Config.Bucket, minio.ListObjectsOptions{Prefix: "prefix/", Recursive: true, WithVersions: true}) {
		t.Errorf("the bucket has a version of %q (error %v)", object.Key, object.Err)
	}
}
