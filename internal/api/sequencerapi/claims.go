package sequencerapi

import "strings"

// UnsignedClaimSuffix ends the reason of a halt that rests only on the pending size that a mirror has reported.
const UnsignedClaimSuffix = "; the claim is unsigned"

// IsUnsignedClaim reports whether haltReason has UnsignedClaimSuffix. A halt that has reopened a closed log does not.
func IsUnsignedClaim(haltReason string) bool {
	return strings.HasSuffix(haltReason, UnsignedClaimSuffix)
}
