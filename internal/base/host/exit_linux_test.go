package host

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const holderAddressVariable = "LEDGERKV_TEST_HOLDER_ADDRESS"

// mainThreadHolderVariable makes the test binary start a holder from its main thread.
const mainThreadHolderVariable = "LEDGERKV_TEST_MAIN_THREAD_HOLDER"

// Only initialization is certain to run on the main thread.
func init() {
	if os.Getenv(mainThreadHolderVariable) == "" {
		return
	}
	reader, writer, _ := os.Pipe()
	started := make(chan error)
	go func() {
		err := <-started
		opened, _ := os.Open(os.DevNull)
		target, _ := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", opened.Fd()))
		fmt.Printf("error=%v target=%s", err, target)
		runtime.KeepAlive(writer)
		os.Exit(0)
	}()
	runSocketHolder(int(reader.Fd()), started)
	select {}
}

func TestHolderLeavesTheMainThreadsDescriptorsShared(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), mainThreadHolderVariable+"=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "target="+os.DevNull)
}

// runHolderProcess holds two connections to address, and then waits to be killed.
func runHolderProcess(t *testing.T, address string) {
	if startSocketHolder(); !CanHoldUntilExit() {
		fmt.Println("unsupported")
		return
	}
	for range 2 {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		require.NoError(t, HoldUntilExit(socket))
		require.NoError(t, socket.Close())
	}
	// A holder that waits in a system call can stall a stop-the-world pause.
	require.Eventually(t, func() bool {
		stacks := make([]byte, 1<<20)
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("[IO wait, locked to thread]"))
	}, time.Minute, time.Millisecond)
	fmt.Println("held")
	time.Sleep(time.Minute)
}

func TestHeldSocketEndsWithItsPeerOrItsProcess(t *testing.T) {
	if address := os.Getenv(holderAddressVariable); address != "" {
		runHolderProcess(t, address)
		return
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	holder := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	holder.Env = append(os.Environ(), holderAddressVariable+"="+listener.Addr().String())
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	if line == "unsupported\n" {
		t.Skip("the kernel lacks close_range")
	}
	require.Equal(t, "held\n", line)

	readWithin := func(socket net.Conn, timeout time.Duration) error {
		require.NoError(t, socket.SetReadDeadline(time.Now().Add(timeout)))
		_, err := socket.Read(make([]byte, 1))
		return err
	}
	released, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer func() { _ = released.Close() }()
	retained, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer func() { _ = retained.Close() }()

	require.NoError(t, released.CloseWrite())
	require.ErrorIs(t, readWithin(released, 30*time.Second), io.EOF)
	require.ErrorIs(t, readWithin(retained, 100*time.Millisecond), os.ErrDeadlineExceeded)
	require.NoError(t, holder.Process.Kill())
	require.ErrorIs(t, readWithin(retained, 30*time.Second), io.EOF)
}
