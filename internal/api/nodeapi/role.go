package nodeapi

import "heliotrope.example/mtca/internal/rpc"

// Role is the job of a node.
type Role string

// The roles. All but RoleMirror are also the organizational unit of the node's internal TLS certificate.
const (
	RoleFrontend    = Role(rpc.RoleFrontend)
	RoleShard       = Role(rpc.RoleShard)
	RoleSequencer   = Role(rpc.RoleSequencer)
	RoleReader      = Role(rpc.RoleReader)
	RolePerspective = Role(rpc.RolePerspective)
	RoleWALArchive  = Role(rpc.RoleWALArchive)
	RoleMirror      = Role("mirror")
)

// HasPublicListener reports whether nodes of the role serve the public.
func (r Role) HasPublicListener() bool {
	return r == RoleFrontend || r == RoleReader || r == RoleMirror
}

// BelongsToCA reports whether each active CA has its own nodes of the role.
func (r Role) BelongsToCA() bool { return r == RoleSequencer || r == RoleReader }

// StoresLog reports whether nodes of the role store a copy of the log.
func (r Role) StoresLog() bool { return r == RoleSequencer || r == RoleReader || r == RoleMirror }
