package chaos

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"heliotrope.example/mtca/internal/devcluster"
	"heliotrope.example/mtca/internal/testutil"
)

func checkError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// connectNodes returns both ends of a connection from node "a" to node "b".
func connectNodes(t *testing.T) (i *injection, a, b net.Conn) {
	i = &injection{cluster: &cluster{network: newNetwork()}, targets: []devcluster.Node{{Name: "a"}}}
	t.Cleanup(i.network.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkError(t, err)
	defer listener.Close()
	address, err := i.network.addLink("a", "b", listener.Addr().String())
	checkError(t, err)
	a, err = net.Dial("tcp", address)
	checkError(t, err)
	b, err = listener.Accept()
	checkError(t, err)
	t.Cleanup(func() { checkError(t, a.Close(), b.Close()) })
	return i, a, b
}

func receiveByte(conn net.Conn, timeout time.Duration) error {
	if err := conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestPartitionsDelayBytesInTheirDirection(t *testing.T) {
	for kind, blocked := range map[string][2]bool{"partition": {true, true}, "block-outbound": {true, false}, "block-inbound": {false, true}} {
		t.Run(kind, func(t *testing.T) {
			i, a, b := connectNodes(t)
			for index, ends := range [][2]net.Conn{{a, b}, {b, a}} {
				repair, err := listFaultKinds()[kind].inject(i)
				checkError(t, err)
				_, err = ends[0].Write([]byte{1})
				checkError(t, err)
				if blocked[index] {
					if err := receiveByte(ends[1], 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
						t.Errorf("direction %d: read returned %v, expected a timeout", index, err)
					}
					checkError(t, repair(), receiveByte(ends[1], time.Minute))
				} else {
					checkError(t, receiveByte(ends[1], time.Minute), repair())
				}
			}
		})
	}
}

func TestSlowLinkLimitsRate(t *testing.T) {
	i, a, b := connectNodes(t)
	_, err := listFaultKinds()["slow-link"].inject(i)
	checkError(t, err)
	start, content := time.Now(), make([]byte, chunkSize+slowLinkRate)
	_, err = a.Write(content)
	checkError(t, err)
	_, err = io.ReadFull(b, content)
	checkError(t, err)
	if elapsed := time.Since(start); elapsed < 900*time.Millisecond {
		t.Errorf("%d bytes took %v at %d bytes/s", len(content), elapsed, slowLinkRate)
	}
}

func TestVolumeFaults(t *testing.T) {
	v, err := createVolume(filepath.Join(t.TempDir(), "volume"))
	if err != nil {
		testutil.SkipUnlessCI(t, "loop mounts are not permitted: %v", err)
	}
	defer func() { checkError(t, v.unmount()) }()
	// A new mount namespace keeps the file system alive after it is unmounted here.
	holder := exec.Command(testutil.RequireProgram(t, "unshare"), "--mount", "sh", "-c", "echo && exec sleep 600")
	output := testutil.Must(holder.StdoutPipe())
	checkError(t, holder.Start())
	defer func() { _, _ = holder.Process.Kill(), holder.Wait() }()
	testutil.Must(output.Read(make([]byte, 1)))

	synced, unsynced := filepath.Join(v.path, "synced"), filepath.Join(v.path, "unsynced")
	file, err := os.Create(synced)
	checkError(t, err)
	_, err = file.WriteString("data")
	checkError(t, err, file.Sync(), file.Close(), os.WriteFile(unsynced, []byte("data"), 0o600), v.dropUnsyncedWrites())
	if content, err := os.ReadFile(synced); string(content) != "data" {
		t.Errorf("synchronized file has %q, error %v", content, err)
	}
	if content, _ := os.ReadFile(unsynced); len(content) > 0 {
		t.Errorf("unsynchronized file still has %q", content)
	}

	checkError(t, v.fillSpace())
	if err := os.WriteFile(unsynced, make([]byte, 64<<10), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("writing to a full volume returned %v", err)
	}
}
