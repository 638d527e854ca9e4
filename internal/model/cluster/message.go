package cluster

// MessageKind is the first byte of every message between nodes. The transport's
// protocol version covers the layout of all of them.
type MessageKind byte

// The message kinds, with the package that encodes each.
const (
	RaftMessage            MessageKind = iota + 1 // consensus
	ProbeMessage                                  // rejoin
	ReportMessage                                 // rejoin
	RequestsMessage                               // forward
	RepliesMessage                                // forward
	ResubmitMessage                               // no body: the leader discarded its queue
	SignatureMessage                              // replica
	KnownMembershipMessage                        // rejoin
	ChangeRequestMessage                          // membership
	ChangeRefusalMessage                          // membership
	CancelMessage                                 // forward
	DetectorMessage                               // detector
	RelayMessage                                  // forward
	LogRequestMessage                             // consensus
	LogEntriesMessage                             // consensus; the answer to a LogRequestMessage
	ClockMessage                                  // ledgerclock; only for a peer that supports cluster version 3
	RelayOrderMessage                             // consensus; likewise
	RelayedAppendMessage                          // consensus; likewise
	LinkProbeMessage                              // no body: its acknowledgement gives a round trip; likewise
	LogHoldMessage                                // replica; likewise
	CommitOfferMessage                            // replica; only from cluster version 3 on
)
