package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
)

const (
	firstPort       = 10000
	lastPort        = 65535
	maxPortAttempts = 1000
)

// portRange includes both ends.
type portRange struct{ first, last int }

// getEphemeralPorts returns the ports that outgoing connections use. One of them
// could take the port of a node while that node is down.
var getEphemeralPorts = sync.OnceValue(func() portRange {
	var ports portRange
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(setting), &ports.first, &ports.last); err != nil {
		return portRange{first: 49152, last: lastPort} // The default of macOS.
	}
	return ports
})

// pickPort returns a random port outside avoided, unless avoided leaves none.
func pickPort(avoided portRange) int {
	lowCount, highCount := max(avoided.first-firstPort, 0), lastPort-max(avoided.last, firstPort-1)
	if lowCount+highCount == 0 {
		return firstPort + rand.IntN(lastPort-firstPort+1)
	}
	index := rand.IntN(lowCount + highCount)
	if index < lowCount {
		return firstPort + index
	}
	return lastPort - (index - lowCount)
}

// portAllocator reserves loopback TCP ports. A bound UDP socket with the same
// number is the reservation, which allocators in other processes also observe.
type portAllocator struct {
	reservations []net.PacketConn
	// inherited are the next addresses. Another allocator has reserved them.
	inherited []string
}

func (a *portAllocator) reserveAddress() (address string, err error) {
	if len(a.inherited) > 0 {
		address, a.inherited = a.inherited[0], a.inherited[1:]
		return address, nil
	}
	for range maxPortAttempts {
		address = fmt.Sprintf("127.0.0.1:%d", pickPort(getEphemeralPorts()))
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

// ReserveAddresses returns count free loopback addresses, which no cluster takes until release is called.
func ReserveAddresses(count int) (addresses []string, release func(), err error) {
	var ports portAllocator
	for range count {
		address, err := ports.reserveAddress()
		if err != nil {
			ports.releaseAll()
			return nil, nil, err
		}
		addresses = append(addresses, address)
	}
	return addresses, ports.releaseAll, nil
}

// ReserveBasePort returns a port for which each sum with one of offsets is free and reserved, as by ReserveAddresses.
func ReserveBasePort(offsets ...int) (basePort int, release func(), err error) {
	ephemeral := getEphemeralPorts()
	for range maxPortAttempts {
		var ports portAllocator
		basePort = pickPort(portRange{first: ephemeral.first - slices.Max(offsets), last: lastPort})
		for _, offset := range offsets {
			if err = ports.tryReserve(fmt.Sprintf("127.0.0.1:%d", basePort+offset)); err != nil {
				break
			}
		}
		if err == nil {
			return basePort, ports.releaseAll, nil
		}
		ports.releaseAll()
	}
	return 0, nil, fmt.Errorf("find a free base port in %d attempts: %w", maxPortAttempts, err)
}
