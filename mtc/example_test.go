package mtc_test

import (
	"fmt"
	"log"

	"heliotrope.example/mtca/mtc"
)

// An inclusion proof leads from the hash of an entry to the hash of a subtree that contains it.
func ExampleEvaluateInclusionProof() {
	var leaves mtc.LeafHashes
	for index := range 13 {
		leaves = append(leaves, mtc.HashLeaf(fmt.Append(nil, "entry ", index)))
	}
	subtree := mtc.Subtree{Start: 8, End: 13}
	proof, err := mtc.ProveInclusion(leaves, subtree, 10)
	if err != nil {
		log.Fatal(err)
	}
	for _, entry := range []string{"entry 10", "another entry"} {
		hash, err := mtc.EvaluateInclusionProof(subtree, 10, mtc.HashLeaf([]byte(entry)), proof)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%s is included: %v\n", entry, hash == mtc.HashLeaves(leaves[8:13]))
	}
	// Output:
	// entry 10 is included: true
	// another entry is included: false
}

// Two subtrees cover any interval of a log. The left one may start before the interval.
func ExampleCoverInterval() {
	left, right := mtc.CoverInterval(5, 13)
	fmt.Println(left.Start, left.End, right.Start, right.End)
	// Output: 4 8 8 13
}

// A serial number consists of a log number and the index of the certificate's entry.
func ExampleParseSerial() {
	serial, err := mtc.ParseSerial("1/42")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("log %d, index %d, serial number %#x\n", serial.LogNumber(), serial.Index(), uint64(serial))
	// Output: log 1, index 42, serial number 0x100000000002a
}
