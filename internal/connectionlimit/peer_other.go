//go:build !linux

package connectionlimit

// IsClosedByPeer reports false, because only Linux shows a close behind unread input.
func (c *Connection) IsClosedByPeer() bool { return false }
