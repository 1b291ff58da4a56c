package config

import (
	"fmt"
	"slices"
	"time"

	"heliotrope.example/mtca/verify"
)

// ListedMirrors is what Chrome's list means for a CA.
type ListedMirrors struct {
	// Further are the mirrors outside the cluster file to which the CA must submit its logs (Chrome's policy, Section 2.5.1.2).
	Further []ListedCosigner
	// Usable has the indexes in Cluster.Mirrors of the usable mirrors of independent operators, of which a certificate needs one (Section 2.4.5).
	Usable   []int
	Warnings []string
}

// ClassifyListedMirrors compares n.CosignerList, which must not be nil, with the mirrors of the cluster file.
func (n *Node) ClassifyListedMirrors(trust *verify.Trust, now time.Time) (listed ListedMirrors) {
	affiliated := n.Cosigners.AffiliatedOperators
	if issuer := n.CosignerList.FindIssuer(n.GetCA().ID.TrustAnchorID); issuer != nil {
		affiliated = append(slices.Clip(affiliated), issuer.Operator)
	} else if len(affiliated) == 0 {
		listed.Warnings = append(listed.Warnings, fmt.Sprintf(
			"cosigners.file: CA %v is not listed, so the mirrors of its own operator count as independent; set cosigners.affiliated_operators", n.GetCA().ID))
	}
	for _, mirror := range n.CosignerList.Mirrors {
		index := slices.IndexFunc(n.Cluster.Mirrors, func(member Mirror) bool {
			return member.ID.TrustAnchorID == mirror.Verifier.ID() && member.ReceivesUploads(trust, now)
		})
		switch {
		case mirror.State == CosignerFrozen:
		case index < 0:
			listed.Further = append(listed.Further, mirror)
		case n.Cluster.Mirrors[index].PublicKey != mirror.PublicKey:
			listed.Warnings = append(listed.Warnings, fmt.Sprintf("cosigners.file: mirror %v has another key than in the cluster file", mirror.Verifier.ID()))
		case mirror.State == CosignerUsable && mirror.Operator != "" && !slices.Contains(affiliated, mirror.Operator):
			listed.Usable = append(listed.Usable, index)
		}
	}
	if len(listed.Usable) == 0 {
		listed.Warnings = append(listed.Warnings, fmt.Sprintf(
			"cosigners.file: no mirror of the cluster file is %s and has an operator other than %q, so Chrome accepts no standalone certificate", CosignerUsable, affiliated))
	}
	return listed
}
