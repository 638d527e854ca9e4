package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"hubbard.example/ledgerkv/internal/testkit/sitenet"
)

// host is a thread in a network namespace of its own, which ends with the thread and its sockets.
type host struct {
	threadID int
	calls    chan func()
}

func startHost() *host {
	h := &host{calls: make(chan func())}
	go func() {
		runtime.LockOSThread()
		for call := range h.calls {
			call()
		}
	}()
	h.runCall(func() {
		checkError(unix.Unshare(unix.CLONE_NEWNET))
		h.threadID = unix.Gettid()
	})
	return h
}

func (h *host) runCall(call func()) {
	done := make(chan struct{})
	h.calls <- func() {
		defer close(done)
		call()
	}
	<-done
}

func (h *host) runScript(format string, arguments ...any) {
	h.runCall(func() {
		command := exec.Command("sh", "-ec", fmt.Sprintf(format, arguments...))
		command.Stderr = os.Stderr
		checkError(command.Run())
	})
}

func (h *host) createTap() (tap *os.File) {
	h.runCall(func() {
		descriptor, request := requireValue(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)), requireValue(unix.NewIfreq("tap"))
		request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
		checkError(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
		tap = os.NewFile(uintptr(descriptor), "tap")
	})
	return tap
}

// startKernelLink connects a sender through relayFrames, which stands in for netem, to a router. The router's token bucket is the
// bottleneck, and drops what exceeds its queue. On the sender's own device it would instead stop the sender without a loss.
func startKernelLink(conditions sitenet.Conditions, congestionControl string, dropsInStall bool) link {
	sender, router, receiver := startHost(), startHost(), startHost()
	senderTap, routerTap := sender.createTap(), router.createTap()
	sender.runScript("ip address add 10.0.1.2/24 dev tap; ip link set tap txqueuelen 10000 up; ip route add default via 10.0.1.1")
	router.runScript(`echo 1 >/proc/sys/net/ipv4/ip_forward; ip address add 10.0.1.1/24 dev tap; ip link set tap txqueuelen 10000 up
		ip link add wan type veth peer name wan netns %d; ip address add 10.0.2.1/24 dev wan; ip link set wan up
		tc qdisc add dev wan root tbf rate %vmbit burst 10000 latency %dms`, receiver.threadID, conditions.Mbit, conditions.Queue.Milliseconds())
	receiver.runScript("ip address add 10.0.2.2/24 dev wan; ip link set wan up; ip route add default via 10.0.2.1")
	var stallEnd atomic.Int64
	go relayFrames(senderTap, routerTap, conditions, &stallEnd, dropsInStall)
	go relayFrames(routerTap, senderTap, conditions, &stallEnd, dropsInStall)

	var listener net.Listener
	receiver.runCall(func() { listener = requireValue(net.Listen("tcp4", "10.0.2.2:7000")) })
	dialer := net.Dialer{Timeout: 10 * time.Second, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			checkError(unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestionControl))
		})
	}}
	return link{
		listener: listener,
		dial: func() (connection net.Conn, err error) {
			sender.runCall(func() { connection, err = dialer.Dial("tcp4", listener.Addr().String()) })
			return connection, err
		},
		startStall: func() { stallEnd.Store(int64(time.Since(origin) + stallDuration)) },
		close: func() {
			checkError(senderTap.Close())
			checkError(routerTap.Close())
			for _, ended := range []*host{sender, router, receiver} {
				close(ended.calls)
			}
		},
	}
}

// relayFrames delays and drops frames, and keeps their order. It shares no logic with the model.
func relayFrames(source, target *os.File, conditions sitenet.Conditions, stallEnd *atomic.Int64, dropsInStall bool) {
	type frame struct {
		data  []byte
		dueAt time.Duration
	}
	frames := make(chan frame, 1<<16)
	defer close(frames)
	go func() {
		for next := range frames {
			time.Sleep(next.dueAt - time.Since(origin))
			_, _ = target.Write(next.data) // A failure is a lost frame.
		}
	}()
	for buffer := make([]byte, 2048); ; {
		byteCount, err := source.Read(buffer)
		if err != nil {
			return
		}
		now, resumeAt := time.Since(origin), time.Duration(stallEnd.Load())
		if isLost := rand.Float64() < conditions.Loss || dropsInStall && now < resumeAt; !isLost {
			frames <- frame{slices.Clone(buffer[:byteCount]), max(now, resumeAt) + conditions.RoundTrip/2 + rand.N(conditions.Jitter+1)}
		}
	}
}
