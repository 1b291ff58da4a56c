package sequencerapi

import (
	"fmt"
	"strings"
)

// UnsignedClaimSuffix ends the reason of a halt that rests only on the pending size that a mirror has reported.
const UnsignedClaimSuffix = "; the claim is unsigned"

// IsUnsignedClaim reports whether haltReason has UnsignedClaimSuffix. A halt that has reopened a closed log does not.
func IsUnsignedClaim(haltReason string) bool {
	return strings.HasSuffix(haltReason, UnsignedClaimSuffix)
}

const (
	claimInfix  = " claims a pending checkpoint of size "
	claimFormat = "%d of log %d, beyond the sealed size %d"
)

// DescribeClaim returns the end of the reason of a halt for a pending size.
func DescribeClaim(mirrorName string, logNumber uint16, claimedSize, sealedSize uint64) string {
	return mirrorName + claimInfix + fmt.Sprintf(claimFormat, claimedSize, logNumber, sealedSize) + UnsignedClaimSuffix
}

// ParseClaimedLog returns the log number in haltReason if IsUnsignedClaim, and otherwise 0.
func ParseClaimedLog(haltReason string) (logNumber uint16) {
	_, claim, _ := strings.Cut(haltReason, claimInfix)
	if _, err := fmt.Sscanf(claim, claimFormat, new(uint64), &logNumber, new(uint64)); err != nil || !IsUnsignedClaim(haltReason) {
		return 0
	}
	return logNumber
}
