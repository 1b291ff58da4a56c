package statuspage

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"heliotrope.example/mtca/mtc"
)

func TestDiagramContainsTheHashOfEachNode(t *testing.T) {
	var leafHashes mtc.LeafHashes
	for index := range 64 {
		leafHashes = append(leafHashes, mtc.HashLeaf([]byte{byte(index)}))
	}
	for subtree := (mtc.Subtree{Start: 32, End: 33}); subtree.End <= 64; subtree.End++ {
		for index := subtree.Start; index < subtree.End; index++ {
			proof, err := mtc.ProveInclusion(leafHashes, subtree, index)
			if err != nil {
				t.Fatal(err)
			}
			diagram, err := newProofDiagram(index, []byte{byte(index)}, &mtc.Proof{Subtree: subtree, InclusionProof: proof})
			if err != nil || len(diagram.Path) != len(proof)+1 || diagram.Path[len(proof)].Subtree != (mtc.Subtree{Start: index, End: index + 1}) {
				t.Fatalf("the path of index %d in %v is %v, error %v", index, subtree, diagram.Path, err)
			}
			for _, step := range diagram.Path {
				for _, node := range []*treeNode{&step.treeNode, step.Sibling} {
					if node != nil && node.Hash != mtc.HashLeaves(leafHashes[node.Start:node.End]) {
						t.Fatalf("the diagram of index %d in %v has a wrong hash for %v", index, subtree, node.Subtree)
					}
				}
			}
			if _, err := newProofDiagram(index, nil, &mtc.Proof{Subtree: subtree, InclusionProof: append(proof, mtc.Hash{})}); err == nil {
				t.Fatalf("a proof of index %d in %v with one more hash was rendered", index, subtree)
			}
		}
	}
}

func TestBadQueriesAreRejectedBeforeAnyCall(t *testing.T) {
	mux := http.NewServeMux()
	Register(mux, Config{})
	for _, test := range []struct {
		body, expectedText string
		expectedStatus     int
	}{
		{"example.test", `"example.test" is neither LOG/INDEX nor`, http.StatusBadRequest},
		{"-----BEGIN CERTIFICATE-----\nMAA", "PEM block 1 is truncated", http.StatusBadRequest},
		{"-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----", "not a Merkle Tree Certificate", http.StatusBadRequest},
		{strings.Repeat("1", maxQueryBytes+1), "limit of 262144 bytes", http.StatusRequestEntityTooLarge},
	} {
		response := httptest.NewRecorder()
		mux.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/api/lookup", strings.NewReader(test.body)))
		if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
			t.Errorf("%.40q: status %d with %q, expected %d with %q", test.body, response.Code, response.Body, test.expectedStatus, test.expectedText)
		}
	}
}

func FuzzParseQuery(f *testing.F) {
	f.Add([]byte(" 1/42\r\n"))
	f.Add([]byte("-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := parseQuery(text); err == nil && parsed.certificate == nil && parsed.serial.LogNumber() == 0 {
			t.Errorf("%q is accepted as %s", text, parsed.serial.Describe())
		}
	})
}
