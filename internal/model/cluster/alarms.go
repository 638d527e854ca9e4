package cluster

// IncompleteLedgerAlarm starts the alarm of a rebuilt node that serves before it has its old chunks.
const IncompleteLedgerAlarm = "it is still copying the ledger"
