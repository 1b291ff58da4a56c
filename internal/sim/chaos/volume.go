package chaos

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	volumeSize = "4G" // sparse
	// ext4ShutdownRequest is EXT4_IOC_SHUTDOWN, and ext4SkipLogFlush is EXT4_GOING_FLAGS_NOLOGFLUSH.
	ext4ShutdownRequest = 0x8004587d
	ext4SkipLogFlush    = 2
)

// volume is an ext4 file system on a loop device, mounted at path. It needs root on Linux.
type volume struct {
	path string
}

func runProgram(program string, arguments ...string) error {
	command := exec.Command(program, arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

func createVolume(path string) (*volume, error) {
	v := &volume{path: path}
	if err := os.Mkdir(path, 0o700); err != nil {
		return nil, err
	}
	if err := runProgram("mkfs.ext4", "-q", "-m", "0", v.getImagePath(), volumeSize); err != nil {
		return nil, err
	}
	return v, v.mount()
}

// CheckVolumes returns an error if this process cannot mount a volume in directory.
func CheckVolumes(directory string) error {
	v, err := createVolume(filepath.Join(directory, "volume"))
	if err != nil {
		return err
	}
	return v.unmount()
}

func (v *volume) getImagePath() string { return v.path + ".img" }

func (v *volume) mount() error {
	return runProgram("mount", "-o", "loop,discard", v.getImagePath(), v.path)
}

func (v *volume) unmount() error { return runProgram("umount", v.path) }

// syncWrites follows each change that this process makes, so that a later power loss drops only the node's writes.
func (v *volume) syncWrites() error { return runProgram("sync", "--file-system", v.path) }

// dropUnsyncedWrites leaves the volume as after a power failure. No process may have a file open.
func (v *volume) dropUnsyncedWrites() error {
	root, err := os.Open(v.path)
	if err != nil {
		return err
	}
	if err := errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), ext4ShutdownRequest, ext4SkipLogFlush), root.Close()); err != nil {
		return fmt.Errorf("shut down the file system at %s: %w", v.path, err)
	}
	if err := v.unmount(); err != nil {
		return err
	}
	if err := v.mount(); err != nil {
		return err
	}
	if err := v.syncWrites(); err != nil {
		return fmt.Errorf("%s is still shut down; if another mount namespace holds it, run under unshare --mount: %w", v.path, err)
	}
	return nil
}

func (v *volume) getFillerPath() string { return filepath.Join(v.path, "filler") }

// fillSpace allocates all free blocks, without writing to them.
func (v *volume) fillSpace() error {
	// The request exceeds the volume, so it fails; ext4 keeps what it allocated until then.
	allocationErr := runProgram("fallocate", "--length", volumeSize, v.getFillerPath())
	var status unix.Statfs_t
	if err := unix.Statfs(v.path, &status); err != nil {
		return err
	}
	if status.Bavail > 1024 {
		return errors.Join(fmt.Errorf("%s still has %d free blocks", v.path, status.Bavail), allocationErr)
	}
	return nil
}
