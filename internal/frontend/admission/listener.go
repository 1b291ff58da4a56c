package admission

import "net"

// Listener accepts connections at the rate of Gate. The others wait in the kernel's backlog, where
// they cost no CPU time; refusing them instead would make clients reconnect at once.
type Listener struct {
	net.Listener
	Gate *Gate
}

// Accept waits for admission and then for a connection.
func (l Listener) Accept() (net.Conn, error) {
	for {
		if l.Gate.Admit("") {
			return l.Listener.Accept()
		}
	}
}
