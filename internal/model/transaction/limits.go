package transaction

// The limits of a client's request. docs/reference/api.md lists them.
const (
	MaxKeyBytes      = 1 << 10
	MaxValueBytes    = 1 << 20
	MaxClientIDBytes = 128
	// MinSessionBytes hold 128 bits in base64.
	MinSessionBytes = 22
	MaxSessionBytes = 128
	// MaxOperationCount bounds the conditions plus writes.
	MaxOperationCount = 1000
	// MaxContentBytes bounds the decoded keys and values.
	MaxContentBytes = 4 << 20
	// MaxJSONBytes leaves room for base64 and escape sequences.
	MaxJSONBytes = 8 << 20
)
