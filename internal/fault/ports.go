package fault

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// The range is below the ephemeral ports of Linux and macOS, so no outgoing
// connection takes the port of a node while that node is down.
const (
	firstPort       = 10000
	portCount       = 32768 - firstPort
	maxPortAttempts = 1000
)

// portAllocator reserves loopback TCP ports. A bound UDP socket with the same
// number is the reservation, which allocators in other processes also observe.
type portAllocator struct {
	reservations []net.PacketConn
}

func (a *portAllocator) reserveAddress() (address string, err error) {
	for range maxPortAttempts {
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(portCount))
		if err = a.tryReserve(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free port in %d attempts: %w", maxPortAttempts, err)
}

func (a *portAllocator) tryReserve(address string) error {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	// A trial listener would live on in any child that is being forked, and
	// hold the port until that child's exec.
	if connection, err := net.Dial("tcp", address); err == nil {
		return errors.Join(fmt.Errorf("%s is in use", address), connection.Close(), reservation.Close())
	}
	a.reservations = append(a.reservations, reservation)
	return nil
}

func (a *portAllocator) releaseAll() {
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
}
