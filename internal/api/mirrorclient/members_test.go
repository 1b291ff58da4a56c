package mirrorclient_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"heliotrope.example/mtca/internal/api/mirrorapi"
	"heliotrope.example/mtca/internal/testutil"
)

// readFirstMember returns the contents of the first gzip member of body, and whether more follows.
func readFirstMember(t *testing.T, body []byte) (contents []byte, hasMore bool) {
	source := bytes.NewReader(body)
	member, err := gzip.NewReader(source)
	testutil.RequireNoError(t, err)
	member.Multistream(false)
	return testutil.Must(io.ReadAll(member)), source.Len() > 0
}

func TestMirrorThatReadsOneGzipMemberCosigns(t *testing.T) {
	cluster, m := startCluster(t, 3000, 1)
	m.Intercept = func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mirrorapi.PathAddEntries {
			contents, _ := readFirstMember(t, testutil.Must(io.ReadAll(request.Body)))
			request.Body = io.NopCloser(bytes.NewReader(contents))
			request.Header.Del("Content-Encoding")
		}
		recorder := httptest.NewRecorder() // drops the response headers
		m.Server.ServeHTTP(recorder, request)
		writer.WriteHeader(recorder.Code)
		_, _ = writer.Write(recorder.Body.Bytes())
	}
	for _, size := range []uint64{1, 300, 3000} {
		cluster.Certify(size)
	}
	if status := m.Uploader.Status(); status.CosignedSize != 3000 || status.FailureCount != 0 {
		t.Errorf("status = %+v, expected size 3000 without a failure", status)
	}
}

func TestMirrorThatAsksForSeveralGzipMembersGetsThem(t *testing.T) {
	cluster, m := startCluster(t, 1000, 1)
	cluster.Certify(10)
	var hasMore bool
	m.Intercept = func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == mirrorapi.PathAddEntries {
			body := testutil.Must(io.ReadAll(request.Body))
			_, hasMore = readFirstMember(t, body)
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		m.Server.ServeHTTP(writer, request)
	}
	cluster.Certify(1000)
	if !hasMore {
		t.Error("the upload is one gzip member, expected several")
	}
}
