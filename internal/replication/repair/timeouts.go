package repair

import "time"

const (
	// PollInterval separates the checks for store damage, free disk space and a forced rejoin.
	PollInterval = 500 * time.Millisecond
	// MaxRetryDelay spaces the attempts of a node that does not serve.
	MaxRetryDelay = 2 * time.Second
	// MaxOnlineRetryDelay spaces the attempts of a node that is serving.
	MaxOnlineRetryDelay = 30 * time.Second
	// UnreadableTimeout is how long a file must stay unreadable before it is replaced. It exceeds
	// the time in which a leader notices that it has lost its majority with this replica.
	UnreadableTimeout = 4 * time.Second
	// A failed repair from the node's own files is repeated, because its cause may be transient. The delay
	// is LocalRebuildDelayFactor times the duration of the attempt and, for a rebuild, at least MinLocalRebuildDelay.
	LocalRebuildDelayFactor = 10
	MinLocalRebuildDelay    = 30 * time.Second
)
