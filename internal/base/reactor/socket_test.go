package reactor

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/nettest"
)

func openSocketPair(t *testing.T, onPeerClose func(isReset bool)) (accepted, dialed *Socket) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err := listener.Accept()
	require.NoError(t, err)
	accepted, dialed = NewSocket(server), NewSocket(client)
	accepted.Register(onPeerClose)
	dialed.Register(nil)
	require.Equal(t, runtime.GOOS == "linux", accepted.isRegistered())
	t.Cleanup(func() { _, _ = accepted.Close(), dialed.Close() })
	return accepted, dialed
}

func TestSocketImplementsConn(t *testing.T) {
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		accepted, dialed := openSocketPair(t, nil)
		return accepted, dialed, func() { _, _ = accepted.Close(), dialed.Close() }, nil
	})
}

// The stream exceeds the kernel's buffers, and its end may arrive with its last bytes.
func TestTaskEchoesAStream(t *testing.T) {
	for seed := range byte(6) {
		source := rand.NewChaCha8([32]byte{seed})
		expected := make([]byte, 8<<(4*seed))
		_, _ = source.Read(expected)
		accepted, dialed := openSocketPair(t, nil)
		results := make(chan error, 2)
		NewTask(Normal, func(task *Task) {
			accepted.SetReader(task)
			accepted.SetWriter(task)
			_, err := io.CopyBuffer(accepted, accepted, make([]byte, 3<<(3*seed)))
			results <- errors.Join(err, accepted.Close())
		}).Wake()
		go func() {
			var err error
			for unsent, random := expected, rand.New(source); len(unsent) > 0 && err == nil; {
				var count int
				count, err = dialed.Write(unsent[:1+random.IntN(len(unsent))])
				unsent = unsent[count:]
			}
			results <- errors.Join(err, dialed.CloseWrite())
		}()
		actual, err := io.ReadAll(dialed)
		require.NoError(t, errors.Join(err, <-results, <-results))
		require.Equal(t, expected, actual, "seed=%d", seed)
	}
}

func TestSuspendedReadIsInterrupted(t *testing.T) {
	for expected, interrupt := range map[error]func(*Socket) error{
		net.ErrClosed:          (*Socket).Close,
		os.ErrDeadlineExceeded: func(socket *Socket) error { return socket.SetReadDeadline(time.Now().Add(time.Millisecond)) },
	} {
		for range 50 {
			accepted, _ := openSocketPair(t, nil)
			require.NoError(t, accepted.SetReadDeadline(time.Now().Add(time.Hour)))
			started, result := make(chan struct{}), make(chan error, 1)
			NewTask(Normal, func(task *Task) {
				accepted.SetReader(task)
				close(started)
				_, err := accepted.Read(make([]byte, 1))
				result <- err
			}).Wake()
			<-started
			require.NoError(t, interrupt(accepted))
			require.ErrorIs(t, <-result, expected)
		}
	}
}

func TestPeerCloseIsReportedWithoutARead(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a poller")
	}
	for _, expectsReset := range []bool{false, true} {
		resets := make(chan bool, 1)
		_, dialed := openSocketPair(t, func(isReset bool) { resets <- isReset })
		if expectsReset {
			require.NoError(t, dialed.DiscardAtClose())
		}
		require.NoError(t, dialed.Close())
		require.Equal(t, expectsReset, <-resets)
	}
}

func TestCloseDuringRegistrationEndsTheConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for range 500 {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		socket, started, registered := NewSocket(client), make(chan struct{}), make(chan struct{})
		go func() {
			close(started)
			socket.Register(nil)
			close(registered)
		}()
		<-started
		require.NoError(t, socket.Close())
		<-registered
		_, err = socket.Write([]byte{0})
		require.ErrorIs(t, err, net.ErrClosed, "the duplicate descriptor is still open")
		require.NoError(t, server.Close())
	}
}
