package sequencerapi

import "fmt"

// FormatRevocationReason returns the name of a reason in ListRevocationReasons, or else its number.
func FormatRevocationReason(reason int) string {
	for name, code := range ListRevocationReasons() {
		if code == reason {
			return name
		}
	}
	return fmt.Sprint(reason)
}
