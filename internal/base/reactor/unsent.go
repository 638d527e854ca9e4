package reactor

import "golang.org/x/sys/unix"

// LimitUnsentBytes makes Write block while the kernel holds sizeBytes that it cannot send yet. A peer that
// does not read would otherwise take 4 MiB there. Bytes in flight are not limited, so neither is throughput.
func (s *Socket) LimitUnsentBytes(sizeBytes int) error {
	return s.useDescriptor(func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
	})
}
