package archiveapi

import "heliotrope.example/mtca/internal/rpc"

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple CreateRequest CreateReply NameRequest GetReply ListRequest ListReply

// CreateRequest is walarchive.Store.Create.
type CreateRequest struct {
	Incarnation uint64
	Name        string
	Data        []byte `msg:",zerocopy"`
	// ListLimit, if not 0, asks for the first names of the object's directory after the create.
	ListLimit int
}

// CreateReply reports the expected failures, which the classes of rpc errors cannot express.
type CreateReply struct {
	Exists, IsOtherIncarnation bool
	List                       ListReply
}

// NameRequest names one object.
type NameRequest struct{ Name string }

// GetReply has the object if Exists is true.
type GetReply struct {
	Exists bool
	Data   []byte `msg:",zerocopy"`
}

// ListRequest is walarchive.Store.List.
type ListRequest struct {
	Prefix, StartAfter string
	Limit              int
}

// ListReply is the result of walarchive.Store.List.
type ListReply struct {
	Names       []string
	Incarnation uint64
}

// The methods of a wal-archive node. A replica reaches only the objects of its own group.
var (
	Create = rpc.NewMethod[CreateRequest, CreateReply](800, "walarchive.Create", rpc.RoleShard, rpc.RoleSequencer)
	Get    = rpc.NewMethod[NameRequest, GetReply](801, "walarchive.Get", rpc.RoleShard, rpc.RoleSequencer)
	List   = rpc.NewMethod[ListRequest, ListReply](802, "walarchive.List", rpc.RoleShard, rpc.RoleSequencer)
	Delete = rpc.NewMethod[NameRequest, rpc.Empty](803, "walarchive.Delete", rpc.RoleShard, rpc.RoleSequencer)
)
