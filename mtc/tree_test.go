package mtc

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"slices"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"
	"pgregory.net/rapid"

	"heliotrope.example/mtca/internal/testutil"
)

// vectorTreeSize is the size of the largest tree in the draft's accumulated vectors.
const vectorTreeSize = 130

// memoryTree is a HashReader that stores every level.
type memoryTree [][]Hash

// newMemoryTree returns the tree whose entry i is the low byte of i, as in the
// draft's vectors, followed by the higher bytes if there are any.
func newMemoryTree(size int) memoryTree {
	level := make([]Hash, size)
	for i := range level {
		entry := []byte{byte(i)}
		if i > math.MaxUint8 {
			entry = append(entry, byte(i>>8), byte(i>>16))
		}
		level[i] = HashLeaf(entry)
	}
	var tree memoryTree
	for len(level) > 0 {
		tree = append(tree, level)
		parents := make([]Hash, len(level)/2)
		for i := range parents {
			parents[i] = HashChildren(level[2*i], level[2*i+1])
		}
		level = parents
	}
	return tree
}

func (m memoryTree) ReadHash(level int, index uint64) (Hash, error) { return m[level][index], nil }

func (m memoryTree) hashSubtree(s Subtree) Hash { return testutil.Must(HashSubtree(m, s)) }

// listSubtrees yields the valid subtrees of a tree in the order of the draft's vectors.
func listSubtrees(treeSize uint64) iter.Seq[Subtree] {
	return func(yield func(Subtree) bool) {
		for end := range treeSize + 1 {
			for start := range end + 1 {
				if s := (Subtree{start, end}); s.IsValid() && !yield(s) {
					return
				}
			}
		}
	}
}

func writeProofLine(w io.Writer, prefix string, proof []Hash) {
	fmt.Fprint(w, prefix)
	for _, hash := range proof {
		fmt.Fprintf(w, " %x", hash[:])
	}
	fmt.Fprintln(w)
}

func flipBit(hash Hash) Hash {
	hash[7] ^= 0x10
	return hash
}

// listMutations returns proofs that differ from proof in one element or in length.
func listMutations(proof []Hash) [][]Hash {
	mutations := [][]Hash{append(slices.Clone(proof), Hash{}), append([]Hash{{}}, proof...)}
	for i := range proof {
		changed := slices.Clone(proof)
		changed[i] = flipBit(changed[i])
		mutations = append(mutations, changed, slices.Delete(slices.Clone(proof), i, i+1))
	}
	return mutations
}

// The expected digests are from the draft's appendix "Accumulated Subtree Test Vectors".
func TestAccumulatedVectors(t *testing.T) {
	tree := newMemoryTree(vectorTreeSize)
	for name, vector := range map[string]struct {
		expected string
		write    func(w io.Writer)
	}{
		"subtree hashes": {"b82806ad4265bb151c1119c0f4db437bb4d1a1f887b3a7fba1cd4ebf552e3e81", func(w io.Writer) {
			for s := range listSubtrees(vectorTreeSize) {
				writeProofLine(w, s.String(), []Hash{tree.hashSubtree(s)})
			}
		}},
		"inclusion proofs": {"ac2a8f989e44d99e399db448050ff5f19757df53cfb716aa81015d3955d8163f", func(w io.Writer) {
			for s := range listSubtrees(vectorTreeSize) {
				for index := s.Start; index < s.End; index++ {
					writeProofLine(w, fmt.Sprint(index, " ", s), testutil.Must(ProveInclusion(tree, s, index)))
				}
			}
		}},
		"consistency proofs": {"10fa99b37bf9bf9ffa26b412fbd98bd75363256d0b75d61bc4538b9c9c5a0a74", func(w io.Writer) {
			for size := range uint64(vectorTreeSize + 1) {
				for s := range listSubtrees(size) {
					writeProofLine(w, fmt.Sprint(s, " ", size), testutil.Must(ProveConsistency(tree, s, size)))
				}
			}
		}},
		"covering subtrees": {"7fd9c8b926e9d2b5cf831560e8ce295a5ef97ad5c5ede4ea0dea28a8c8fc8bb0", func(w io.Writer) {
			for end := range uint64(vectorTreeSize + 1) {
				for start := range end + 1 {
					left, right := CoverInterval(start, end)
					fmt.Fprintln(w, left, right)
				}
			}
		}},
	} {
		digest := sha256.New()
		vector.write(digest)
		if actual := hex.EncodeToString(digest.Sum(nil)); actual != vector.expected {
			t.Errorf("%s: digest is %s, expected %s", name, actual, vector.expected)
		}
	}
}

