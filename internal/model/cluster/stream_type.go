package cluster

// StreamType selects one of the streams to a peer. Each has its own queue and
// connection, so that heartbeats and votes never wait behind bulk data.
type StreamType uint8

// The stream types.
const (
	ControlStream StreamType = iota
	DataStream
	StreamTypeCount
)

// String returns the name that the peer protocol uses in its paths.
func (s StreamType) String() string {
	return [StreamTypeCount]string{ControlStream: "control", DataStream: "data"}[s]
}
