package ledger

// SystemKeyPrefix begins the keys that hold the cluster's own records, such as
// its principals. The byte never occurs in UTF-8, so no client can name such a key.
const SystemKeyPrefix = "\xff"
