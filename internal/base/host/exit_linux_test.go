package host

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const holderAddressVariable = "LEDGERKV_TEST_HOLDER_ADDRESS"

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
