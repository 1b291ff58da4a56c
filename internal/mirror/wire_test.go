package mirror_test

import (
	"bytes"
	"compress/gzip"
	"crypto/mldsa"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"heliotrope.example/mtca/internal/mirror/mirrortest"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/mtc"
)

// These tests encode and decode add-entries from the text of tlog-mirror, with tlog and torchwood
// and none of this module's formats, so that a mistake made on both sides cannot cancel out.

// encodeUpload returns the body for entries [start, end), with the given ticket.
func encodeUpload(t *testing.T, origin string, entries [][]byte, start, end int64, ticket []byte) []byte {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, index := range indexes {
			hashes = append(hashes, stored[index])
		}
		return hashes, nil
	})
	for index, entry := range entries {
		hashes, err := tlog.StoredHashes(int64(index), entry, reader)
		testutil.RequireNoError(t, err)
		stored = append(stored, hashes...)
	}

	var body bytes.Buffer
	write := func(values ...any) {
		for _, value := range values {
			testutil.RequireNoError(t, binary.Write(&body, binary.BigEndian, value))
		}
	}
	write(uint8(len(origin)), []byte(origin), uint64(start), uint64(end), uint16(len(ticket)), ticket)
	for roundedStart := start / 256 * 256; start < end && roundedStart < end; roundedStart += 256 {
		packageEnd := min(end, roundedStart+256)
		for _, entry := range entries[max(start, roundedStart):packageEnd] {
			write(uint16(len(entry)), entry)
		}
		proof, err := torchwood.ProveSubtree(end, roundedStart, packageEnd, reader)
		testutil.RequireNoError(t, err)
		write(uint8(len(proof)), []tlog.Hash(proof))
	}
	return body.Bytes()
}

func TestMirrorCosignsIndependentlyEncodedUpload(t *testing.T) {
	cluster := mirrortest.NewCluster(t, mirrortest.NewLog(t, 700, mtc.SchemeMLDSA44), 1)
	c := &client{t: t, cluster: cluster, mirror: cluster.Mirrors[0], log: cluster.Log}
	verifier, err := torchwood.NewCosignatureVerifierFromKey("oid/1.3.6.1.4.1.32473.2.1", c.mirror.Signer.Verifier().PublicKey().(*mldsa.PublicKey))
	testutil.RequireNoError(t, err)
	for _, interval := range [][2]int64{{0, 100}, {100, 700}} {
		start, end := interval[0], interval[1]
		c.addCheckpoint(uint64(start), uint64(end))
		response := c.post("/add-entries", encodeUpload(t, c.log.Origin, c.log.Entries, start, end, []byte("unknown ticket")))
		requireStatus(t, response, http.StatusOK, "")
		root, err := c.log.Store.Root(uint64(end))
		testutil.RequireNoError(t, err)
		_, err = note.Open(fmt.Appendf(nil, "%s\n%d\n%v\n\n%s", c.log.Origin, end, tlog.Hash(root), response.Body), note.VerifierList(verifier))
		testutil.RequireNoError(t, err)
	}
}

func TestUploaderSendsIndependentlyEncodedBytes(t *testing.T) {
	c := newClient(t, 900)
	c.cluster.Certify(100)
	c.addCheckpoint(100, 900)
	ticket := requireMirrorInfo(t, c.addEntries(900, 900), http.StatusConflict, 900, 100)

	var bodies [][]byte
	c.mirror.Intercept = func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/add-entries" {
			if header := request.Header; header.Get("Content-Type") != "application/octet-stream" || header.Get("Content-Encoding") != "gzip" {
				t.Errorf("request header is %v", header)
			}
			compressed, err := io.ReadAll(request.Body)
			testutil.RequireNoError(t, err)
			reader, err := gzip.NewReader(bytes.NewReader(compressed))
			testutil.RequireNoError(t, err)
			body, err := io.ReadAll(reader)
			testutil.RequireNoError(t, err)
			bodies, request.Body = append(bodies, body), io.NopCloser(bytes.NewReader(compressed))
		}
		c.mirror.Server.ServeHTTP(writer, request)
	}
	c.cluster.Certify(900)

	// The 409 of add-checkpoint makes the uploader ask for the next entry with an empty upload.
	expected := [][]byte{encodeUpload(t, c.log.Origin, c.log.Entries, 900, 900, nil), encodeUpload(t, c.log.Origin, c.log.Entries, 100, 900, ticket)}
	if !slices.EqualFunc(bodies, expected, bytes.Equal) {
		t.Fatalf("bodies are %.80x, expected %.80x", bodies, expected)
	}
}
