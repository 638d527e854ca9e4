// Package s3test runs a real S3-compatible server, SeaweedFS, on loopback for tests.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/child"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

// The only identity of the server, and its only bucket.
const (
	AccessKeyID     = "test-access-key"
	SecretAccessKey = "test-secret-key"
	BucketName      = "ledgers"

	region       = "us-east-1"
	maxLogBytes  = 8 << 10
	startTimeout = 2 * time.Minute
)

// Server is a running SeaweedFS.
type Server struct {
	Address string
	// Client bypasses package objectstore.
	Client *minio.Core
	// Process can be paused to make the server hang.
	Process *os.Process
}

// GetLocation returns the location of prefix in the server's bucket.
func (s *Server) GetLocation(prefix string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=http://%s&region=%s", BucketName, prefix, s.Address, region)
}

// WriteCredentialsFile returns the path of a new credentials file with secretAccessKey.
func WriteCredentialsFile(t testing.TB, secretAccessKey string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "credentials")
	content := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", AccessKeyID, secretAccessKey)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// StartServer starts a server that ends with the test. It skips the test if the program is missing.
func StartServer(t testing.TB) *Server {
	t.Helper()
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("this test needs the program weed (SeaweedFS) on PATH; .ci/run installs it")
	}
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`,
		AccessKeyID, SecretAccessKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(identities), 0o600))
	command := exec.Command(program, "server", "-dir=.", "-ip=127.0.0.1", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0",
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
		"-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	addresses, release, err := localcluster.ReserveAddresses(len(portFlags))
	require.NoError(t, err)
	t.Cleanup(release)
	for index, flag := range portFlags {
		_, port, _ := net.SplitHostPort(addresses[index])
		command.Args = append(command.Args, "-"+flag+"="+port)
		if component, isGRPC := strings.CutSuffix(flag, ".port.grpc"); isGRPC {
			// No flag moves these sockets, and a killed server leaves them.
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", component, port)) })
		}
	}
	var log bytes.Buffer
	command.Dir, command.Stdout, command.Stderr = directory, &log, &log
	command.Env = []string{"HOME=" + directory, "TMPDIR=" + directory}
	exited := make(chan struct{})
	require.NoError(t, child.Start(command, func() { close(exited) }))
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		if <-exited; t.Failed() {
			t.Logf("end of the SeaweedFS log:\n%s", log.Bytes()[max(log.Len()-maxLogBytes, 0):])
		}
	})

	server := &Server{Address: addresses[0], Process: command.Process}
	server.Client, err = minio.NewCore(server.Address, &minio.Options{
		Creds: credentials.NewStaticV4(AccessKeyID, SecretAccessKey, ""), Region: region, MaxRetries: 1,
	})
	require.NoError(t, err)
	require.NoError(t, server.waitUntilWritable(t.Context()))
	return server
}

func (s *Server) waitUntilWritable(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	// After its first volume, a new master makes writes wait for up to 15 s.
	content := make([]byte, 300<<10)
	for writeCount := 0; ; time.Sleep(50 * time.Millisecond) {
		_ = s.Client.MakeBucket(ctx, BucketName, minio.MakeBucketOptions{}) // The PUT shows whether it exists.
		_, err := s.Client.PutObject(ctx, BucketName, "ready", bytes.NewReader(content), int64(len(content)), "", "", minio.PutObjectOptions{})
		if err == nil {
			writeCount++
		}
		if writeCount == 3 || ctx.Err() != nil {
			return err
		}
	}
}
