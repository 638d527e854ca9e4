// Package auditcmd has the subcommands of "ledgerkv audit", which read a ledger offline.
package auditcmd
