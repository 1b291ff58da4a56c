// Package s3test starts SeaweedFS or MinIO on loopback as S3-compatible storage for tests.
package s3test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"heliotrope.example/mtca/internal/exclusive"
	"heliotrope.example/mtca/internal/testutil"
	"heliotrope.example/mtca/internal/tilestore/s3archive"
)

const (
	accessKeyID     = "test-access-key"
	secretAccessKey = "test-secret-access-key"
	identities      = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKeyID + `", "secretKey": "` + secretAccessKey + `"}]}]}`
)

// Server is a running service with one empty bucket.
type Server struct {
	Config  s3archive.Config
	Client  *minio.Client
	Process *os.Process
}

// Start runs the program weed until the test ends.
func Start(t testing.TB) *Server {
	t.Helper()
	program, directory := testutil.RequireProgram(t, "weed"), t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := []string{
		"server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64",
		"-master.electionTimeout=500ms", "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.socket",
		"-s3", "-s3.config=s3.json", "-s3.ip.bind=127.0.0.1", "-s3.localSocket=s3.socket", "-s3.port.iceberg=0",
	}
	basePort := reservePortsAndSockets(t)
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, basePort+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+2*i+1))
	}
	var output strings.Builder
	command := exec.Command(program, arguments...)
	command.Dir, command.Env, command.Stdout, command.Stderr = directory, []string{"HOME=" + directory}, &output, &output
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait()
		if t.Failed() {
			t.Logf("output of weed:\n%s", output.String())
		}
	})
	return createBucket(t, fmt.Sprintf("127.0.0.1:%d", basePort), command.Process)
}

// reservePortsAndSockets also excludes tests in other network namespaces. They have the same ports, and the services
// of weed call each other through /tmp/seaweedfs-SERVICE-grpc-PORT.sock, whatever TMPDIR is.
func reservePortsAndSockets(t testing.TB) (basePort int) {
	t.Helper()
	for {
		basePort = testutil.ReservePorts(t)
		directory := fmt.Sprint("/tmp/mtca-seaweedfs-", basePort)
		testutil.RequireNoError(t, os.MkdirAll(directory, 0o755))
		if lock, err := exclusive.LockDirectory(directory); !errors.Is(err, exclusive.ErrLocked) {
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { lock.Close() })
			return basePort
		}
	}
}

func createBucket(t testing.TB, address string, process *os.Process) *Server {
	t.Helper()
	config := s3archive.Config{
		Endpoint: "http://" + address, Region: "us-east-1", Bucket: "segments",
		AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey,
	}
	client, err := minio.New(address, &minio.Options{
		Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), Region: config.Region, MaxRetries: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	testutil.WaitUntil(t, 2*time.Minute, func() error { return client.MakeBucket(t.Context(), config.Bucket, minio.MakeBucketOptions{}) })
	testutil.WaitUntil(t, 2*time.Minute, func() error { // writes fail until the volume server has registered
		_, err := client.PutObject(t.Context(), config.Bucket, "ready", strings.NewReader("ready"), 5, minio.PutObjectOptions{})
		return err
	})
	return &Server{Config: config, Client: client, Process: process}
}

// ListKeys returns the keys that start with prefix, in order.
func (s *Server) ListKeys(t testing.TB, prefix string) []string {
	t.Helper()
	var keys []string
	for object := range s.Client.ListObjectsIter(t.Context(), s.Config.Bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if object.Err != nil {
			t.Fatal(object.Err)
		}
		keys = append(keys, object.Key)
	}
	return keys
}
