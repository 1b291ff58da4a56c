package statuspage

import (
	"slices"

	"heliotrope.example/mtca/mtc"
	"heliotrope.example/mtca/verify"
)

// proofDiagram is an inclusion proof as the page renders it.
type proofDiagram struct {
	// Path leads from the root of the subtree to the leaf.
	Path []pathNode `json:"path"`
	// The root is trusted because of Cosigners in the standalone form, and of Landmark in the other.
	Cosigners []mtc.TrustAnchorID `json:"cosigners"`
	Landmark  uint64              `json:"landmark,omitzero"`
	// UnverifiedCosigners have a signature in the proof that is wrong, or whose key is not in the trust configuration.
	UnverifiedCosigners []mtc.TrustAnchorID `json:"unverified_cosigners"`
}

type treeNode struct {
	mtc.Subtree
	Hash mtc.Hash `json:"hash"`
}

// pathNode is a node whose hash a verifier computes. Its sibling, which the root does not have, is an element of the proof.
type pathNode struct {
	treeNode
	Sibling *treeNode `json:"sibling,omitzero"`
}

func newProofDiagram(index uint64, entry []byte, proof *mtc.Proof) (diagram proofDiagram, err error) {
	// Without its last hash, the proof in a subtree is the proof in the child that contains index.
	leafHash, hashes := mtc.HashLeaf(entry), proof.InclusionProof
	for node := (pathNode{treeNode: treeNode{Subtree: proof.Subtree}}); ; hashes = hashes[:len(hashes)-1] {
		if node.Hash, err = mtc.EvaluateInclusionProof(node.Subtree, index, leafHash, hashes); err != nil {
			return proofDiagram{}, err
		}
		if diagram.Path = append(diagram.Path, node); len(hashes) == 0 {
			return diagram, nil
		}
		child, sibling := node.Split()
		if !child.Contains(index) {
			child, sibling = sibling, child
		}
		node = pathNode{treeNode{Subtree: child}, &treeNode{sibling, hashes[len(hashes)-1]}}
	}
}

// verifyCosignatures sorts the cosigners of proof by whether they signed the root of the diagram.
func (d *proofDiagram) verifyCosignatures(policy *verify.Policy, logNumber uint16, proof *mtc.Proof) {
	origin, root := mtc.LogOrigin(policy.CA().ID, logNumber), d.Path[0]
	verifiers := append(policy.Mirrors(), policy.CAVerifier())
	for _, cosignature := range proof.Cosignatures {
		if slices.ContainsFunc(verifiers, func(verifier *mtc.Verifier) bool {
			return verifier.ID() == cosignature.CosignerID && verifier.VerifySubtree(origin, root.Subtree, root.Hash, cosignature.Signature) == nil
		}) {
			d.Cosigners = append(d.Cosigners, cosignature.CosignerID)
		} else {
			d.UnverifiedCosigners = append(d.UnverifiedCosigners, cosignature.CosignerID)
		}
	}
}
