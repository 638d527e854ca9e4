package host

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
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
func runHolderProcess(t *testing.T, address string, afterHold func()) {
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
	afterHold()
	time.Sleep(time.Minute)
}

// startHolderProcess runs the calling test in a child process, and returns the other ends of its two held sockets.
func startHolderProcess(t *testing.T, afterHold func()) (_ *os.Process, sockets [2]*net.TCPConn) {
	if address := os.Getenv(holderAddressVariable); address != "" {
		runHolderProcess(t, address, afterHold)
		t.SkipNow()
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	holder := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	holder.Env = append(os.Environ(), "GODEBUG=asyncpreemptoff=1", holderAddressVariable+"="+listener.Addr().String())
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
	for index := range sockets {
		sockets[index], err = listener.AcceptTCP()
		require.NoError(t, err)
		t.Cleanup(func() { _ = sockets[index].Close() })
	}
	return holder.Process, sockets
}

func readWithin(socket net.Conn, timeout time.Duration) error {
	deadlineErr := socket.SetReadDeadline(time.Now().Add(timeout))
	_, err := socket.Read(make([]byte, 4096))
	return errors.Join(deadlineErr, err)
}

func TestHeldSocketEndsWithItsPeerOrItsProcess(t *testing.T) {
	holder, sockets := startHolderProcess(t, func() {})
	released, retained := sockets[0], sockets[1]
	require.NoError(t, released.CloseWrite())
	require.ErrorIs(t, readWithin(released, 30*time.Second), io.EOF)
	require.ErrorIs(t, readWithin(retained, 100*time.Millisecond), os.ErrDeadlineExceeded)
	require.NoError(t, holder.Kill())
	require.ErrorIs(t, readWithin(retained, 30*time.Second), io.EOF)
}

func TestStallNoticesContinueWhileTheRuntimeIsStoppedButNotWhileTheProcessIs(t *testing.T) {
	holder, sockets := startHolderProcess(t, func() {
		runtime.GOMAXPROCS(1)
		ScheduleStallNotices(time.Now(), time.Millisecond, time.Minute)
		for stacks := make([]byte, 1<<20); !bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("followStallSchedule")); {
			time.Sleep(time.Millisecond)
		}
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGUSR1)
		<-signals
		// Without preemption, no other goroutine runs from here on.
		for isStopped := new(atomic.Bool); !isStopped.Load(); {
			continue
		}
	})
	subscribed := sockets[0]
	_, err := subscribed.Write([]byte{1})
	require.NoError(t, err)
	for range 100 {
		require.NoError(t, readWithin(subscribed, 30*time.Second))
		require.NoError(t, holder.Signal(syscall.SIGUSR1))
	}
	require.ErrorIs(t, readWithin(sockets[1], 10*time.Millisecond), os.ErrDeadlineExceeded, "release 0.1.0 would take a notice for an exit")

	require.NoError(t, holder.Signal(syscall.SIGSTOP))
	require.Eventually(t, func() bool { return errors.Is(readWithin(subscribed, 100*time.Millisecond), os.ErrDeadlineExceeded) }, 30*time.Second, time.Millisecond)
}
