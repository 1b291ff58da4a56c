package mtc_test

import (
	"fmt"
	"log"

	"heliotrope.example/mtca/mtc"
)

// A certificate proves that its entry is in a subtree whose hash the client trusts.
func ExampleEvaluateInclusionProof() {
	var leaves mtc.LeafHashes
	for index := range 13 {
		leaves = append(leaves, mtc.HashLeaf(fmt.Append(nil, "entry ", index)))
	}
	subtree := mtc.Subtree{Start: 8, End: 13}
	trustedHash, err := mtc.HashSubtree(leaves, subtree)
	if err != nil {
		log.Fatal(err)
	}
	proof, err := mtc.ProveInclusion(leaves, subtree, 10)
	if err != nil {
		log.Fatal(err)
	}

	for _, entry := range []string{"entry 10", "a forged entry"} {
		hash, err := mtc.EvaluateInclusionProof(subtree, 10, mtc.HashLeaf([]byte(entry)), proof)
		fmt.Printf("%s: %v\n", entry, err == nil && hash == trustedHash)
	}
	// Output:
	// entry 10: true
	// a forged entry: false
}

func ExampleNewSerial() {
	serial := mtc.NewSerial(1, 255)
	fmt.Printf("%x is index %d of log %d\n", uint64(serial), serial.Index(), serial.LogNumber())
	// Output: 10000000000ff is index 255 of log 1
}
