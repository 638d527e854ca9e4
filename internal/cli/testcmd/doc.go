// Package testcmd has the subcommands that measure a cluster and inject faults.
package testcmd
