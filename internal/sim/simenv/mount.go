package simenv

import (
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mount is one process's vfs.FS. After the death of the process every change fails.
type mount struct {
	disk   *Disk
	root   *inode
	number int
}

func (n *inode) find(name string) *inode {
	for part := range strings.SplitSeq(path.Clean("/"+name), "/") {
		if part != "" && n != nil {
			n = n.children[part]
		}
	}
	return n
}

func wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: name, Err: err}
}

// change runs apply under the disk's lock, unless the process is dead.
func (m *mount) change(operation, name string, apply func() error) error {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	if m.number != m.disk.mountNumber {
		return wrapError(operation, name, syscall.EIO)
	}
	return wrapError(operation, name, apply())
}

// intercept is change with Disk.Intercept. The argument of apply is the injected error.
func (m *mount) intercept(operation Operation, name string, apply func(injected error) error) error {
	if err := m.change(string(operation), name, func() error { return nil }); err != nil {
		return err
	}
	var after func()
	var injected error
	if m.disk.Intercept != nil {
		after, injected = m.disk.Intercept(operation, name)
	}
	if after != nil {
		defer after()
	}
	return m.change(string(operation), name, func() error { return apply(injected) })
}

func (m *mount) lookUp(operation, name string) (*inode, error) {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	if node := m.root.find(name); node != nil {
		return node, nil
	}
	return nil, wrapError(operation, name, syscall.ENOENT)
}

func (m *mount) attach(name string, node *inode) error {
	parent := m.root.find(path.Dir(name))
	if parent == nil || node == nil {
		return syscall.ENOENT
	}
	parent.children[path.Base(name)] = node
	return nil
}

func (m *mount) detach(name string) {
	if parent := m.root.find(path.Dir(name)); parent != nil {
		delete(parent.children, path.Base(name))
	}
}

func (m *mount) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	node := &inode{}
	err := m.intercept(OperationCreate, name, func(injected error) error {
		if injected != nil {
			return injected
		}
		return m.attach(name, node)
	})
	if err != nil {
		return nil, err
	}
	return &file{mount: m, name: name, node: node}, nil
}

func (m *mount) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	node, err := m.lookUp("open", name)
	if err != nil {
		return nil, err
	}
	return &file{mount: m, name: name, node: node}, nil
}

func (m *mount) OpenDir(name string) (vfs.File, error) { return m.Open(name) }

func (m *mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if existing, err := m.Open(name); err == nil {
		return existing, nil
	}
	return m.Create(name, category)
}

func (m *mount) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return m.Open(newName)
}

func (m *mount) Link(oldName, newName string) error {
	return m.change("link", newName, func() error { return m.attach(newName, m.root.find(oldName)) })
}

func (m *mount) Rename(oldName, newName string) error {
	return m.intercept(OperationRename, newName, func(err error) error {
		if err == nil {
			err = m.attach(newName, m.root.find(oldName))
		}
		if err == nil {
			m.detach(oldName)
		}
		return err
	})
}

func (m *mount) Remove(name string) error {
	return m.change("remove", name, func() error {
		switch node := m.root.find(name); {
		case node == nil:
			return syscall.ENOENT
		case len(node.children) > 0:
			return syscall.ENOTEMPTY
		}
		m.detach(name)
		return nil
	})
}

func (m *mount) RemoveAll(name string) error {
	return m.change("remove", name, func() error {
		m.detach(name)
		return nil
	})
}

func (m *mount) MkdirAll(name string, _ fs.FileMode) error {
	return m.change("mkdir", name, func() error {
		node := m.root
		for part := range strings.SplitSeq(path.Clean("/"+name), "/") {
			if part == "" {
				continue
			}
			if node.children[part] == nil {
				node.children[part] = newDirectory()
			}
			node = node.children[part]
		}
		return nil
	})
}

// Lock always succeeds, because a machine runs one process.
func (m *mount) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (m *mount) List(name string) ([]string, error) {
	node, err := m.lookUp("list", name)
	if err != nil {
		return nil, err
	}
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	return slices.Sorted(maps.Keys(node.children)), nil
}

func (m *mount) Stat(name string) (vfs.FileInfo, error) {
	opened, err := m.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

func (*mount) PathBase(name string) string        { return path.Base(name) }
func (*mount) PathJoin(elements ...string) string { return path.Join(elements...) }
func (*mount) PathDir(name string) string         { return path.Dir(name) }
func (*mount) Unwrap() vfs.FS                     { return nil }

// GetDiskUsage always reports an empty disk of 1 TiB, because the size of Pebble's files is not deterministic.
func (*mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}
