package simenv

import (
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Operation is a kind of change to a disk.
type Operation string

// The operations that Disk.Intercept sees. Deletions are not among them, because Pebble makes them
// in the background at unpredictable times.
const (
	OperationCreate Operation = "create"
	OperationWrite  Operation = "write"
	OperationSync   Operation = "sync"
	OperationRename Operation = "rename"
)

// Disk is a file system in memory that knows which of its data is durable.
type Disk struct {
	// Intercept, unless it is nil, is called before each operation. It may end the process. If it
	// returns an error the operation fails: a write is partial, and the data of a failed sync stays
	// readable but never becomes durable, as on Linux. It may return a function to call afterwards.
	Intercept func(operation Operation, name string) (after func(), err error)

	mutex sync.Mutex
	root  *inode
	// mountNumber identifies the only mount that may make changes.
	mountNumber int
}

type inode struct {
	// A directory has children; a file has data. Bytes are never changed in place, so copies of a
	// disk share them.
	children, durableChildren map[string]*inode
	data, durableData         []byte
	dirty                     []extent // written since the last sync, in order
	// diverged means that a failed sync has left bytes in data that durableData will never get.
	diverged bool
}

type extent struct{ start, end int }

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{root: newDirectory()} }

func newFile(data []byte) *inode {
	return &inode{data: slices.Clip(data), durableData: slices.Clip(data)}
}

func newDirectory() *inode {
	return &inode{children: make(map[string]*inode), durableChildren: make(map[string]*inode)}
}

// FailWhenFull is an Intercept function for a disk without free space.
func FailWhenFull(operation Operation, _ string) (after func(), err error) {
	if operation == OperationCreate || operation == OperationWrite {
		return nil, syscall.ENOSPC
	}
	return nil, nil
}

func (d *Disk) mount() *mount {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &mount{disk: d, root: d.root, number: d.mountNumber}
}

func (d *Disk) unmount() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mountNumber++
}

// Clone returns a backup: a disk on which everything that d stores now is durable.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Disk{root: d.root.clone()}
}

func (n *inode) clone() *inode {
	if n.children == nil {
		return newFile(n.data)
	}
	cloned := newDirectory()
	for name, child := range n.children {
		cloned.children[name] = child.clone()
	}
	cloned.durableChildren = maps.Clone(cloned.children)
	return cloned
}

// CloneDurable returns a copy of only what has been synchronized.
func (d *Disk) CloneDurable() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Disk{root: d.root.cloneDurable()}
}

// MountDurableCopy mounts the result of CloneDurable.
func (d *Disk) MountDurableCopy() vfs.FS { return d.CloneDurable().mount() }

func (n *inode) cloneDurable() *inode {
	if n.children == nil {
		return newFile(n.durableData)
	}
	cloned := newDirectory()
	for name, child := range n.durableChildren {
		cloned.children[name] = child.cloneDurable()
	}
	cloned.durableChildren = maps.Clone(cloned.children)
	return cloned
}

func (d *Disk) loseUnsynchronizedWrites(seed uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.root = d.root.applyPowerLoss(seed, "/")
}

// applyPowerLoss keeps the durable state, and each later write and directory change or not.
// Decisions depend only on seed and the path, not on which other files exist.
func (n *inode) applyPowerLoss(seed uint64, name string) *inode {
	if n.children == nil {
		random := newPathRandom(seed, name)
		data := slices.Clip(n.durableData)
		for _, e := range n.dirty {
			switch random.IntN(3) {
			case 0:
				data = writeAt(data, n.data[e.start:e.end], e.start)
			case 1:
				data = writeAt(data, n.data[e.start:e.start+random.IntN(e.end-e.start+1)], e.start)
			}
		}
		return newFile(data)
	}
	survivor := newDirectory()
	// A file system journals the changes of one directory together, which keeps a rename atomic.
	children := n.durableChildren
	if newPathRandom(seed, name).IntN(2) == 0 {
		children = n.children
	}
	for childName, child := range children {
		survivor.children[childName] = child.applyPowerLoss(seed, path.Join(name, childName))
	}
	survivor.durableChildren = maps.Clone(survivor.children)
	return survivor
}

func newPathRandom(seed uint64, name string) *rand.Rand {
	pathHash := fnv.New64a()
	pathHash.Write([]byte(name))
	return rand.New(rand.NewPCG(seed, pathHash.Sum64()))
}

func writeAt(dst, data []byte, offset int) []byte {
	if len(data) == 0 {
		return dst
	}
	if offset < len(dst) {
		dst = slices.Clone(dst)
	}
	if missing := offset + len(data) - len(dst); missing > 0 {
		dst = append(dst, make([]byte, missing)...)
	}
	copy(dst[offset:], data)
	return dst
}

func (n *inode) sync() {
	if n.children != nil {
		n.durableChildren = maps.Clone(n.children)
	}
	if !n.diverged {
		n.durableData, n.dirty = slices.Clip(n.data), nil
	}
	for _, e := range n.dirty {
		n.durableData = writeAt(n.durableData, n.data[e.start:e.end], e.start)
	}
	n.dirty = nil
}

// ListFiles returns the sorted paths of the files that are not empty.
func (d *Disk) ListFiles() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.root.listFiles("/")
}

func (n *inode) listFiles(name string) (paths []string) {
	if len(n.data) > 0 {
		return []string{name}
	}
	for _, childName := range slices.Sorted(maps.Keys(n.children)) {
		paths = append(paths, n.children[childName].listFiles(path.Join(name, childName))...)
	}
	return paths
}

// FlipBit inverts one bit of a file from ListFiles. The bit number wraps around at the file's size.
func (d *Disk) FlipBit(name string, bit int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file := d.root.find(name)
	offset := bit / 8 % len(file.data)
	flipped := []byte{file.data[offset] ^ 1<<(bit%8)}
	file.data = writeAt(file.data, flipped, offset)
	if offset < len(file.durableData) {
		file.durableData = writeAt(file.durableData, flipped, offset)
	}
}
