package localcluster

import (
	"errors"
	"fmt"
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// dropPackets makes the kernel drop a random share of the packets that arrive for socket. TCP at the
// other end then recovers as on a real network, with its own options.
func dropPackets(socket *net.TCPConn, share float64) error {
	// A load from this offset gives a random number: SKF_AD_OFF + SKF_AD_RANDOM of linux/filter.h.
	const randomOffset = 1<<32 - 0x1000 + 56
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(share * math.MaxUint32), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	// Control fails only for a closed socket, which needs no filter.
	_ = raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if err != nil {
		return fmt.Errorf("attach a socket filter: %w: %w", errors.ErrUnsupported, err)
	}
	return nil
}
