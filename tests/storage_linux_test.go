//go:build process

package tests

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

const mountNamespaceVariable = "LEDGERKV_TEST_IN_MOUNT_NAMESPACE"

// runInMountNamespace runs the calling test again in private user and mount
// namespaces, where it can mount a tmpfs without root.
func runInMountNamespace(t *testing.T) {
	command := exec.CommandContext(newContext(t), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), mountNamespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.Process == nil {
		t.Skipf("user namespaces are unavailable: %v", err)
	}
	require.NoError(t, err, "%s", output)
	if bytes.Contains(output, []byte("--- SKIP")) {
		t.Skipf("%s", output)
	}
}

// fillDisk extends the file at path until its file system is full.
func fillDisk(t *testing.T, path string) (sizeBytes int64) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(t, err)
	for block := make([]byte, 64<<10); err == nil; {
		var count int
		count, err = file.Write(block)
		sizeBytes += int64(count)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, file.Close())
	return sizeBytes
}

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	t.Parallel()
	if os.Getenv(mountNamespaceVariable) == "" {
		runInMountNamespace(t)
		return
	}
	c := startStorageCluster(t)
	c.writeKeys(baseWriteCount)
	c.stopTarget()
	if err := syscall.Mount("tmpfs", c.target.DataDirectory, "tmpfs", 0, "size=128m"); err != nil {
		t.Skipf("mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(c.target.DataDirectory, syscall.MNT_DETACH)) })
	fillerPath := filepath.Join(c.target.DataDirectory, "filler")
	requireRefusal := func() {
		t.Helper()
		waitUntilRecovering(c.ctx, t, c.target, "disk is full")
		require.Equal(t, "not_submitted", sendRequest(c.ctx, t, c.target, http.MethodPut, "/v1/kv/key/refused", "x").Outcome)
		require.NoError(t, c.CheckExits())
	}

	// The disk is empty and full at start-up.
	fillDisk(t, fillerPath)
	require.NoError(t, c.target.Start())
	requireRefusal()
	removeFile(t, fillerPath)
	require.NoError(t, c.WaitUntilReady(c.ctx))

	// It fills under writes, and stays full across a restart.
	fillerBytes := fillDisk(t, fillerPath)
	c.writeKeys(4 * storageSnapshotInterval)
	requireRefusal()
	forEachNode(t, c.Nodes[2:], (*localcluster.Node).Kill)
	fillerBytes += fillDisk(t, fillerPath)
	require.NoError(t, c.target.Start())
	requireRefusal()

	// A little free space does not end the wait.
	require.NoError(t, os.Truncate(fillerPath, fillerBytes-4<<20))
	for range 15 {
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, 1.0, c.getMetric("disk_full"))
	}
	removeFile(t, fillerPath)
	c.requireRecovery()
}
