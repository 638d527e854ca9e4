package cluster

// StreamType selects one of the ordered streams to a peer. A message may overtake those of another stream.
type StreamType uint8

// The stream types. All but ControlStream share one connection.
const (
	// ControlStream has a connection of its own, so that heartbeats and votes never wait behind data.
	ControlStream StreamType = iota
	// DataStream carries log entries.
	DataStream
	// RequestStream overtakes DataStream. It carries small requests and replies.
	RequestStream
	// BulkStream sends only while the other two have nothing to send.
	BulkStream
	StreamTypeCount
)

// String returns the name of the stream type.
func (s StreamType) String() string {
	return [StreamTypeCount]string{ControlStream: "control", DataStream: "data", RequestStream: "request", BulkStream: "bulk"}[s]
}
