package shardapi

import (
	"heliotrope.example/mtca/internal/acme"
	"heliotrope.example/mtca/internal/rpc"
	"heliotrope.example/mtca/mtc"
)

//msgp:vartuple OriginsRequest Origin OriginList

// ListOrigins returns the origins of those certificates whose issuance records the shard has.
var ListOrigins = rpc.NewMethod[OriginsRequest, OriginList](443, "shard.ListOrigins", rpc.RoleSequencer)

// MaxOriginSpan bounds the work of one OriginsRequest.
const MaxOriginSpan = 1 << 13

// OriginsRequest names certificates.
type OriginsRequest struct {
	// Serials is ascending and not empty. Its first and last elements differ by less than MaxOriginSpan.
	Serials []mtc.Serial
	CAIndex int
}

// Origin says who obtained a certificate, and how its identifiers were validated.
type Origin struct {
	Serial  mtc.Serial
	Account AccountID
	Methods []acme.ChallengeType // distinct
}

// OriginList is in no particular order.
type OriginList struct{ Origins []Origin }
