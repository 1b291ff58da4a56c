package clock

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false -unexported
//msgp:vartuple reading

// reading is the system clock of a peer.
type reading struct{ UnixNanoseconds int64 }