func TestEveryInclusionProofAndMutation(t *testing.T) {
	tree := newMemoryTree(vectorTreeSize)
	for s := range listSubtrees(vectorTreeSize) {
		expected := HashLeaves(tree[0][s.Start:s.End])
		isAccepted := func(index uint64, leafHash Hash, proof []Hash) bool {
			hash, err := EvaluateInclusionProof(s, index, leafHash, proof)
			return err == nil && hash == expected
		}
		for index := s.Start; index < s.End; index++ {
			leafHash, proof := tree[0][index], testutil.Must(ProveInclusion(tree, s, index))
			if !isAccepted(index, leafHash, proof) {
				t.Fatalf("proof of %d in %v is rejected", index, s)
			}
			if isAccepted(index, flipBit(leafHash), proof) || isAccepted(index+1, leafHash, proof) || isAccepted(index-1, leafHash, proof) ||
				slices.ContainsFunc(listMutations(proof), func(mutation []Hash) bool { return isAccepted(index, leafHash, mutation) }) {
				t.Fatalf("a mutation of the proof of %d in %v is accepted", index, s)
			}
		}
	}
}

func TestEveryConsistencyProofAndMutation(t *testing.T) {
	tree := newMemoryTree(vectorTreeSize)
	for size := range uint64(vectorTreeSize + 1) {
		root := tree.hashSubtree(Subtree{0, size})
		for s := range listSubtrees(size) {
			hash, proof := tree.hashSubtree(s), testutil.Must(ProveConsistency(tree, s, size))
			if err := VerifyConsistencyProof(s, hash, size, root, proof); err != nil {
				t.Fatal(err)
			}
			errs := []error{VerifyConsistencyProof(s, flipBit(hash), size, root, proof)}
			if s.Size() > 0 || size == 0 {
				errs = append(errs, VerifyConsistencyProof(s, hash, size, flipBit(root), proof))
			}
			for _, mutation := range listMutations(proof) {
				errs = append(errs, VerifyConsistencyProof(s, hash, size, root, mutation))
			}
			if i := slices.IndexFunc(errs, func(err error) bool { return !errors.Is(err, ErrInconsistent) }); i >= 0 {
				t.Fatalf("mutation %d of the proof of %v in size %d gives error %v", i, s, size, errs[i])
			}
		}
	}
}

func TestInvalidSubtreesAreRejected(t *testing.T) {
	tree := LeafHashes(newMemoryTree(16)[0])
	for _, s := range []Subtree{{5, 4}, {1, 3}, {2, 7}, {16, 17}, {1 << 46, 1<<47 + 1}, {1 << 62, 1<<63 + 1}, {1 << 62, math.MaxUint64}} {
		_, hashErr := HashSubtree(tree, s)
		_, proveErr := ProveConsistency(tree, s, 16)
		if hashErr == nil || proveErr == nil || VerifyConsistencyProof(s, Hash{}, 16, Hash{}, nil) == nil {
			t.Errorf("%v is accepted as a subtree of a tree of size 16", s)
		}
	}
	if !(Subtree{0, 1<<63 + 1}).IsValid() || !(Subtree{0, math.MaxUint64}).IsValid() {
		t.Error("a prefix above 2^63 entries is not a valid subtree")
	}
	left, right := CoverInterval(0x5<<60, 0xd<<60)
	if left != (Subtree{0x4 << 60, 0x8 << 60}) || right != (Subtree{0x8 << 60, 0xd << 60}) {
		t.Errorf("the cover of a large interval is %v and %v", left, right)
	}
}

type largeVector struct {
	Index, Start, End, TreeSize      json64
	EntryHash, SubtreeHash, TreeHash Hash
	Proof                            []byte
}

// json64 is an integer in a JSON string.
type json64 uint64

func (n *json64) UnmarshalText(text []byte) error {
	value, err := ParseDecimal(string(text))
	*n = json64(value)
	return err
}

func (v largeVector) getSubtree() Subtree { return Subtree{uint64(v.Start), uint64(v.End)} }

func (v largeVector) getProof() (proof []Hash) {
	for hash := range slices.Chunk(v.Proof, HashSize) {
		proof = append(proof, Hash(hash))
	}
	return proof
}

func readLargeVectors(t *testing.T, name string) (vectors []largeVector) {
	if err := json.Unmarshal(testutil.Must(os.ReadFile(testutil.FindVector(t, name))), &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%s has %d vectors, error %v", name, len(vectors), err)
	}
	return vectors
}

func TestLargeInclusionVectors(t *testing.T) {
	for _, v := range readLargeVectors(t, "large_inclusion_proofs.json") {
		for i, proof := range append([][]Hash{v.getProof()}, listMutations(v.getProof())...) {
			hash, err := EvaluateInclusionProof(v.getSubtree(), uint64(v.Index), v.EntryHash, proof)
			if isAccepted := err == nil && hash == v.SubtreeHash; isAccepted != (i == 0) {
				t.Errorf("index %d in %v, mutation %d: accepted is %v, error %v", v.Index, v.getSubtree(), i, isAccepted, err)
			}
		}
	}
}

