package catchup

import (
	"context"
	"slices"
)

// Each peer holds its base in different files, so a partial copy is of use only
// with the peer that it came from.

// orderPeers moves the peer of an interrupted base copy to the front.
func (r *receiver) orderPeers(ctx context.Context) []Peer {
	names, _ := r.staging.fs.List(r.staging.getDownloadPath("")) // Without a listing, any order is as good.
	if !slices.ContainsFunc(names, isBaseDownload) {
		return r.Peers
	}
	slices.Sort(names)
	for index, peer := range r.Peers {
		probe := session{receiver: r, peer: peer}
		inventory, err := probe.getInventory(ctx)
		if err != nil {
			continue
		}
		if slices.ContainsFunc(inventory.BaseFiles, func(file File) bool {
			_, found := slices.BinarySearch(names, formatDownloadName(file))
			return found && file.SizeBytes > 0
		}) {
			return slices.Concat([]Peer{peer}, r.Peers[:index], r.Peers[index+1:])
		}
		// With a Confirmer, the lease retains the files by which that peer confirms the copy.
		if r.Confirmer == nil {
			probe.releaseLease(ctx)
		}
	}
	return r.Peers
}

// copyStateWithRetries stays with a failing peer for as long as Options.WaitForPeer allows.
func (s *session) copyStateWithRetries(ctx context.Context) error {
	defer s.stopPeerLeases()
	defer s.watchSourceRate(ctx)()
	for failureCount := 1; ; failureCount++ {
		stagedBytes, interruptionCount := s.stagedBytes.Load(), s.meter.interruptionCount.Load()
		err := s.copyState(ctx)
		if s.stagedBytes.Load() > stagedBytes || s.meter.interruptionCount.Load() > interruptionCount && !s.hasInvalidSource.Load() {
			failureCount = 1
		}
		if !isPeerError(err) || s.fasterPeer.Load() != nil || s.WaitForPeer == nil || !s.waitForRetry(failureCount) {
			return err
		}
	}
}

// waitForRetry counts the delay after a broken connection against the source's rate. WaitForPeer alone judges a longer outage.
func (s *session) waitForRetry(failureCount int) bool {
	if failureCount == 1 {
		defer s.meter.startWait()()
	}
	return s.WaitForPeer(s.stagedBytes.Load(), s.meter.getDuration(), failureCount)
}
