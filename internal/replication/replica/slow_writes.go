package replica

const slowWritesReason = "its writes take several times as long as those of its peers, so it sends its writers to them"

// IsServing reports whether the replica answers requests. One that has shed its writers does so although it is not ready.
func (s Status) IsServing() bool {
	return s.Detail == "" || s.Detail == slowWritesReason
}

// advanceWriteSamples passes the answered writes to the detector, and its verdict on each sample to OnWriteSample.
func (r *Replica) advanceWriteSamples() {
	r.detector.RecordWrites(r.forwarder.TakeWriteSample())
	wasSlow := r.detector.HasSlowWrites()
	hasEnded := r.detector.AdvanceWriteSamples()
	if r.wakeBy(r.detector.GetStallProbeTime()); !hasEnded {
		return
	}
	if isSlow := r.detector.HasSlowWrites(); isSlow && !wasSlow {
		r.options.Logger.Warn("small writes take several times as long on this node as on its peers")
	} else if wasSlow && !isSlow {
		r.options.Logger.Info("this node no longer counts as slower than its peers")
	}
	if r.options.OnWriteSample != nil {
		r.options.OnWriteSample(r.detector.IsSheddingWriters())
	}
}
