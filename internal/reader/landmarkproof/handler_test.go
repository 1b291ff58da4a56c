package landmarkproof

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"heliotrope.example/mtca/internal/publichttp"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore"
	"heliotrope.example/mtca/internal/tilestore/storetest"
	"heliotrope.example/mtca/mtc"
)

func TestPrunedLandmarkIsGone(t *testing.T) {
	store := storetest.Create(t, tilestore.Options{}, storetest.NewEntries(t, 2*mtc.TileWidth))
	testutil.RequireNoError(t, store.Prune(t.Context(), mtc.TileWidth))
	handler := NewHandler(store, func(number uint64) (uint64, bool) { return 100 * number, true })
	for numberRange, expected := range map[string]int{"1-1": http.StatusGone, "3-4": http.StatusGone, "4-5": http.StatusOK} {
		if status := handler(publichttp.Request{Path: PathPrefix + numberRange}).Status; status != expected {
			t.Errorf("range %s has status %d, expected %d", numberRange, status, expected)
		}
	}
}

// FuzzHandler checks that exactly the canonical ranges of known landmarks are served, each with a valid proof.
func FuzzHandler(f *testing.F) {
	leaves := make(mtc.LeafHashes, 300)
	for i := range leaves {
		leaves[i] = mtc.HashLeaf(fmt.Append(nil, i))
	}
	landmarks := []mtc.Landmark{{}, {Number: 1, Size: 1}, {Number: 2, Size: 256}, {Number: 3, Size: 300}}
	handler := NewHandler(leaves, func(number uint64) (uint64, bool) {
		return landmarks[min(number, 3)].Size, number <= 3
	})
	validRanges := map[string][]mtc.Landmark{}
	for last := range landmarks {
		for first := 1; first <= last; first++ {
			validRanges[fmt.Sprint(first, "-", last)] = landmarks[first-1 : last+1]
			f.Add(fmt.Sprint(first, "-", last))
		}
	}
	for _, seed := range []string{"", "1", "0-1", "2-1", "1-4", "01-2", "1-2-3", "1-18446744073709551615"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, numberRange string) {
		request, response := httptest.NewRequest(http.MethodGet, PathPrefix, nil), httptest.NewRecorder()
		request.URL.Path += numberRange
		handler.ServeHTTP(response, request)
		proven := validRanges[numberRange]
		if proven == nil {
			if response.Code != http.StatusNotFound {
				t.Errorf("range %q gives status %d", numberRange, response.Code)
			}
			return
		}
		if _, root, err := mtc.EvaluateLandmarkProof(proven, response.Body.Bytes()); err != nil || root != mtc.HashLeaves(leaves[:proven[len(proven)-1].Size]) {
			t.Errorf("range %q gives root %v, error %v", numberRange, root, err)
		}
	})
}