func TestLargeConsistencyVectors(t *testing.T) {
	for _, v := range readLargeVectors(t, "large_consistency_proofs.json") {
		for i, proof := range append([][]Hash{v.getProof()}, listMutations(v.getProof())...) {
			if err := VerifyConsistencyProof(v.getSubtree(), v.SubtreeHash, uint64(v.TreeSize), v.TreeHash, proof); (err == nil) != (i == 0) {
				t.Errorf("%v in size %d, mutation %d: error %v", v.getSubtree(), v.TreeSize, i, err)
			}
		}
	}
}

func TestTorchwoodAcceptsProofs(t *testing.T) {
	const maxSize = 70_000
	tree := newMemoryTree(maxSize)
	convert := func(proof []Hash) (converted []tlog.Hash) {
		for _, hash := range proof {
			converted = append(converted, tlog.Hash(hash))
		}
		return converted
	}
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.Uint64Range(2, maxSize).Draw(t, "size")
		end := rapid.Uint64Range(2, size).Draw(t, "end")
		start := rapid.Uint64Range(0, end-2).Draw(t, "start")
		left, right := CoverInterval(start, end)
		if leftStart, middle, err := torchwood.CoverInterval(int64(start), int64(end)); err != nil || left != (Subtree{uint64(leftStart), uint64(middle)}) {
			t.Fatalf("left subtree is %v; torchwood has [%d, %d), error %v", left, leftStart, middle, err)
		}
		for _, s := range []Subtree{left, right} {
			index := rapid.Uint64Range(s.Start, s.End-1).Draw(t, "index")
			hash, root := tlog.Hash(tree.hashSubtree(s)), tlog.Hash(tree.hashSubtree(Subtree{0, size}))
			inclusion, consistency := testutil.Must(ProveInclusion(tree, s, index)), testutil.Must(ProveConsistency(tree, s, size))
			if err := errors.Join(
				torchwood.CheckRecordInSubtree(convert(inclusion), int64(s.Start), int64(s.End), hash, int64(index), tlog.Hash(tree[0][index])),
				torchwood.CheckSubtree(convert(consistency), int64(size), root, int64(s.Start), int64(s.End), hash),
			); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestTilePathsMatchTorchwood(t *testing.T) {
	for _, tile := range []Tile{{0, 0, 256}, {1, 999, 1}, {2, 1000, 255}, {EntriesLevel, 1234067, 256}, {EntriesLevel, 5, 17}} {
		if expected := "/" + torchwood.TilePath(tlog.Tile{H: TileHeight, L: tile.Level, N: int64(tile.Index), W: tile.Width}); tile.Path() != expected {
			t.Errorf("path is %s, expected %s", tile.Path(), expected)
		}
	}
}

func TestEveryLandmarkProofAndMutation(t *testing.T) {
	const maxSize = 36
	tree := newMemoryTree(maxSize)
	for last := range uint64(maxSize + 1) {
		for middle := range last {
			for first := range middle {
				landmarks := []Landmark{{Size: first}, {Size: middle}, {Size: last}}
				proof := testutil.Must(ProveLandmarkPrefix(tree, first))
				var expected []Hash
				for i, landmark := range landmarks[1:] {
					proof = append(proof, testutil.Must(ProveLandmark(tree, landmarks[i].Size, landmark.Size))...)
					left, right := CoverInterval(landmarks[i].Size, landmark.Size)
					expected = append(expected, tree.hashSubtree(left), tree.hashSubtree(right))
				}
				checkLandmarkProof(t, landmarks, proof, expected, tree.hashSubtree(Subtree{0, last}))
			}
		}
	}
}

func checkLandmarkProof(t *testing.T, landmarks []Landmark, proof []byte, expected []Hash, expectedRoot Hash) {
	if hashes, root, err := EvaluateLandmarkProof(landmarks, proof); err != nil || root != expectedRoot || !slices.Equal(hashes, expected) {
		t.Fatalf("proof of %v gives %v and root %v, error %v", landmarks, hashes, root, err)
	}
	mutations := [][]byte{proof[:len(proof)-1], proof[HashSize:], append(slices.Clone(proof), make([]byte, HashSize)...)}
	for offset := 0; offset < len(proof); offset += HashSize {
		mutations = append(mutations, slices.Clone(proof))
		mutations[len(mutations)-1][offset] ^= 1
	}
	for i, mutation := range mutations {
		if _, root, err := EvaluateLandmarkProof(landmarks, mutation); err == nil && root == expectedRoot {
			t.Fatalf("mutation %d of the proof of %v gives the same root", i, landmarks)
		}
	}
}

func BenchmarkHashLeaf(b *testing.B) {
	entry := make([]byte, 242)
	for b.Loop() {
		HashLeaf(entry)
	}
}

func BenchmarkEvaluateInclusionProof(b *testing.B) {
	proof := make([]Hash, 13)
	for b.Loop() {
		testutil.Must(EvaluateInclusionProof(Subtree{0, 1 << 13}, 5000, Hash{}, proof))
	}
}
