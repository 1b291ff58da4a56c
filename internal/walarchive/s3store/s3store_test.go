package s3store

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive"
	"heliotrope.example/mtca/internal/tilestore/s3archive/s3test"
	"heliotrope.example/mtca/internal/walarchive"
)

const objectName = "group/log/01"

func requireFailure(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) || errors.Is(err, walarchive.ErrNotFound) || errors.Is(err, walarchive.ErrExists) {
		t.Errorf("error = %v, expected a failure that mentions %q", err, expectedText)
	}
}

func TestMisaddressedBucketIsNotAnEmptyOne(t *testing.T) {
	server := s3test.StartMinIO(t)
	gateway := httptest.NewServer(http.NotFoundHandler())
	defer gateway.Close()
	for expectedText, change := range map[string]func(*s3archive.Config){
		"bucket does not exist":  func(config *s3archive.Config) { config.Bucket = "other" },
		"signature":              func(config *s3archive.Config) { config.SecretAccessKey = "other" },
		"Access Key Id":          func(config *s3archive.Config) { config.AccessKeyID = "other" },
		"s3://segments/prefix/g": func(config *s3archive.Config) { config.Endpoint = gateway.URL },
	} {
		config := server.Config
		change(&config)
		store := testutil.Must(New(config, "prefix", "group"))
		_, _, err := store.List(t.Context(), "group/log/", "", 1)
		requireFailure(t, err, expectedText)
		_, err = store.Get(t.Context(), objectName)
		requireFailure(t, err, expectedText)
		requireFailure(t, store.Create(t.Context(), incarnation, objectName, []byte("content")), expectedText)
	}

	target := testutil.Must(url.Parse(server.Config.Endpoint))
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusPreconditionFailed { // A service without the header accepts the second write.
			response.StatusCode = http.StatusOK
		}
		return nil
	}
	lenient := httptest.NewServer(proxy)
	defer lenient.Close()
	config := server.Config
	config.Endpoint = lenient.URL
	requireFailure(t, testutil.Must(New(config, "prefix", "group")).Create(t.Context(), incarnation, objectName, []byte("content")), "ignores If-None-Match")
	if keys := server.ListKeys(t, "prefix/"); len(keys) > 0 {
		t.Errorf("the bucket has the keys %q, expected none", keys)
	}
}

func TestListingOmitsStartAfterOnEveryService(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `<ListBucketResult><Contents><Key>prefix/group/manifest/01</Key></Contents>`+
			`<Contents><Key>prefix/group/manifest/02</Key></Contents></ListBucketResult>`)
	}))
	defer service.Close()
	config := s3archive.Config{Endpoint: service.URL, Region: "us-east-1", Bucket: "archive", AccessKeyID: "test", SecretAccessKey: "test"}
	names, _, err := testutil.Must(New(config, "prefix", "group")).List(t.Context(), "group/manifest/", "group/manifest/01", 2)
	if expected := []string{"group/manifest/02"}; err != nil || !slices.Equal(names, expected) {
		t.Errorf("List = %q, %v, expected %q", names, err, expected)
	}
}

func TestDirectoryObjectHidesNoName(t *testing.T) {
	store := testutil.Must(New(s3test.StartMinIO(t).Config, "prefix", "group"))
	testutil.RequireNoError(t, store.Create(t.Context(), incarnation, objectName, []byte("content")))
	testutil.Must(store.putIfAbsent(t.Context(), "group/log/", nil))
	if names, _, err := store.List(t.Context(), "group/log/", "", 1); err != nil || len(names) != 1 || names[0] != objectName {
		t.Errorf("List = %q, %v, expected %q", names, err, objectName)
	}
}

func TestListingMatchesOnlyTheStoredContent(t *testing.T) {
	store := testutil.Must(New(s3test.StartMinIO(t).Config, "prefix", "group"))
	const name = "group/log/0123456789abcdef-0123456789abcdef"
	testutil.RequireNoError(t, store.Create(t.Context(), incarnation, name, []byte("content")))
	testutil.RequireNoError(t, store.Create(t.Context(), incarnation, objectName+"0", []byte("content")))
	for _, test := range []struct {
		name, content string
		expected      bool
	}{{name, "content", true}, {name, "CONTENT", false}, {objectName, "content", false}} {
		if matches := store.IsListedWithContent(t.Context(), test.name, []byte(test.content)); matches != test.expected {
			t.Errorf("IsListedWithContent(%q, %q) = %t, expected %t", test.name, test.content, matches, test.expected)
		}
	}
}

// The bucket has versions, which the access key may not delete.
func TestEachStepOfAProbeIsOneRequest(t *testing.T) {
	var requestCount, putCount atomic.Int32
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		w.Header().Set("X-Amz-Version-Id", "version")
		switch {
		case request.Method == http.MethodPut && putCount.Add(1) > 1:
			w.WriteHeader(http.StatusPreconditionFailed)
		case request.URL.Query().Has("versionId"):
			w.WriteHeader(http.StatusForbidden)
		case request.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer service.Close()
	config := s3archive.Config{Endpoint: service.URL, Region: "us-east-1", Bucket: "archive", AccessKeyID: "test", SecretAccessKey: "test"}
	store := testutil.Must(New(config, "prefix", "group"))
	for step := store.StartProbe(); step != nil; {
		if step = testutil.Must(step(t.Context())); requestCount.Load() != 1 {
			t.Errorf("a step has made %d requests, expected 1", requestCount.Load())
		}
		requestCount.Store(0)
	}
	if store.StartProbe() != nil {
		t.Error("the store needs another probe")
	}
}

// The service has stored an attempt of the first PUT whose response was lost.
func TestProbeSucceedsAfterARepeatedRequest(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodDelete {
			w.WriteHeader(http.StatusNoContent)
		} else if strings.Contains(request.URL.Path, "/probe/") {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
	}))
	defer service.Close()
	config := s3archive.Config{Endpoint: service.URL, Region: "us-east-1", Bucket: "archive", AccessKeyID: "test", SecretAccessKey: "test"}
	testutil.RequireNoError(t, testutil.Must(New(config, "prefix", "group")).Create(t.Context(), incarnation, objectName, []byte("content")))
}
