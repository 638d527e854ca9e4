package transaction

// Lookup is the read of one key's last write from the committed store.
type Lookup struct {
	Key []byte
	// LikelyValue may be nil. It affects only the cost, which is lower if it is the key's value.
	LikelyValue []byte

	// Entry omits a value above MaxSmallValueBytes, whose size is then OmittedBytes.
	Entry        Entry
	OmittedBytes int
	Err          error
}
