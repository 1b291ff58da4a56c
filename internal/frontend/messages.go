package frontend

import (
	"heliotrope.example/mtca/internal/frontend/nonce"
	"heliotrope.example/mtca/internal/rpc"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:replace nonce.Nonce with:[18]byte
//msgp:vartuple redeemRequest redeemReply

// redeemNonce is not idempotent: a repeated call reports the nonce as used.
var redeemNonce = rpc.NewMethod[redeemRequest, redeemReply](500, "frontend.RedeemNonce", rpc.RoleFrontend)

type redeemRequest struct{ Nonce nonce.Nonce }

type redeemReply struct{ Accepted bool }
