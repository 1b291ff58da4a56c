package readerapi

import "heliotrope.example/mtca/internal/rpc"

//msgp:vartuple RenewalStatus

// GetRenewalStatus returns what the renewal information of a certificate follows from. It needs no other node.
var GetRenewalStatus = rpc.NewMethod[SerialRequest, RenewalStatus](320, "reader.GetRenewalStatus", rpc.RoleFrontend)

// RenewalStatus describes one serial number.
type RenewalStatus struct {
	// IsFound is false for a null entry and beyond the certified size.
	IsFound bool
	// IsExpired is true, and the other fields are empty, once the entry's batch record may be deleted.
	IsExpired           bool
	NotBefore, NotAfter int64        // Unix seconds
	Status              SerialStatus // without Location
}
