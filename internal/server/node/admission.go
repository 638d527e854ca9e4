package node

import (
	"fmt"
	"math"
	"syscall"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/server/admission"
)

func (n *Node) newAdmissionController() (*admission.Controller, error) {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, fmt.Errorf("read the open-file limit: %w", err)
	}
	limits, err := admission.ComputeLimits(int(n.config.GetClientBytes()), int(min(descriptors.Cur, math.MaxInt32)), host.GetBusyProcessorCount())
	if err != nil {
		return nil, err
	}
	return admission.NewController(limits, func() int {
		if current := n.replicas.Load(); current != nil {
			return current.Replica.GetStore().CountDescriptors()
		}
		return 0
	}), nil
}
